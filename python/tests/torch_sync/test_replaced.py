"""A trainer claims its model and then loads, and is refused once another has done so."""

import multiprocessing
import pickle

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from known import known_bug
from trainers import WAYS, Race, resume, save

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is", "ignore:.*fork")


@pytest.fixture
def other(cluster):
    with reshard.connect(cluster.url) as store:
        yield store


def saves(store, model, value, **options):
    return save(CheckpointWriter(store, model), value, **options) is None


def start(store, model):
    store.claim(model)
    return resume(CheckpointReader(store, model, "last"))


@pytest.mark.parametrize("way", WAYS)
def test_no_order_of_three_trainers_saves_over_a_state_that_was_not_loaded(cluster, store, model, way):
    races = [
        Race(lambda: reshard.connect(cluster.url), f"{model}-{it}", way, f"{way}-{it}") for it in range(8)
    ]
    for race in races:
        race.advance()
        assert store.get(race.model, "w", "last")[0] == race.last
    assert any(race.refusals for race in races)


def test_a_reader_never_claims(store, other, model):
    start(store, model)
    assert saves(store, model, 1)
    assert resume(CheckpointReader(other, model, "last")) == 1
    assert saves(store, model, 2)


@pytest.mark.parametrize("way", ["direct", "task"])
def test_without_a_claim_only_a_models_first_trainer_saves(store, other, model, way):
    for value in (1, 2):
        assert save(WAYS[way](CheckpointWriter(store, model)), value) is None
    assert saves(store, model, 3)
    assert resume(CheckpointReader(other, model, "last")) == 3
    assert f"call `store.claim({model!r})` before" in str(save(WAYS[way](CheckpointWriter(other, model)), 4))
    assert saves(store, model, 5)
    assert start(other, model) == 5
    assert not saves(store, model, 6)
    assert saves(other, model, 7)


def test_workers_that_start_from_one_pickle_without_a_claim_are_not_one_trainer(store, model):
    assert not CheckpointReader(store, model, "last").exists()
    task = pickle.dumps((CheckpointReader(store, model, "last"), CheckpointWriter(store, model)))
    (reader, woken), (_, live) = pickle.loads(task), pickle.loads(task)
    assert resume(reader) == 0
    assert save(live, 1000) is None
    assert f"call `store.claim({model!r})` before" in str(save(woken, 1))
    assert save(live, 1001) is None


@pytest.mark.parametrize("finds_one", [False, True])
@pytest.mark.parametrize("by_a_publisher", [False, True])
def test_a_claim_after_the_load_is_no_use(store, other, model, finds_one, by_a_publisher):
    assert not finds_one or saves(other, model, 1)
    resume(CheckpointReader(store, model, "last"))
    assert saves(other, model, 500)
    if by_a_publisher:
        Publisher(store, model, {"w": torch.zeros(1)}).close()
    else:
        store.claim(model)
    with pytest.raises(reshard.InvalidArgument, match="only after its last load"):
        saves(store, model, 2)
    assert resume(CheckpointReader(store, model, "last")) == 500
    assert saves(store, model, 501)


def test_a_save_that_is_paused_while_it_plans_is_refused(store, other, model):
    start(store, model)
    planner = dcp.DefaultSavePlanner()
    planner.finish_plan = lambda plan: other.claim(model) or plan
    assert not saves(store, model, 1, planner=planner)


def test_a_later_claim_does_not_vouch_for_an_earlier_save_or_pickle(store, model):
    start(store, model)
    early, planner = pickle.dumps(CheckpointWriter(store, model)), dcp.DefaultSavePlanner()
    planner.finish_plan = lambda plan: store.claim(model) or plan
    assert not saves(store, model, 1, planner=planner)
    assert save(pickle.loads(early), 1)
    start(store, model)
    assert saves(store, model, 2)


def test_a_trainers_own_publisher_does_not_replace_it(store, model):
    start(store, model)
    with Publisher(store, model, {"w": torch.zeros(1)}, relaunch=True) as publisher:
        publisher.publish().wait()
    assert saves(store, model, 1)


def _save_or_exit(writer, value):
    raise SystemExit(7 if save(writer, value) else 0)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_child_saves_as_its_parent(store, other, model, method):
    def in_a_child(writer, value):
        child = multiprocessing.get_context(method).Process(target=_save_or_exit, args=(writer, value))
        child.start()
        child.join()
        return child.exitcode

    woken, live = CheckpointWriter(other, model), CheckpointWriter(store, model)
    assert [start(other, model), start(store, model)] == [0, 0]
    assert [in_a_child(live, 1000), in_a_child(woken, 1)] == [0, 7]
    assert saves(store, model, 1001)


