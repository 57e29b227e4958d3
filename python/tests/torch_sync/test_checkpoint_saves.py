"""Saves that overlap, repeat, fail or run in another process."""

import contextlib
import copy
import multiprocessing
import os
import pickle
import threading

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.staging import DefaultStager, StagingOptions
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter

from .ranks import PATIENCE, WORLD, join_for_process_mode
from .test_checkpoint_against_files import Boxed

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def at(step: int) -> dict:
    return {"w": torch.full((4,), float(step))}


def history(store, model) -> list[tuple[float, tuple[str, ...]]]:
    return [(store.get(model, "w", it)[0], store.info(model, it).pins) for it in store.versions(model)]


class Slow(dcp.DefaultSavePlanner):
    """Planning ends when `go` is set, or after `seconds`, in which a later save could overtake it."""

    def __init__(self, seconds: float, fails: bool = False) -> None:
        super().__init__()
        self.seconds, self.fails, self.began, self.go = seconds, fails, threading.Event(), threading.Event()

    def finish_plan(self, plan):
        self.began.set()
        self.go.wait(self.seconds)
        if self.fails:
            raise OSError("no plan")
        return super().finish_plan(plan)


@pytest.mark.parametrize("how", ["one writer", "two writers", "another stager", "then a blocking save"])
def test_overlapping_saves_commit_in_the_order_of_their_calls(store, model, how):
    first, slow = CheckpointWriter(store, model), Slow(0.5)
    second = CheckpointWriter(store, model) if how == "two writers" else first
    stagers = [DefaultStager(StagingOptions(*[False] * 4)) for _ in "12"]
    stagers = stagers if how == "another stager" else [None, None]
    early = dcp.async_save(
        at(1), checkpoint_id="a", storage_writer=first, planner=slow, async_stager=stagers[0]
    )
    slow.began.wait()
    if how == "then a blocking save":
        late = dcp.save(at(2), checkpoint_id="b", storage_writer=second)
    else:
        late = dcp.async_save(
            at(2), checkpoint_id="b", storage_writer=second, async_stager=stagers[1]
        ).result()
    assert (early.result().storage_data, late.storage_data, second.version) == (1, 2, 2)
    assert history(store, model) == [(1, ("a",)), (2, ("b",))]


def overlap_two_models(store, model: str) -> None:
    saves = [
        dcp.async_save(
            at(step),
            checkpoint_id=f"step-{step}",
            storage_writer=CheckpointWriter(store, f"{model}-{step % 2}"),
            planner=Slow(0.1 * (dist.get_rank() == step)),
        )
        for step in range(6)
    ]
    assert [save.result().storage_data for save in saves] == [1, 1, 2, 2, 3, 3]


def test_overlapping_saves_keep_their_collectives_apart(ranks, store, model):
    ranks.run(overlap_two_models, model)
    for half in (0, 1):
        assert history(store, f"{model}-{half}") == [(it, (f"step-{it}",)) for it in range(half, 6, 2)]


def test_a_failed_save_neither_holds_up_the_next_nor_leaves_it_its_id(store, model):
    writer = CheckpointWriter(store, model)
    failed = dcp.async_save(at(1), checkpoint_id="a", storage_writer=writer, planner=Slow(0.2, fails=True))
    dcp.async_save(at(2), storage_writer=writer).result()
    assert "no plan" in str(failed.exception())
    with pytest.raises(dcp.CheckpointException, match="no plan"):
        dcp.save(at(3), checkpoint_id="b", storage_writer=writer, planner=Slow(0, fails=True))
    with pytest.raises(reshard.InvalidArgument, match="'lock'"):
        dcp.async_save({"lock": threading.Lock()}, storage_writer=writer)
    dcp.save(at(4), storage_writer=writer)
    assert history(store, model) == [(2, ()), (4, ())]


