"""A checkpoint is one step's values, whichever call fails on whichever rank, and whoever copies them."""

import threading
from concurrent.futures import Future

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.staging import BlockingAsyncStager, DefaultStager, StagingOptions
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter
from reshard.torch._checkpoint import pairing

from .ranks import WORLD, join_for_process_mode
from .test_checkpoint_against_files import Boxed
from .test_checkpoint_saves import at, history

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is", "ignore:.*is deprecated")

ODD_ONE = 1


class Broken:
    def state_dict(self):
        raise OSError("no state")

    def load_state_dict(self, state) -> None:
        raise NotImplementedError


def stager(*, in_background: bool) -> DefaultStager:
    return DefaultStager(StagingOptions(False, False, in_background, False))


def result(saving):
    return getattr(saving, "upload_completion", saving).result()


SAVES = {
    "blocking": dcp.save,
    "in a thread": lambda state, **more: result(dcp.async_save(state, **more)),
    "by another stager": lambda state, **more: result(
        dcp.async_save(state, async_stager=stager(in_background=True), **more)
    ),
}


def fail_to_gather_on_one_rank(store, model: str, save) -> None:
    save = SAVES.get(save, save)
    writer, step = CheckpointWriter(store, model), 2
    save(at(1), checkpoint_id="last", storage_writer=writer)
    if dist.get_rank() == ODD_ONE:
        with pytest.raises(OSError, match="no state"):
            save({"loader": Broken()}, checkpoint_id="last", storage_writer=writer)
        step = 3
    with pytest.raises(reshard.InvalidArgument, match="different steps"):
        save(at(step), checkpoint_id="last", storage_writer=writer)
    save(at(4), checkpoint_id="new", storage_writer=writer)
    save(at(5), checkpoint_id="last", storage_writer=writer)


@pytest.mark.parametrize("how", SAVES)
def test_a_state_that_one_rank_fails_to_gather_mixes_no_steps(ranks, store, model, how):
    ranks.run(fail_to_gather_on_one_rank, model, how)
    assert history(store, model) == [(1, ()), (4, ("new",)), (5, ("last",))]


def half(tensor: torch.Tensor, rank: int) -> torch.Tensor:
    """Marks a plain tensor of two elements as one rank's half of four."""
    tensor.global_shape, tensor.global_offsets = (4,), ((2 * rank,),)
    tensor.local_offsets, tensor.local_sizes = ((0,),), ((2,),)
    return tensor


def save_in_torchs_process(rank: int, url: str, model: str, folder) -> None:
    join_for_process_mode(rank, 2, folder)
    store, mode = reshard.connect(url), {"async_checkpointer_type": AsyncCheckpointerType.PROCESS}

    if rank == 0:
        with pytest.raises(reshard.Timeout, match="not all of the group's 2 ranks"):
            dcp.async_save(
                at(0), storage_writer=CheckpointWriter(store, f"{model}-missed", timeout=0), **mode
            )
    dist.barrier()

    # The saving process takes seconds to start, and the blocking save would be there first.
    writer, values = CheckpointWriter(store, f"{model}-order"), torch.full((2,), rank + 1.0)
    early = dcp.async_save(at(1), storage_writer=writer, async_stager=stager(in_background=True), **mode)
    assert (dcp.save(at(2), storage_writer=writer).storage_data, result(early).storage_data) == (2, 1)

    state = {"plain": half(values, rank), "negated": half(torch._neg_view(values), rank)}
    dcp.async_save(state, storage_writer=CheckpointWriter(store, f"{model}-halves"), **mode).result()

    fail_to_gather_on_one_rank(
        store, model, lambda state, **more: dcp.async_save(state, **mode, **more).result()
    )
    # The ranks have agreed in the saving process, so this one owes no new id for the save that one missed.
    dcp.save(at(6), checkpoint_id="last", storage_writer=CheckpointWriter(store, model))
    dist.destroy_process_group()


def test_torchs_saving_process_knows_the_order_the_shards_and_the_missed_saves(
    cluster, store, model, tmp_path
):
    torch.multiprocessing.spawn(save_in_torchs_process, (cluster.url, model, tmp_path), nprocs=2)
    assert history(store, model) == [(1, ()), (4, ("new",)), (5, ()), (6, ("last",))]
    halves = [store.get(f"{model}-halves", name).tolist() for name in ("plain", "negated")]
    # To an older torch the attributes mean nothing.
    assert halves == [[1, 1, 2, 2], [-1, -1, -2, -2]] or not hasattr(dcp, "CheckpointableTensor")


class Held(BlockingAsyncStager):
    """Its copy is ready only when the test says so."""

    def __init__(self) -> None:
        super().__init__()
        self.copy: Future = Future()

    def stage(self, state_dict):
        return self.copy


def test_a_save_that_another_stager_is_still_copying_keeps_its_place(store, model):
    held, writer = Held(), CheckpointWriter(store, model)
    early = dcp.async_save(at(1), checkpoint_id="last", storage_writer=writer, async_stager=held)
    try:
        with pytest.raises(reshard.Timeout, match="earlier"):
            dcp.save(at(2), checkpoint_id="last", storage_writer=CheckpointWriter(store, model, timeout=0.1))
    finally:
        held.copy.set_result(at(1))
    dcp.save(at(3), checkpoint_id="last", storage_writer=writer)
    assert result(early).storage_data == 1 and history(store, model) == [(1, ()), (3, ("last",))]


def test_a_save_has_the_meta_of_when_it_was_called(store, model):
    held, meta = Held(), {"step": 1}
    saving = dcp.async_save(
        at(1), storage_writer=CheckpointWriter(store, model, meta=meta), async_stager=held
    )
    meta["step"] = 2
    held.copy.set_result(at(1))
    assert store.info(model, result(saving).storage_data).meta == {"step": 1}


