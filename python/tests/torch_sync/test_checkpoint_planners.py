"""Planners other than the default one, and tensors that the default one takes for other boxes."""

import dataclasses

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.tensor import DTensor, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.placement_types import _StridedShard

from reshard.torch import CheckpointReader, CheckpointWriter

from .ranks import mesh

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


class Noting(dcp.DefaultSavePlanner):
    def __init__(self, attributes):
        super().__init__()
        self.attributes = attributes

    def create_global_plan(self, all_plans):
        plans, metadata = super().create_global_plan(all_plans)
        metadata = dataclasses.replace(metadata)
        vars(metadata).update(self.attributes)
        return plans, metadata


@pytest.mark.parametrize(
    "attributes",
    [
        {},
        {"planner_data": [{"samples_seen": 81920}]},
        {"planner_data": {"shape": (4, 5)}},
        {"planner_data": {"a.w": ("a", "w"), "more": ("more",)}},
        {"shardings": {"a.w": range(3)}},
    ],
)
def test_what_a_planner_puts_in_the_metadata_comes_back(store, model, attributes):
    writer = CheckpointWriter(store, model)
    dcp.save({"a": {"w": torch.ones(4)}}, storage_writer=writer, planner=Noting(attributes))
    found = vars(CheckpointReader(store, model).read_metadata())
    expected = {"planner_data": {"a.w": ("a", "w")}} | attributes
    assert {key: found.get(key) for key in expected} == expected
    assert list(found["state_dict_metadata"]) == ["a.w"]


def test_a_planners_data_that_cannot_be_kept_commits_nothing(store, model):
    writer, planner = CheckpointWriter(store, model), Noting({"planner_data": lambda: 0})
    with pytest.raises(dcp.CheckpointException, match="can't be pickled"):
        dcp.save({"w": torch.ones(4)}, storage_writer=writer, planner=planner)
    assert not CheckpointReader(store, model).exists()


def test_a_planner_may_convert_every_item_in_one_buffer(store, model):
    buffer = torch.empty(4, dtype=torch.bfloat16)

    class Casting(dcp.DefaultSavePlanner):
        def transform_object(self, item, value):
            return buffer.copy_(value)

    state = {f"w{it}": torch.full((4,), float(it)) for it in range(3)}
    dcp.save(state, storage_writer=CheckpointWriter(store, model), planner=Casting())
    loaded = {name: torch.zeros(4) for name in state}
    dcp.load(loaded, storage_reader=CheckpointReader(store, model, cast=True))
    torch.testing.assert_close(loaded, state)


def test_saves_with_a_cached_plan_each_name_their_own_version(store, model):
    class Caching(dcp.DefaultSavePlanner):
        """torch keeps one cache for each class."""

    planner, writer = Caching(enable_plan_caching=True), CheckpointWriter(store, model)
    results = [dcp.save({"a": {"w": torch.ones(4)}}, storage_writer=writer, planner=planner) for _ in "123"]
    assert [it.storage_data for it in results] == [1, 2, 3]
    assert CheckpointReader(store, model).read_metadata().planner_data == {"a.w": ("a", "w")}


def _load_packed(store, model, whole):
    cuts = {
        "columns": ((4, 2), [Replicate(), _StridedShard(1, split_factor=2)]),
        "both": ((2, 4), [Shard(0), _StridedShard(1, split_factor=3)]),
    }
    expected, loaded = (
        {name: distribute_tensor(it, mesh(on), cut, src_data_rank=None) for name, (on, cut) in cuts.items()}
        for it in (whole, torch.zeros_like(whole))
    )
    dcp.load(loaded, storage_reader=CheckpointReader(store, model))
    for name, it in loaded.items():
        assert torch.equal(it.to_local(), expected[name].to_local()), name


@pytest.mark.parametrize("dtype", [torch.float32, torch.complex128])
def test_a_load_fills_a_packed_weight_of_tensor_parallelism(ranks, store, model, dtype):
    whole = torch.arange(5 * 24).view(5, 24).to(dtype)
    dcp.save({"columns": whole, "both": whole + 0}, storage_writer=CheckpointWriter(store, model))
    ranks.run(_load_packed, model, whole)


def _save_and_load_uneven(store, model):
    """FSDP2's three ranks cut what tensor parallelism has left. torch gives the last row to another rank."""
    on, placements, whole = mesh((3, 2)), [_StridedShard(0, split_factor=2), Shard(0)], torch.arange(1.0, 8.0)
    rows = [*([0, 1], [4], [2, 3], [5], [], [6]), [], []][torch.distributed.get_rank()]
    saved, loaded = (
        DTensor.from_local(it, on, placements, shape=whole.shape, stride=(1,))
        for it in (whole[rows], torch.zeros(len(rows)))
    )
    store.claim(model)
    dcp.save({"w": saved}, storage_writer=CheckpointWriter(store, model))
    dcp.load({"w": loaded}, storage_reader=CheckpointReader(store, model))
    assert torch.equal(loaded.to_local(), whole[rows])


def test_uneven_rows_of_fsdp2_over_tensor_parallelism_are_saved_and_loaded(ranks, store, model):
    ranks.run(_save_and_load_uneven, model)
    assert store.get(model, "w").tolist() == list(range(1, 8))