def test_the_wait_for_an_earlier_save_times_out(store, model):
    stuck = Slow(PATIENCE.total_seconds())
    early = dcp.async_save(at(1), storage_writer=CheckpointWriter(store, model), planner=stuck)
    for save in (dcp.save, dcp.async_save):
        with pytest.raises(reshard.Timeout, match="earlier"):
            save(at(2), storage_writer=CheckpointWriter(store, model, timeout=0.05))
    dcp.async_save(at(3), storage_writer=CheckpointWriter(store, f"{model}-other")).result()
    stuck.go.set()
    early.result()
    dcp.save(at(4), storage_writer=CheckpointWriter(store, model))
    assert history(store, model) == [(1, ()), (4, ())]


def test_saving_again_under_an_id_replaces_the_checkpoint_only_if_it_succeeds(store, model):
    writer = CheckpointWriter(store, model)
    for step in (1, 2):
        dcp.save(at(step), checkpoint_id="last", storage_writer=writer)
    with pytest.raises(dcp.CheckpointException):
        dcp.save(at(3), checkpoint_id="last", storage_writer=writer, planner=Slow(0, fails=True))
    writer.reset("last")
    dcp.async_save(at(4), storage_writer=writer).result()
    assert history(store, model) == [(1, ()), (2, ()), (4, ("last",))]


@pytest.mark.parametrize("save", [dcp.save, lambda *args, **more: dcp.async_save(*args, **more).result()])
def test_what_cannot_be_saved_is_named(store, model, save):
    freed = torch.ones(4)
    freed.untyped_storage().resize_(0)
    for state, message in (
        ({"a": {"b": freed}}, "'a.b' has no memory"),
        ({"a": torch.ones(4, device="meta")}, "'a' has no memory"),
        ({".dcp/bytes/a": torch.ones(4)}, "reserved"),
    ):
        with pytest.raises(dcp.CheckpointException, match=message):
            save(state, storage_writer=CheckpointWriter(store, model))
    assert store.latest(model) is None


def test_views_and_wrappers_are_stored_as_their_values(store, model):
    number = torch.tensor([1 + 2j, 3 + 4j])
    state = {"neg": number.conj().imag, "conj": number.conj(), "boxed": Boxed(torch.ones(2))}
    dcp.async_save(state, storage_writer=CheckpointWriter(store, model)).result()
    assert [store.get(model, name).tolist() for name in state] == [[-2, -4], [1 - 2j, 3 - 4j], [1, 1]]


def miss_a_rank(store, model: str) -> None:
    writer, reader = CheckpointWriter(store, model, timeout=0), CheckpointReader(store, model, timeout=0)
    for call in (
        lambda: dcp.save(at(1), storage_writer=writer),
        lambda: dcp.async_save(at(1), storage_writer=writer).result(),
        lambda: dcp.load(at(0), storage_reader=reader),
    ):
        if dist.get_rank() != 3:
            with pytest.raises(reshard.Timeout, match=f"of the group's {WORLD} ranks"):
                call()
        dist.barrier()
    with pytest.raises(reshard.InvalidArgument, match="not making the same save"):
        dcp.save(at(2), checkpoint_id=f"r{dist.get_rank()}", storage_writer=CheckpointWriter(store, model))
    # Rank 3 could as well be late, and only now be at the save that the others gave up.
    with pytest.raises(reshard.InvalidArgument, match="different steps"):
        dcp.save(at(2), storage_writer=CheckpointWriter(store, model))
    dcp.save(at(3), checkpoint_id="new", storage_writer=CheckpointWriter(store, model))
    dcp.save(at(4), storage_writer=CheckpointWriter(store, model))


def test_timeouts_hold_when_a_rank_never_arrives(ranks, store, model):
    ranks.run(miss_a_rank, model)
    assert history(store, model) == [(3, ("new",)), (4, ())]


def fail_to_copy_on_one_rank(store, model: str) -> None:
    writer, step = CheckpointWriter(store, model), 1
    if dist.get_rank() == 3:
        with pytest.raises(reshard.InvalidArgument, match="'lock'"):
            dcp.async_save({"lock": threading.Lock()}, checkpoint_id="last", storage_writer=writer)
        step = 2
    with pytest.raises(reshard.InvalidArgument, match="different steps"):
        dcp.async_save(at(step), checkpoint_id="last", storage_writer=writer).result()


def test_one_ranks_next_save_is_not_joined_to_the_others_current_one(ranks, store, model):
    ranks.run(fail_to_copy_on_one_rank, model)
    assert store.latest(model) is None


