"""A trainer whose model a later launch has taken."""

import multiprocessing
import pickle
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
import torch
import torch.distributed.checkpoint as dcp
from known import known_bug

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def test_a_replaced_publisher_takes_its_model_back_only_by_relaunching(cluster, store, model):
    tensors = {"w": torch.zeros(2)}
    with reshard.connect(cluster.url) as woken:
        old, live = Publisher(woken, model, tensors), Publisher(store, model, tensors)
        with pytest.raises(reshard.Conflict):
            old.publish().wait()
        with pytest.raises(reshard.Conflict, match="relaunch=True"):
            Publisher(woken, model, tensors)
        assert live.publish().wait() == 1
        assert Publisher(woken, model, tensors, relaunch=True).publish().wait() == 2


def save(store, model, step):
    dcp.save(
        {"w": torch.full((1,), step)}, checkpoint_id="last", storage_writer=CheckpointWriter(store, model)
    )


def test_a_replaced_trainers_save_does_not_become_the_last_checkpoint(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        save(woken, model, 1)
        save(store, model, 1000)
        for _ in range(2):
            with pytest.raises(dcp.CheckpointException, match="a later launch"):
                save(woken, model, 2)
    assert store.get(model, "w", "last")[0] == 1000
    # A trainer's own publisher doesn't replace it.
    Publisher(store, model, {"w": torch.zeros(1)}, relaunch=True).publish().wait()
    save(store, model, 1001)


@pytest.mark.parametrize("resumes", [False, True])
def test_nor_does_its_first_save(cluster, store, model, resumes):
    def resume(connection):
        if (reader := CheckpointReader(connection, model, "last")).exists():
            dcp.load({"w": torch.tensor([0])}, storage_reader=reader)

    with reshard.connect(cluster.url) as dying, reshard.connect(cluster.url) as woken:
        if resumes:
            save(dying, model, 1)
        resume(woken)
        resume(store)
        if resumes:
            save(dying, model, 2)
        save(store, model, 1000)
        with pytest.raises(reshard.Conflict, match="a later launch"):
            save(woken, model, 3)
        assert store.get(model, "w", "last")[0] == 1000
        save(store, model, 1001)
        resume(woken)
        save(woken, model, 1002)


def load(store, model, version="last", planner=None):
    dcp.load(
        {"w": torch.tensor([0])}, storage_reader=CheckpointReader(store, model, version), planner=planner
    )


@pytest.mark.parametrize(
    "way", ["paused in its load", "loads its version again", "another version is newest"]
)
def test_nor_does_that_of_a_trainer_that_has_only_older_states(cluster, store, model, way):
    with reshard.connect(cluster.url) as dead, reshard.connect(cluster.url) as woken:
        save(dead, model, 1)
        if way == "paused in its load":
            planner = dcp.DefaultLoadPlanner()
            planner.finish_plan = lambda plan: save(store, model, 1000) or plan
            load(woken, model, planner=planner)
        else:
            load(woken, model)
            save(store, model, 1000)
        if way == "loads its version again":
            load(woken, model, 1)
        if way == "another version is newest":
            with Publisher(store, model, {"w": torch.zeros(1)}) as publisher:
                publisher.publish().wait()
        with pytest.raises(reshard.Conflict, match="a later launch"):
            save(woken, model, 2)
    assert store.get(model, "w", "last")[0] == 1000
    save(store, model, 1001)


def test_a_new_trainer_may_go_back_to_an_old_checkpoint_while_the_last_one_is_dying(cluster, store, model):
    with reshard.connect(cluster.url) as dead, reshard.connect(cluster.url) as dying:
        save(dead, model, 1)
        save(dying, model, 2)
        load(store, model, 1)
        save(dying, model, 3)
        save(store, model, 1000)
    assert store.get(model, "w", "last")[0] == 1000


def test_a_first_save_is_refused_though_the_successors_checkpoints_are_gone(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        assert not CheckpointReader(woken, model, "last").exists()
        save(store, model, 1000)
        store.unpin(model, "last")
        store.remove(model, 1)
        with pytest.raises(reshard.Conflict, match="a later launch"):
            save(woken, model, 1)


@pytest.mark.parametrize("looks", [True, False])
def test_nor_does_a_first_save_that_was_paused_while_it_planned(cluster, store, model, looks):
    planner = dcp.DefaultSavePlanner()
    planner.finish_plan = lambda plan: save(store, model, 1000) or plan
    with (
        reshard.connect(cluster.url) as woken,
        pytest.raises(dcp.CheckpointException, match="a later launch"),
    ):
        assert not (looks and CheckpointReader(woken, model, "last").exists())
        writer = CheckpointWriter(woken, model)
        dcp.save({"w": torch.tensor([1])}, checkpoint_id="last", storage_writer=writer, planner=planner)
    assert store.get(model, "w", "last")[0] == 1000


def test_a_trainer_is_not_replaced_by_its_own_opening_of_which_it_never_heard(store, model, monkeypatch):
    def unheard(*arguments):
        opens(*arguments).close()
        del store._first_launches[model]
        raise reshard.Unavailable("the answer was lost")

    assert not CheckpointReader(store, model, "last").exists()
    opens = store._writer
    with monkeypatch.context() as patch, pytest.raises(dcp.CheckpointException, match="was lost"):
        patch.setattr(store, "_writer", unheard)
        save(store, model, 1)
    save(store, model, 2)
    assert store.get(model, "w", "last")[0] == 2


def test_a_trainer_may_start_from_weights_that_were_published_after_its_first_look(cluster, store, model):
    assert not CheckpointReader(store, model).exists()
    with reshard.connect(cluster.url) as seeder, Publisher(seeder, model, {"w": torch.tensor([7])}) as it:
        it.publish().wait()
    load(store, model, None)
    save(store, model, 8)
    assert store.get(model, "w", "last")[0] == 8


def test_a_revert_neither_hides_a_trainer_nor_passes_for_one(cluster, store, model):
    for step in (1, 2):
        with reshard.connect(cluster.url) as dead:
            save(dead, model, step)
            dead.pin(model, step, f"step-{step}")
    with reshard.connect(cluster.url) as woken:
        load(woken, model)
        load(store, model)
        store.revert(model, 1)
        save(store, model, 1000)
        store.revert(model, 2)
        with pytest.raises(reshard.Conflict, match="a later launch"):
            save(woken, model, 3)
    assert store.get(model, "w", "last")[0] == 1000


REPLACED = 7


def _save_or_exit(writer, step):
    try:
        dcp.save({"w": torch.tensor([step])}, checkpoint_id="last", storage_writer=writer)
    except (reshard.Conflict, dcp.CheckpointException) as error:
        raise SystemExit(REPLACED if "a later launch" in str(error) else 1) from error


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_save_in_a_child_is_its_parents(cluster, store, model, start):
    def in_a_child(parent, step):
        arguments = CheckpointWriter(parent, model), step
        (child := multiprocessing.get_context(start).Process(target=_save_or_exit, args=arguments)).start()
        child.join()
        return child.exitcode

    with reshard.connect(cluster.url) as woken:
        assert not any(CheckpointReader(it, model, "last").exists() for it in (woken, store))
        assert in_a_child(store, 1000) == 0
        assert in_a_child(woken, 1) == REPLACED
    save(store, model, 1001)
    assert store.get(model, "w", "last")[0] == 1001


def test_each_plain_pickle_of_a_trainers_writer_may_save(store, model):
    assert not CheckpointReader(store, model, "last").exists()
    for step in (1, 2):
        _save_or_exit(pickle.loads(pickle.dumps(CheckpointWriter(store, model))), step)
    assert store.get(model, "w", "last")[0] == 2


@pytest.mark.parametrize("is_first", [False, True])
def test_a_save_that_must_ask_who_has_the_model_outwaits_a_question(own_cluster, monkeypatch, is_first):
    with reshard.connect(own_cluster.url) as store, ThreadPoolExecutor() as pool:
        assert not CheckpointReader(store, "m", "last").exists()
        if not is_first:
            save(store, "m", 1)
            pickle.dumps(CheckpointReader(store, "m", "last"))
        with monkeypatch.context() as patch, own_cluster.paused():
            patch.setattr("reshard._store.ASK_TIMEOUT", 0.05)
            wait([saving := pool.submit(save, store, "m", 2)], timeout=1)
        saving.result()
        assert store.get("m", "w", "last")[0] == 2


def test_a_trainer_saves_on_after_a_plain_pickle_has_made_its_first_save(store, model):
    assert not CheckpointReader(store, model, "last").exists()
    _save_or_exit(pickle.loads(pickle.dumps(CheckpointWriter(store, model))), 1)
    save(store, model, 2)


@pytest.mark.parametrize("looks", [False, True])
def test_or_after_one_that_was_made_early_has_saved_late(store, model, looks):
    assert not (looks and CheckpointReader(store, model, "last").exists())
    early = pickle.dumps(CheckpointWriter(store, model))
    for step in (1, 3):
        save(store, model, step)
        _save_or_exit(kept := pickle.loads(early), step + 1)
    save(store, model, 5)
    _save_or_exit(kept, 6)
    assert store.get(model, "w", "last")[0] == 6


@pytest.mark.parametrize("has_saved", [False, True])
def test_a_launchers_pickle_in_a_replaced_worker_saves_over_nobody(store, model, has_saved):
    assert not CheckpointReader(store, model, "last").exists()
    task = pickle.dumps((CheckpointReader(store, model, "last"), CheckpointWriter(store, model)))
    (reader, woken), (_, live) = pickle.loads(task), pickle.loads(task)
    if has_saved:
        _save_or_exit(woken, 1)
    else:
        assert not reader.exists()
    _save_or_exit(live, 1000)
    with pytest.raises(SystemExit, match=str(REPLACED)):
        _save_or_exit(woken, 2)
    _save_or_exit(live, 1001)


def test_a_pickle_that_looks_for_itself_may_go_back_to_an_old_checkpoint(cluster, store, model):
    with reshard.connect(cluster.url) as launcher:
        assert not CheckpointReader(launcher, model).exists()
        save(store, model, 1)
        reader, writer = pickle.loads(
            pickle.dumps((CheckpointReader(launcher, model, 1), CheckpointWriter(launcher, model)))
        )
    with reshard.connect(cluster.url) as dead:
        save(dead, model, 2)
    dcp.load({"w": torch.tensor([0])}, storage_reader=reader)
    _save_or_exit(writer, 3)


def test_a_plain_pickle_of_a_replaced_trainers_writer_saves_over_nobody(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        assert not CheckpointReader(woken, model, "last").exists()
        save(store, model, 1000)
        with suppress(SystemExit):
            _save_or_exit(pickle.loads(pickle.dumps(CheckpointWriter(woken, model))), 1)
    assert store.get(model, "w", "last")[0] == 1000


@known_bug("first-save-of-a-woken-trainer", certain=True)
@pytest.mark.parametrize("resumes", [False, True])
def test_a_trainer_that_was_paused_before_it_named_its_model_saves_over_nobody(cluster, model, resumes):
    with reshard.connect(cluster.url) as woken, reshard.connect(cluster.url) as live:
        save(live, model, 1000)
        if resumes:
            load(woken, model)
        save(live, model, 2000)
        with suppress(reshard.Conflict):
            save(woken, model, 1001)
        assert live.get(model, "w", "last")[0] == 2000


def test_but_a_standby_that_makes_the_same_calls_must_take_over(cluster, model):
    with reshard.connect(cluster.url) as standby, reshard.connect(cluster.url) as dying:
        save(dying, model, 1000)
        load(standby, model)
        save(dying, model, 2000)
        save(standby, model, 1001)
        assert standby.get(model, "w", "last")[0] == 1001


@known_bug("first-save-of-a-woken-trainer", certain=True)
def test_nor_does_one_that_never_looks_and_saves_only_through_plain_pickles(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        writer = pickle.dumps(CheckpointWriter(woken, model))
        _save_or_exit(pickle.loads(writer), 1)
        save(store, model, 1000)
        with suppress(SystemExit):
            _save_or_exit(pickle.loads(writer), 2)
    assert store.get(model, "w", "last")[0] == 1000
