"""Which checkpoint a load reads, and what it says when it can't."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter

from .ranks import WORLD

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def failures_of(reader: CheckpointReader, **more) -> dict[int, BaseException]:
    state = {"w": torch.zeros(2)}
    with pytest.raises(dcp.CheckpointException) as caught:
        dcp.load(state, storage_reader=reader, **more)
    assert reader.version is None or dist.is_initialized()
    return {rank: error for rank, (error, _) in caught.value.failures.items()}


def test_a_reader_keeps_its_id(store, model):
    for step in (1, 2):
        dcp.save(
            {"a": step, "b": step}, checkpoint_id=f"s{step}", storage_writer=CheckpointWriter(store, model)
        )
    reader, first, second = CheckpointReader(store, model), {"a": 0}, {"b": 0}
    dcp.load(first, checkpoint_id="s1", storage_reader=reader)
    reader.reset()
    dcp.load(second, storage_reader=reader)
    assert (first, second, reader.checkpoint_id) == ({"a": 1}, {"b": 1}, "s1")


def test_no_checkpoint_and_no_quorum_are_different_errors(own_cluster, model):
    with reshard.connect(own_cluster.url) as store:
        reader = CheckpointReader(store, model)
        assert type(failures_of(reader)[0]) is reshard.NotFound and not reader.exists()
        with pytest.raises(reshard.NotFound):
            reader.read_metadata()
        dcp.save({"w": torch.ones(2)}, storage_writer=CheckpointWriter(store, model))
        assert reader.exists()
        assert type(failures_of(reader, checkpoint_id="other")[0]) is reshard.NotFound and not reader.exists()

        reader = CheckpointReader(store, model, timeout=0.3)
        with own_cluster.paused():
            assert type(failures_of(reader)[0]) is reshard.Timeout
            with pytest.raises(reshard.Timeout):
                reader.exists()


def test_a_checkpoint_that_goes_during_the_load_is_not_called_absent(store, model):
    class Removing(dcp.DefaultLoadPlanner):
        def finish_plan(self, plan):
            store.remove(model, 1)
            return plan

    dcp.save({"w": torch.ones(2)}, storage_writer=CheckpointWriter(store, model))
    assert type(failures_of(CheckpointReader(store, model), planner=Removing())[0]) is reshard.Unavailable


def test_a_run_resumes_from_the_checkpoint_before_a_removed_one(store, model):
    for step in (1, 2, 3):
        dcp.save({"step": step}, storage_writer=CheckpointWriter(store, model))
    reader, state = CheckpointReader(store, model), {"step": 0}
    for removed in (3, 2):
        store.remove(model, removed)
        dcp.load(state, storage_reader=reader)
        assert reader.exists() and state == {"step": removed - 1}
    store.remove(model, 1)
    assert not reader.exists()


def load_what_each_rank_asks_for(store, model: str) -> float:
    absent = failures_of(CheckpointReader(store, model, 9 if dist.get_rank() == 5 else 1))
    assert {rank: type(error) for rank, error in absent.items()} == {5: reshard.NotFound}
    state = {"w": torch.zeros(2)}
    dcp.load(state, storage_reader=CheckpointReader(store, model, 1 + dist.get_rank() % 2))
    return state["w"][0].item()


def test_ranks_get_the_version_that_they_name_and_hear_of_each_others_errors(ranks, store, model):
    for step in (1.0, 2.0):
        dcp.save({"w": torch.full((2,), step)}, storage_writer=CheckpointWriter(store, model))
    assert ranks.run(load_what_each_rank_asks_for, model) == [1, 2] * (WORLD // 2)


def load_while_a_key_appears(store, model: str) -> None:
    class Overtaken(CheckpointReader):
        def read_metadata(self):
            early = super().read_metadata() if dist.get_rank() else None
            dist.barrier()
            if early is None:
                store.claim(model)
                state = {"w": torch.ones(2), "new": torch.ones(2)}
                dcp.save(state, storage_writer=CheckpointWriter(store, model, after=1), no_dist=True)
            return early or super().read_metadata()

    errors = failures_of(Overtaken(store, model), planner=dcp.DefaultLoadPlanner(allow_partial_load=True))
    assert type(errors[1]) is reshard.Conflict and "'new'" in str(errors[1])


def test_a_plan_for_an_older_version_is_not_run_on_other_items(ranks, store, model):
    dcp.save({"w": torch.ones(2)}, storage_writer=CheckpointWriter(store, model))
    ranks.run(load_while_a_key_appears, model)


def test_a_load_tells_torch_that_the_tensor_changed(store, model):
    dcp.save({"w": torch.ones(2)}, storage_writer=CheckpointWriter(store, model))
    weight = torch.nn.Parameter(torch.zeros(2))
    before = weight._version
    dcp.load({"w": weight}, storage_reader=CheckpointReader(store, model))
    assert weight._version > before and weight.eq(1).all()


@pytest.mark.filterwarnings("ignore:Validating sparse")
def test_any_cast_and_sparse_tensors_load(store, model):
    saved = {"count": torch.tensor([3, 4]), "sparse": torch.eye(3).to_sparse()}
    dcp.async_save(saved, storage_writer=CheckpointWriter(store, model)).result()
    state = {"count": torch.zeros(2), "sparse": torch.zeros(3, 3).to_sparse()}
    dcp.load(state, storage_reader=CheckpointReader(store, model, cast=True))
    assert state["count"].tolist() == [3, 4]
    assert torch.equal(state["sparse"].to_dense(), torch.eye(3))


def test_a_file_mapped_twice_is_refused_behind_a_planner_of_the_callers_own(store, model, tmp_path):
    class Planner(dcp.DefaultLoadPlanner):
        pass

    dcp.save(
        {"a": torch.full((64,), 3.0), "b": torch.ones(64)}, storage_writer=CheckpointWriter(store, model)
    )
    twice = {name: torch.from_file(str(tmp_path / "weights"), True, 64) for name in "ab"}
    with pytest.raises(dcp.CheckpointException, match="mapped twice"):
        dcp.load(twice, storage_reader=CheckpointReader(store, model), planner=Planner())
    assert not twice["a"].any()


def test_a_load_into_one_file_mapped_twice_is_refused(store, model, tmp_path):
    def on_one_file(*halves: int) -> dict[str, torch.Tensor]:
        mappings = (torch.from_file(str(tmp_path / "weights"), True, 128).view(2, 64) for _ in halves)
        return {name: it[half] for name, it, half in zip("ab", mappings, halves, strict=True)}

    saved = {"a": torch.full((64,), 3.0), "b": torch.full((64,), 4.0)}
    dcp.save(saved, storage_writer=CheckpointWriter(store, model))
    with pytest.raises(dcp.CheckpointException, match="mapped twice"):
        dcp.load(twice := on_one_file(0, 0), storage_reader=CheckpointReader(store, model))
    assert not twice["a"].any()
    dcp.load(apart := on_one_file(0, 1), storage_reader=CheckpointReader(store, model))
    assert [it[0] for it in apart.values()] == [3, 4]