def save_in_torchs_process(rank: int, url: str, model: str, folder) -> None:
    # The saving process must get the URL from the writer.
    os.environ["RESHARD_URL"] = "reshard://wrong"
    join_for_process_mode(rank, 2, folder)
    grid, writer = init_device_mesh("cpu", (2,)), CheckpointWriter(reshard.connect(url), model)
    saves = [
        dcp.async_save(
            {"w": distribute_tensor(at(step)["w"], grid, [Shard(0)]), "neg": torch._neg_view(torch.ones(1))},
            checkpoint_id=pin,
            storage_writer=writer,
            async_checkpointer_type=AsyncCheckpointerType.PROCESS,
        )
        for step, pin in enumerate(["last", "first", None, "last"])
    ]
    assert [save.result().storage_data for save in saves] == [1, 2, 3, 4]
    wake_after_a_later_trainer(url, f"{model}-woken")
    dist.destroy_process_group()


def wake_after_a_later_trainer(url: str, model: str) -> None:
    def in_a_process(state, **options):
        dcp.async_save(state, async_checkpointer_type=AsyncCheckpointerType.PROCESS, **options).result()

    stores = [reshard.connect(url) for _ in range(2)]
    woken, live = CheckpointWriter(stores[0], model), CheckpointWriter(stores[1], model, after=1)
    in_a_process(at(1), storage_writer=woken)
    stores[1].claim(model)
    for save in (dcp.save, in_a_process, dcp.save):
        save(at(1000), storage_writer=live)
    for save in (dcp.save, in_a_process):
        with pytest.raises(BaseException, match="a later launch"):
            save(at(2), storage_writer=woken)


def test_overlapping_saves_in_torchs_saving_process(cluster, store, model, tmp_path):
    torch.multiprocessing.spawn(save_in_torchs_process, (cluster.url, model, tmp_path), nprocs=2)
    assert history(store, model) == [(0, ()), (1, ("first",)), (2, ()), (3, ("last",))]
    assert store.get(model, "neg").tolist() == [-1]


STARTING, MAY_START = threading.Event(), threading.Event()


class SlowToStart(dcp.FileSystemWriter):
    @property
    def checkpoint_id(self):
        """torch's saving thread asks for it just before it starts the saving process."""
        if threading.current_thread() is not threading.main_thread():
            STARTING.set()
            assert MAY_START.wait(PATIENCE.total_seconds())
        return super().checkpoint_id


def save_after_another_writer(rank: int, url: str, model: str, folder) -> None:
    join_for_process_mode(rank, 2, folder)
    store, mode = reshard.connect(url), {"async_checkpointer_type": AsyncCheckpointerType.PROCESS}
    theirs = dcp.async_save(at(1), storage_writer=SlowToStart(folder / "files"), **mode)
    try:
        assert STARTING.wait(PATIENCE.total_seconds())
        with pytest.raises(reshard.Timeout, match="an earlier asynchronous save"):
            dcp.async_save(at(2), storage_writer=CheckpointWriter(store, model, timeout=1), **mode)
    finally:
        MAY_START.set()
    ours = dcp.async_save(at(3), storage_writer=CheckpointWriter(store, model), **mode)
    assert ours.result().storage_data == 1 != theirs.result().storage_data
    dist.destroy_process_group()


def test_a_save_waits_for_another_writers_in_torchs_saving_process(cluster, store, model, tmp_path):
    torch.multiprocessing.spawn(save_after_another_writer, (cluster.url, model, tmp_path), nprocs=2)
    assert history(store, model) == [(3, ())]


def save_before_another_writer(rank: int, url: str, model: str, folder) -> None:
    join_for_process_mode(rank, 1, folder)
    store, mode = reshard.connect(url), {"async_checkpointer_type": AsyncCheckpointerType.PROCESS}
    try:
        dcp.async_save(at(1), storage_writer=CheckpointWriter(store, model), **mode).result()
        for step in range(2, 20):
            ours = dcp.async_save(at(step), storage_writer=CheckpointWriter(store, model), **mode)
            theirs = dcp.async_save(at(step), checkpoint_id=folder / str(step), **mode)
            results = [it.result(PATIENCE.total_seconds()).storage_data for it in (ours, theirs)]
            assert results[0] == step != results[1], results
    finally:
        # A thread whose answer another has read would wait for ever.
        for child in multiprocessing.active_children():
            child.kill()


