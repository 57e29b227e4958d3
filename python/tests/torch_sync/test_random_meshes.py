"""Random meshes and placements on both sides, against DTensor's own `full_tensor()`."""

import math
import uuid
from typing import NamedTuple

import torch
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st
from torch.distributed.tensor import DTensor, Replicate, Shard
from torch.distributed.tensor.placement_types import _StridedShard

from reshard.torch import Subscriber, iter_weights

from .ranks import NoisePublisher, mesh, noise, same_bits

#: (shape, first rank). Some leave ranks out, as pipeline stages do.
MESHES = [
    ((8,), 0),
    ((3,), 5),
    ((2, 4), 0),
    ((4, 2), 0),
    ((2, 3), 1),
    ((3, 2), 0),
    ((1, 4), 2),
    ((2, 2, 2), 0),
]
DTYPES = [torch.float64, torch.float32, torch.bfloat16, torch.float16, torch.int64, torch.uint8, torch.bool]
#: torch 2.11's own `full_tensor()` refuses interleaved groups.
MAX_GROUPS = 3 if torch.__version__ >= "2.16" else 1


class Sharding(NamedTuple):
    mesh: tuple[tuple[int, ...], int]
    #: For each mesh dimension, the axis that it cuts, or None.
    axes: list[int | None]
    #: The order in which the mesh dimensions cut. Any but left to right needs `_StridedShard`.
    order: list[int]
    #: On a mesh of one dimension: interleave this many groups, which gives a rank several boxes.
    groups: int


@st.composite
def shardings(draw, dimensions: int) -> Sharding:
    chosen = draw(st.sampled_from(MESHES))
    count = len(chosen[0])
    axes = draw(st.lists(st.sampled_from([*range(dimensions), None]), min_size=count, max_size=count))
    groups = draw(st.integers(1, MAX_GROUPS)) if count == 1 else 1
    return Sharding(chosen, axes, draw(st.permutations(range(count))), groups)


@st.composite
def tensors(draw) -> tuple:
    lengths = st.one_of(st.integers(1, 26), st.sampled_from([0, 1, 8, 16, 24]))
    shape = tuple(draw(lengths) for _ in range(draw(st.sampled_from([2, 1, 1, 2, 3, 0]))))
    return shape, draw(st.sampled_from(DTYPES)), draw(shardings(len(shape))), draw(shardings(len(shape)))


def chunk(tensor: torch.Tensor, count: int, index: int, axis: int) -> torch.Tensor:
    chunks = tensor.chunk(count, axis)
    return chunks[index] if index < len(chunks) else tensor.narrow(axis, 0, 0)


def distribute(whole: torch.Tensor, sharding: Sharding) -> DTensor:
    on, local, placements = mesh(*sharding.mesh), whole, [Replicate()] * len(sharding.axes)
    coordinate = on.get_coordinate()
    for turn, dim in enumerate(sharding.order):
        if (axis := sharding.axes[dim]) is None:
            continue
        earlier = [it for it in sharding.order[:turn] if it > dim and sharding.axes[it] == axis]
        factor = sharding.groups * math.prod(map(on.size, earlier))
        placements[dim] = _StridedShard(axis, split_factor=factor) if factor > 1 else Shard(axis)
        if coordinate is not None:
            groups = [chunk(local, sharding.groups, group, axis) for group in range(sharding.groups)]
            local = torch.cat([chunk(group, on.size(dim), coordinate[dim], axis) for group in groups], axis)
    return DTensor.from_local(local.clone(), on, placements, shape=whole.shape, stride=whole.stride())


def sync(store, model: str, case: list[tuple]) -> None:
    wholes, source, target = {}, {}, {}
    for index, (shape, dtype, writers, readers) in enumerate(case):
        wholes[f"t{index}"] = whole = noise(shape, dtype, index)
        source[f"t{index}"] = distribute(whole, writers)
        target[f"t{index}"] = distribute(noise(shape, dtype, index + 100), readers)
    with NoisePublisher(store, model, source) as publisher, Subscriber(store, model, target) as subscriber:
        subscriber.fetch(publisher.publish(step=0).wait())

    stored = dict(iter_weights(store, model))
    for name, whole in wholes.items():
        assert same_bits(stored[name], whole), name
        for tensor in (source[name], target[name]):
            if tensor.device_mesh.get_coordinate() is not None:
                assert same_bits(tensor.full_tensor(), stored[name]), (name, tensor._spec)


# No shrinking: every failure restarts the ranks, and the message names the tensor anyway.
@settings(
    phases=[Phase.generate],
    max_examples=40,
    deadline=None,
    derandomize=True,
    suppress_health_check=list(HealthCheck),
)
@given(case=st.lists(tensors(), min_size=6, max_size=8))
def test_what_is_stored_and_read_equals_full_tensor(ranks, case):
    ranks.run(sync, f"model-{uuid.uuid4().hex}", case)