def test_a_replaced_publisher_takes_its_model_back_only_by_relaunching(store, other, model):
    tensors = {"w": torch.zeros(2)}
    old, live = Publisher(other, model, tensors), Publisher(store, model, tensors)
    with pytest.raises(reshard.Conflict):
        old.publish().wait()
    with pytest.raises(reshard.Conflict, match="relaunch=True"):
        Publisher(other, model, tensors)
    assert live.publish().wait() == 1
    assert Publisher(other, model, tensors, relaunch=True).publish().wait() == 2


def _on_two_ranks(rank, url, model, folder):
    dist.init_process_group("gloo", f"file://{folder}/group", rank=rank, world_size=2)
    woken = None
    for value, claimers in enumerate([(), (0,), (1,), (0, 1)]):
        store = reshard.connect(url)
        if rank in claimers:
            store.claim(model)
        assert resume(CheckpointReader(store, model, "last")) == value
        assert saves(store, model, value + 1)
        if rank:
            # It has learnt the claim of its group.
            assert saves(store, model, value + 1, no_dist=True)
        if woken is not None:
            with pytest.raises(dcp.CheckpointException, match="a later launch"):
                dcp.save({"w": torch.zeros(1)}, storage_writer=CheckpointWriter(woken, model))
        dist.barrier()
        woken = store

    stores, tensors = [reshard.connect(url) for _ in range(2)], {"w": torch.zeros(2)}
    for store in stores:
        Publisher(store, model, tensors).close()
    with pytest.raises(reshard.Conflict, match="a later launch"):
        Publisher(stores[0], model, tensors)
    dist.destroy_process_group()


def test_the_claim_of_any_rank_is_that_of_all(cluster, model, tmp_path):
    torch.multiprocessing.spawn(_on_two_ranks, (cluster.url, model, tmp_path), nprocs=2)


def test_a_claim_vouches_only_for_a_state_that_takes_account_of_the_newest_version(store, other, model):
    start(other, model)
    assert saves(other, model, 10)
    loaded_elsewhere = CheckpointReader(other, model, "last")
    assert resume(loaded_elsewhere) == 10
    assert saves(other, model, 20)
    store.claim(model)
    for after in None, loaded_elsewhere.version:
        with pytest.raises(reshard.InvalidArgument, match="no rank that saves has loaded it"):
            save(CheckpointWriter(store, model, after=after), 11)
    assert resume(loaded_elsewhere) == 20
    writer = CheckpointWriter(store, model, after=loaded_elsewhere.version)
    assert [save(writer, 21), save(writer, 22)] == [None, None]


@pytest.mark.parametrize("removes_first", [False, True])
def test_a_fresh_start_on_a_removed_model_needs_no_load(store, other, model, removes_first):
    dcp.save({"w": torch.zeros(1)}, storage_writer=CheckpointWriter(other, model))
    for call in [store.remove_model, store.claim][:: 1 if removes_first else -1]:
        call(model)
    assert saves(store, model, 1)


@pytest.mark.parametrize("had_one", [False, True])
def test_missing_another_checkpoint_does_not_make_up_for_a_late_claim(store, other, model, had_one):
    start(other, model)
    assert not had_one or saves(other, model, 10)
    resume(CheckpointReader(store, model, "last"))
    assert saves(other, model, 20)
    store.claim(model)
    assert not CheckpointReader(store, model, "best").exists()
    with pytest.raises(reshard.InvalidArgument, match="only after its last load"):
        save(CheckpointWriter(store, model), 11)
    assert resume(CheckpointReader(store, model, "last")) == 20
    assert saves(store, model, 21)


@known_bug("resumed-run-without-a-claim-loses-its-steps", AssertionError, "its steps are lost")
def test_a_run_without_claims_goes_on_from_its_newest_checkpoint(store, other, model):
    assert saves(other, model, 1)
    assert resume(CheckpointReader(store, model, "last")) == 1
    assert saves(store, model, 2), "its steps are lost"


def test_each_save_may_come_after_the_trainers_own_last_one(store, other, model):
    assert saves(other, model, 10)
    store.claim(model)
    for newest in (1, 2, 3):
        assert save(CheckpointWriter(store, model, after=newest), 10 + newest) is None


def test_a_second_pickle_of_a_reader_does_not_vouch_for_a_load_before_the_claim(store, other, model):
    assert saves(other, model, 10)
    reader = CheckpointReader(store, model, "last")
    assert resume(pickle.loads(pickle.dumps(reader))) == 10
    assert saves(other, model, 20)
    store.claim(model)
    pickle.dumps(reader)
    with pytest.raises(reshard.InvalidArgument, match="no rank that saves has loaded it"):
        saves(store, model, 11)
    assert resume(reader) == 20
    assert saves(store, model, 21)
