"""Random state dicts go through the store and through torch's files, and must come back the same."""

import dataclasses
import random

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.tensor import DTensor, Replicate, Shard, distribute_tensor
from torch.utils._pytree import tree_map_only

from reshard._dtypes import FRAMEWORK_NAMES
from reshard.torch import CheckpointReader, CheckpointWriter

from .ranks import WORLD, mesh, noise, same_bits
from .test_parallel import parallel, train

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")

DTYPES = [*(getattr(torch, name) for name in FRAMEWORK_NAMES.values()), torch.complex128]


class Boxed(torch.Tensor):
    """A wrapper that adds nothing to its values, like the weights of float8 training."""

    @staticmethod
    def __new__(cls, inner):
        return cls._make_wrapper_subclass(cls, inner.shape, dtype=cls.shown_dtype(inner))

    def __init__(self, inner):
        self.inner = inner

    @staticmethod
    def shown_dtype(inner):
        return inner.dtype

    def __tensor_flatten__(self):
        return ["inner"], None

    @classmethod
    def __tensor_unflatten__(cls, tensors, *_):
        return cls(tensors["inner"])

    __torch_function__ = torch._C._disabled_torch_function_impl

    @classmethod
    def __torch_dispatch__(cls, function, types, args, kwargs=None):
        result = function(*tree_map_only(cls, lambda it: it.inner, args), **(kwargs or {}))
        if function is torch.ops.aten.copy_.default:
            return args[0]
        if function is torch.ops.aten.new_empty.default:
            return result
        return tree_map_only(torch.Tensor, cls, result)


class Packed(Boxed):
    """Shows floats and keeps integers, some too large for them, as a quantised tensor keeps its codes."""

    @staticmethod
    def shown_dtype(inner):
        return torch.float32


torch.serialization.add_safe_globals([Boxed, Packed])


@dataclasses.dataclass
class Progress:
    epoch: int
    best: torch.Tensor


class Maker:
    """Makes a state dict. `seed` fixes its form, and `side` its values, memory and placements."""

    def __init__(self, seed: int, side: int) -> None:
        self.form, self.own = random.Random(seed), random.Random(f"{seed}/{side}")

    def state(self) -> dict:
        state = {f"item.{index}": self.item(depth=2) for index in range(5)}
        tied = self.values((3, 2), torch.float32)
        return {**state, "tied": [tied, tied], "optimizer": self.optimizer()}

    def item(self, depth: int):
        match self.form.choice(["tensor"] * 5 + ["object", "dict", "list"][: 1 + 2 * bool(depth)]):
            case "dict":
                return {key: self.item(depth - 1) for key in self.form.sample(["a", "b.c", 7, "é"], 2)}
            case "list":
                return [self.tensor(), self.item(depth - 1)]
            case "object":
                number, best = self.own.randrange(999), self.values((2,), torch.complex64).conj()
                return self.form.choice(
                    [number, "x" * number, None, (number, 0.5), {number}, Progress(number, best)]
                )
        return self.tensor()

    def tensor(self) -> torch.Tensor:
        kind = self.form.choice(["any dtype", "float", "complex", "packed"])
        dtype = {"float": torch.float32, "complex": torch.complex64, "packed": torch.int32}.get(kind)
        shape = tuple(self.form.choice([0, 1, 3, 5, 8, 9]) for _ in range(self.form.randrange(4)))
        whole = self.values(shape, dtype or self.form.choice(DTYPES))
        if not dist.is_initialized() or self.own.random() < 0.2:
            return self.disguise(whole, kind)
        # torch can't save a ShardedTensor that leaves a rank with nothing.
        if kind == "float" and shape[:1] == (WORLD,) and all(shape) and self.own.random() < 0.7:
            return legacy_sharded(whole)
        grid = mesh(self.own.choice([(8,), (2, 4), (4, 2)]))
        choices = [Replicate(), *map(Shard, range(whole.ndim))]
        placements = [self.own.choice(choices) for _ in range(grid.ndim)]
        # torch can't cut tensors of every dtype, so it cuts their indices.
        indices = torch.arange(whole.numel()).view(shape)
        mine = distribute_tensor(indices, grid, placements, src_data_rank=None).to_local()
        data = whole.flatten().view(torch.uint8).view(-1, whole.itemsize)[mine.flatten()]
        local = self.disguise(data.flatten().view(whole.dtype).view(mine.shape), kind)
        return DTensor.from_local(local, grid, placements, shape=whole.shape, stride=whole.stride())

    def disguise(self, tensor: torch.Tensor, kind: str) -> torch.Tensor:
        ways = [lambda it: it, lambda it: it.transpose(0, -1).contiguous().transpose(0, -1)]
        ways += [Boxed, torch._neg_view] if kind == "float" else [torch.conj] if kind == "complex" else []
        return Packed(tensor) if kind == "packed" else self.own.choice(ways)(tensor)

    def values(self, shape: tuple[int, ...], dtype: torch.dtype) -> torch.Tensor:
        tensor = noise(shape, dtype, self.own.randrange(1 << 30))
        # Negating a NaN need not keep its other bits.
        return tensor.nan_to_num() if dtype in (torch.float32, torch.complex64) else tensor

    def optimizer(self) -> dict:
        how = self.own.choice(["fsdp", "hsdp", "tp"]) if dist.is_initialized() else "plain"
        module = parallel(how, self.own.randrange(999))
        kind = self.form.choice([torch.optim.AdamW, torch.optim.RMSprop])
        optimizer = kind(module.parameters(), lr=self.own.random())
        train(module, optimizer)
        return get_optimizer_state_dict(module, optimizer)