def test_a_save_gets_its_own_result_when_another_writers_follows(cluster, model, tmp_path):
    torch.multiprocessing.spawn(save_before_another_writer, (cluster.url, model, tmp_path), nprocs=1)


def save_by_turns(rank: int, url: str, model: str, folder) -> None:
    join_for_process_mode(rank, 2, folder)
    store, mode = reshard.connect(url), {"async_checkpointer_type": AsyncCheckpointerType.PROCESS}
    ours, theirs = [], []
    for step in range(1, 5):
        ours.append(dcp.async_save(at(step), storage_writer=CheckpointWriter(store, model), **mode))
        theirs.append(dcp.async_save(at(-step), checkpoint_id=folder / str(step), **mode))
    assert [it.result(PATIENCE.total_seconds()).storage_data for it in ours] == [1, 2, 3, 4]
    for step, future in enumerate(theirs, 1):
        assert future.result(PATIENCE.total_seconds()).storage_meta.checkpoint_id == folder / str(step)
    dist.destroy_process_group()


def test_two_kinds_of_writer_take_turns_from_the_start_of_the_saving_process(cluster, store, model, tmp_path):
    torch.multiprocessing.spawn(save_by_turns, (cluster.url, model, tmp_path), nprocs=2)
    assert history(store, model) == [(step, ()) for step in range(1, 5)]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_writers_and_readers_work_after_a_fork_or_a_pickle(store, model):
    store.claim(model)
    writer, reader, state = CheckpointWriter(store, model), CheckpointReader(store, model), at(0)
    child = multiprocessing.get_context("fork").Process(
        target=lambda: dcp.save(at(1), storage_writer=writer), daemon=True
    )
    child.start()
    child.join(PATIENCE.total_seconds())
    assert child.exitcode == 0
    reader.read_metadata()
    writer, reader = pickle.loads(pickle.dumps((writer, reader)))
    dcp.save(at(2), storage_writer=writer)
    dcp.load(state, storage_reader=reader)
    assert state["w"].eq(2).all() and history(store, model) == [(1, ()), (2, ())]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_without_a_claim_saves_as_its_parent_until_another_trainer_claims(
    cluster, store, model
):
    writer, context = CheckpointWriter(store, model), multiprocessing.get_context("fork")

    def in_a_child(work, *arguments) -> None:
        child = context.Process(target=work, args=arguments, daemon=True)
        child.start()
        child.join(PATIENCE.total_seconds())
        assert child.exitcode == 0

    def save(step: int) -> None:
        dcp.save(at(step), storage_writer=writer)

    def be_refused() -> None:
        with pytest.raises(dcp.CheckpointException) as raised:
            save(4)
        error = raised.value.failures[0][0]
        assert isinstance(error, reshard.Conflict) and error.code == "launch_replaced"

    in_a_child(save, 1)
    save(2)
    in_a_child(save, 3)
    with reshard.connect(cluster.url) as successor:
        successor.claim(model)
    in_a_child(be_refused)
    state = at(0)
    dcp.load(state, storage_reader=CheckpointReader(store, model))
    assert state["w"].eq(3).all() and history(store, model) == [(1, ()), (2, ()), (3, ())]


