"""`dcp.save` and `dcp.load` through the store."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.default_planner import _EmptyStateDictLoadPlanner
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.checkpoint.state_dict_loader import _load_state_dict
from torch.distributed.tensor import DTensor

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Subscriber

from .ranks import same_bits
from .test_parallel import parallel, train, wholes

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def state_of(module, optimizer, **more) -> dict:
    weights, moments = get_state_dict(module, optimizer)
    return {"model": weights, "optimizer": moments, **more}


def moments(optimizer) -> list[torch.Tensor]:
    tensors = [state[key] for state in optimizer.state.values() for key in ("step", "exp_avg", "exp_avg_sq")]
    return [it.full_tensor() if isinstance(it, DTensor) else it for it in tensors]


def resume(store, model: str, saving: str, loading: str) -> None:
    first, second = parallel(saving, 1), parallel(loading, 2)
    old, new = torch.optim.Adam(first.parameters(), lr=0.03), torch.optim.Adam(second.parameters(), lr=0.5)
    writer, reader = CheckpointWriter(store, model), CheckpointReader(store, model)
    planner = dcp.DefaultSavePlanner(enable_plan_caching=saving == "fsdp")
    for step in range(1, 4):
        train(first, old)
        dcp.save(state_of(first, old, log=["x" * 100 * step]), storage_writer=writer, planner=planner)
        assert writer.version == step

    loaded = state_of(second, new, log=None)
    dcp.load(loaded, storage_reader=reader)
    set_state_dict(second, new, model_state_dict=loaded["model"], optim_state_dict=loaded["optimizer"])
    assert (reader.version, loaded["log"], new.param_groups[0]["lr"]) == (3, ["x" * 300], 0.03)
    ours, theirs = [*wholes(first).values(), *moments(old)], [*wholes(second).values(), *moments(new)]
    assert len(ours) == len(theirs) and all(map(same_bits, ours, theirs))


@pytest.mark.parametrize(("saving", "loading"), [("fsdp", "hsdp"), ("fsdp over tp", "plain"), ("hsdp", "tp")])
def test_training_resumes_on_another_mesh(ranks, model, saving, loading):
    ranks.run(resume, model, saving, loading)


class FailingPlanner(dcp.DefaultSavePlanner):
    def resolve_data(self, item):
        if dist.get_rank() == 1:
            raise OSError("no data")
        return super().resolve_data(item)


def fail_then_save(store, model: str) -> None:
    state, writer = parallel("fsdp", 1).state_dict(), CheckpointWriter(store, model)
    with pytest.raises(dcp.CheckpointException, match="no data"):
        dcp.save(state, storage_writer=writer, planner=FailingPlanner())
    assert store.latest(model) is None
    dist.barrier()
    dcp.save(state, storage_writer=writer)
    assert writer.version == store.latest(model)


def test_a_save_that_fails_on_one_rank_commits_nothing(ranks, model):
    ranks.run(fail_then_save, model)


def save_beyond_the_limits(store, model: str, key: str, dimensions: int) -> None:
    writer = CheckpointWriter(store, model, timeout=30)
    with pytest.raises(dcp.CheckpointException) as caught:
        dcp.save({"w": torch.ones(100), key: torch.ones([2] * dimensions)}, storage_writer=writer)
    kinds = {type(error) for error, _ in caught.value.failures.values()}
    assert kinds == {reshard.InvalidArgument, reshard.Conflict}
    dcp.save({"w": torch.ones(100)}, storage_writer=writer)
    assert writer.version == 1


@pytest.mark.parametrize(("key", "dimensions"), [("odd", 12), ("k" * 3000, 1)], ids=["shape", "key"])
def test_a_tensor_that_one_ranks_writer_refuses_stalls_no_rank(ranks, model, key, dimensions):
    ranks.run(save_beyond_the_limits, model, key, dimensions)


def load_during_a_commit(store, model: str) -> tuple[int, float]:
    class Overtaken(CheckpointReader):
        def read_metadata(self):
            early = super().read_metadata() if dist.get_rank() != 4 else None
            dist.barrier()
            if early is None:
                store.claim(model)
                dcp.save(
                    {"w": torch.full((3,), 2.0)},
                    storage_writer=CheckpointWriter(store, model, after=1),
                    no_dist=True,
                )
            return early or super().read_metadata()

    state, reader = {"w": torch.zeros(3)}, Overtaken(store, model)
    dcp.load(state, storage_reader=reader)
    return reader.version, state["w"].mean().item()


def test_all_ranks_load_one_version(ranks, store, model):
    dcp.save({"w": torch.ones(3)}, storage_writer=CheckpointWriter(store, model))
    assert ranks.run(load_during_a_commit, model) == [(2, 2.0)] * 8


def test_ids_are_pins_and_async_saves_work(store, model):
    writer, reader = CheckpointWriter(store, model, meta={"run": "a"}), CheckpointReader(store, model)
    store.configure(model, retain=1)
    dcp.async_save({"w": torch.ones(3)}, checkpoint_id="step-1", storage_writer=writer).result()
    for value in (2.0, 3.0):
        dcp.save({"w": torch.full((3,), value)}, storage_writer=writer)
    state = {"w": torch.zeros(3)}
    for checkpoint_id, expected in ((None, 3), ("step-1", 1), (None, 1)):
        dcp.load(state, checkpoint_id=checkpoint_id, storage_reader=reader)
        assert state["w"].eq(expected).all()
    assert store.info(model, "step-1").meta == {"run": "a"}
    assert Subscriber(store, model, state).fetch("step-1") == 1


def test_nesting_is_rebuilt_without_a_state_dict(store, model):
    saved = {"a.b": {"c": [torch.ones(()), torch.zeros(())], "d": "text"}, "e": 5, "f": torch.ones(())}
    dcp.save(saved, storage_writer=CheckpointWriter(store, model))
    loaded = {}
    _load_state_dict(
        loaded, CheckpointReader(store, model), no_dist=True, planner=_EmptyStateDictLoadPlanner()
    )
    assert loaded == saved


def test_a_load_casts_only_when_asked(store, model):
    saved = {"a": torch.rand(4), "b": torch.rand(4)}
    dcp.save(saved, storage_writer=CheckpointWriter(store, model))
    state = {"a": torch.zeros(4), "b": torch.zeros(4, dtype=torch.bfloat16)}
    with pytest.raises(dcp.CheckpointException, match=r'"b".*cast') as caught:
        dcp.load(state, storage_reader=CheckpointReader(store, model))
    assert isinstance(caught.value.failures[0][0], reshard.InvalidArgument)
    assert not state["a"].any()
    dcp.load(state, storage_reader=CheckpointReader(store, model, cast=True))
    assert same_bits(state["b"], saved["b"].bfloat16())