def save_with_bad_meta_on_one_rank(store, model: str) -> None:
    meta = {"loss": float("nan")} if dist.get_rank() == ODD_ONE else None
    with pytest.raises(dcp.CheckpointException, match="JSON"):
        dcp.save(at(1), storage_writer=CheckpointWriter(store, model, meta=meta))
    dcp.save(at(2), storage_writer=CheckpointWriter(store, model))


def test_bad_meta_on_one_rank_raises_on_all(ranks, store, model):
    ranks.run(save_with_bad_meta_on_one_rank, model)
    assert history(store, model) == [(2, ())]


def test_a_copy_that_fails_holds_up_no_later_save(store, model):
    held, writer = Held(), CheckpointWriter(store, model)
    failed = dcp.async_save(at(1), storage_writer=writer, async_stager=held)
    threading.Timer(0.1, held.copy.set_exception, [OSError("no copy")]).start()
    dcp.save(at(2), storage_writer=writer)
    with pytest.raises(OSError, match="no copy"):
        result(failed)
    assert history(store, model) == [(2, ())]


@pytest.mark.parametrize("in_background", [False, True])
def test_torchs_stager_loses_no_values(store, model, in_background):
    views = {"negated": torch._neg_view(torch.ones(2)), "boxed": Boxed(torch.full((2,), 7.0))}
    writer, theirs = CheckpointWriter(store, model), stager(in_background=in_background)
    result(dcp.async_save({"deep": [views], **at(1)}, storage_writer=writer, async_stager=theirs))
    saved = [store.get(model, name).tolist() for name in ("deep.0.negated", "deep.0.boxed", "w")]
    assert saved == [[-1, -1], [7, 7], [1, 1, 1, 1]]


def test_a_save_that_could_not_gather_its_state_leaves_no_id_behind(store, model):
    writer = CheckpointWriter(store, model)
    dcp.save(at(1), checkpoint_id="best", storage_writer=writer)
    for later in (dcp.save, dcp.save_state_dict):
        with pytest.raises(OSError, match="no state"):
            dcp.save({"loader": Broken()}, checkpoint_id="best", storage_writer=writer)
        later(at(2), storage_writer=writer, no_dist=True)
    assert history(store, model) == [(1, ("best",)), (2, ()), (2, ())]


def save_with_cached_plans(store, model: str) -> None:
    # torch caches plans by the name of the planner's class.
    planner = type(model, (dcp.DefaultSavePlanner,), {})(enable_plan_caching=True)
    for step in range(1, 4):
        state = {**at(step), **({"best_reward": 0.5} if step > 1 else {})}
        dcp.save(state, storage_writer=CheckpointWriter(store, model, timeout=90), planner=planner)


def test_a_new_key_stops_no_save_under_cached_plans(ranks, store, model):
    ranks.run(save_with_cached_plans, model)
    assert history(store, model) == [(1, ()), (2, ()), (3, ())]


def resume_with_one_rank_behind(store, model: str, why: str) -> float:
    state, is_behind = at(0), dist.get_rank() == ODD_ONE
    if not is_behind:
        failing = {"loader": Broken()} if why == "no state" else state
        with pytest.raises(OSError if why == "no state" else reshard.Timeout):
            dcp.load(failing, storage_reader=CheckpointReader(store, model, 2, timeout=0))
    dist.barrier()
    with pytest.raises(reshard.InvalidArgument, match="different checkpoints"):
        dcp.load(state, storage_reader=CheckpointReader(store, model, 2 if is_behind else 1))
    assert not state["w"].any()
    dcp.load(state, storage_reader=CheckpointReader(store, model, 1))
    return state["w"][0].item()


@pytest.mark.parametrize("why", ["a timeout", "no state"])
def test_a_fallback_is_not_joined_to_a_late_ranks_first_choice(ranks, store, model, why):
    for step in (1, 2):
        dcp.save(at(step), storage_writer=CheckpointWriter(store, model))
    assert ranks.run(resume_with_one_rank_behind, model, why) == [1] * WORLD


def stop_after_the_ranks_have_met(store, model: str, operation: str) -> None:
    """One rank stops in its planner until the others have given up."""
    signals, saves, stops = dist.new_group(), operation == "save", dist.get_rank() == ODD_ONE
    call, base = (dcp.save, dcp.DefaultSavePlanner) if saves else (dcp.load, dcp.DefaultLoadPlanner)
    meet = pairing.meet_before_each_step
    store.claim(model)

    def ends(timeout: float | None) -> dict:
        if saves:
            return {"storage_writer": CheckpointWriter(store, model, after=1, timeout=timeout)}
        return {"storage_reader": CheckpointReader(store, model, timeout=timeout)}

    def stopping(planner):
        if stops:
            dist.barrier(signals)
        return base.create_local_plan(planner)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(reshard.Timeout):
        # A timeout that is short from the start could end the first meeting, on a busy machine.
        patch.setattr(
            pairing, "meet_before_each_step", lambda *given: meet(*given[:-1], None if stops else 0)
        )
        call(at(2), planner=type("Stopping", (base,), {"create_local_plan": stopping})(), **ends(90))
    if not stops:
        dist.barrier(signals)
    state = at(3)
    call(state, **ends(None))
    assert state["w"][0] == (3 if saves else 1)


@pytest.mark.parametrize("operation", ["save", "load"])
def test_a_timeout_holds_when_a_rank_stops_after_the_ranks_have_met(ranks, store, model, operation):
    dcp.save(at(1), storage_writer=CheckpointWriter(store, model))
    ranks.run(stop_after_the_ranks_have_met, model, operation)
    assert [step for step, _ in history(store, model)] == ([1, 3] if operation == "save" else [1])