def test_a_resume_never_misses_a_checkpoint_while_nodes_restart(own_cluster, model):
    """One thread saves under one id and another loads it, with only the pin keeping it."""
    store, stop, saved, loaded = reshard.connect(own_cluster.url), threading.Event(), [1], []
    store.configure(model, retain=1)
    writer = CheckpointWriter(store, model)
    dcp.save({**at(1), "step": 1}, checkpoint_id="last", storage_writer=writer)

    def save() -> None:
        step = 1
        while not stop.is_set():
            step += 1
            with contextlib.suppress(dcp.CheckpointException):
                dcp.async_save(
                    {**at(step), "step": step}, checkpoint_id="last", storage_writer=writer
                ).result()
                saved.append(step)

    def load_until_a_newer_step() -> None:
        floor = saved[-1] + 2
        while not loaded or loaded[-1] < floor:
            state, acknowledged = {**at(0), "step": 0}, saved[-1]
            try:
                dcp.load(state, storage_reader=CheckpointReader(store, model, "last"))
            except dcp.CheckpointException as error:
                assert isinstance(error.failures[0][0], reshard.Unavailable | reshard.Timeout), error
                continue
            assert state["w"].eq(state["step"]).all() and state["step"] >= max([acknowledged, *loaded])
            loaded.append(state["step"])

    saver = threading.Thread(target=save)
    saver.start()
    try:
        for index in range(len(own_cluster.nodes)):
            own_cluster.kill(index)
            load_until_a_newer_step()
            own_cluster.restart(index)
            own_cluster.wait_until_healthy()
    finally:
        stop.set()
        saver.join()
        store.close()


@pytest.mark.parametrize("copied", [lambda it: it, copy.deepcopy], ids=["itself", "a deep copy"])
def test_closing_a_store_waits_for_its_asynchronous_save(cluster, store, model, copied):
    own, slow = reshard.connect(cluster.url), Slow(PATIENCE.total_seconds())
    dcp.async_save(
        at(1), checkpoint_id="last", storage_writer=copied(CheckpointWriter(own, model)), planner=slow
    )
    try:
        with pytest.raises(reshard.Timeout, match="asynchronous save"):
            own.close(timeout=0.1)
    finally:
        slow.go.set()
    own.close()
    assert history(store, model) == [(1, ("last",))]


@pytest.mark.parametrize("is_seen", [False, True])
def test_closing_a_store_raises_a_saves_failure_unless_its_future_has(cluster, model, is_seen):
    own = reshard.connect(cluster.url)
    failed = dcp.async_save(at(1), storage_writer=CheckpointWriter(own, model), planner=Slow(0, fails=True))
    dcp.async_save(at(2), storage_writer=CheckpointWriter(own, model))
    if is_seen:
        with pytest.raises(dcp.CheckpointException, match="no plan"):
            failed.result()
    else:
        with pytest.raises(reshard.Error, match="no plan"):
            own.close()
    own.close()


def test_a_versions_number_as_text_is_not_taken_for_a_missing_checkpoint(store, model):
    dcp.save(at(1), storage_writer=CheckpointWriter(store, model))
    with pytest.raises(reshard.InvalidArgument, match="version number"):
        CheckpointReader(store, model, "1").exists()
    with pytest.raises(reshard.InvalidArgument, match="version number"):
        store.info(model, "1")


def test_a_pickle_has_no_credential(cluster, store, model, monkeypatch):
    saved = pickle.dumps((CheckpointWriter(store, model), CheckpointReader(store, model)))
    assert cluster.url.split("//")[1].split("@")[0].encode() not in saved
    monkeypatch.setattr("reshard.torch._checkpoint.link._urls", {})
    monkeypatch.setenv("RESHARD_URL", cluster.url)
    assert not pickle.loads(saved)[1].exists()


def test_a_writer_that_connects_anew_waits_for_a_restart_until_its_timeout(own_cluster, model, monkeypatch):
    """torch's saving process gets such a copy for each save."""
    with reshard.connect(own_cluster.url) as store:
        hasty, patient = pickle.loads(
            pickle.dumps([CheckpointWriter(store, model, timeout=it) for it in (0.2, 120)])
        )
    down = list(range(len(own_cluster.nodes)))
    for index in down:
        own_cluster.kill(index)
    with pytest.raises(dcp.CheckpointException, match=r"Unavailable|Timeout"):
        dcp.save(at(1), storage_writer=hasty)
    refusals = []

    def connect(*arguments, **options):
        try:
            return reshard.connect(*arguments, **options)
        except reshard.Unavailable as error:
            refusals.append(error)
            while len(refusals) > 2 and down:
                own_cluster.restart(down.pop())
            raise

    monkeypatch.setattr("reshard.torch._checkpoint.link.connect", connect)
    dcp.save(at(2), storage_writer=patient)
    assert patient.version == 1