def legacy_sharded(whole: torch.Tensor) -> torch.Tensor:
    spec = ChunkShardingSpec(0, [f"rank:{rank}/cpu" for rank in range(WORLD)])
    tensor = sharded_tensor.zeros(spec, whole.shape)
    for shard in tensor.local_shards():
        shard.tensor.copy_(whole[shard.metadata.shard_offsets[0] :][: len(shard.tensor)])
    return tensor


def leaves(value, path=()):
    """The plain tensors and other values that a state is made of, with the types on the way to them."""
    path = (*path, type(value).__name__)
    if isinstance(value, DTensor):
        yield from leaves(value._local_tensor, path)
    elif isinstance(value, sharded_tensor.ShardedTensor):
        yield from leaves([shard.tensor for shard in value.local_shards()], path)
    elif isinstance(value, Boxed | Progress):
        yield from leaves(vars(value), path)
    elif isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from leaves(item, (*path, key))
    else:
        yield path, value


def compare(store, model: str, folder, seeds: range) -> None:
    for seed in seeds:
        saved, ours, theirs = (Maker(seed, side).state() for side in (0, 1, 1))
        dcp.save(saved, storage_writer=dcp.FileSystemWriter(folder / str(seed), sync_files=False))
        dcp.load(theirs, storage_reader=dcp.FileSystemReader(folder / str(seed)))

        writer = CheckpointWriter(store, model)
        if seed % 2:
            save = dcp.async_save(saved, storage_writer=writer)
            for _, leaf in leaves(saved):
                if isinstance(leaf, torch.Tensor):
                    leaf.untyped_storage().fill_(1)
            save.result()
        else:
            dcp.save(saved, storage_writer=writer)
        dcp.load(ours, storage_reader=CheckpointReader(store, model))

        for (path, got), (same_path, want) in zip(leaves(ours), leaves(theirs), strict=True):
            same = same_bits(got, want) if isinstance(want, torch.Tensor) else got == want
            assert path == same_path and same, f"seed {seed}, {path}: {got} instead of {want}"


def test_in_one_process(store, model, tmp_path):
    compare(store, model, tmp_path, range(60))


def test_between_meshes(ranks, model, tmp_path):
    ranks.run(compare, model, tmp_path, range(100, 116))
