"""Random modules compute the same after a fetch as after `load_state_dict`.

`RESHARD_SEEDS=N` runs N seeds of each test.
"""

import os
import random
from typing import NamedTuple

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import Replicate
from torch.nn.parallel import DistributedDataParallel

from reshard.torch import Publisher, Subscriber

from . import traits
from .ranks import mesh, same_bits

SEEDS_ALONE = int(os.environ.get("RESHARD_SEEDS", 80))
SEEDS_ON_MESHES = int(os.environ.get("RESHARD_SEEDS", 12))
VERSIONS = 3
WRAPPERS = {
    "none": lambda module: module,
    "checkpointing": checkpoint_wrapper,
    "compile": lambda module: torch.compile(module, backend="eager"),
}
PARALLELISMS = ["none", "ddp", "fsdp1", "fsdp2", "hsdp", "tp"]


class Side(NamedTuple):
    """How the trainer or the worker wraps the layers that both have."""

    inner: list[str]
    outer: str
    parallelism: str


def draw_side(rng: random.Random, layers: list[str], parallelisms: list[str]) -> Side:
    *inner, outer = rng.choices(list(WRAPPERS), [3, 1, 1], k=len(layers) + 1)
    return Side(inner, outer, rng.choice(parallelisms))


def build(layers: list[str], dtype: torch.dtype, seed: int, side: Side | None = None) -> nn.Module:
    torch.manual_seed(seed)
    module = nn.Sequential(traits.linear(), *(traits.LAYERS[name]() for name in layers)).eval()
    for layer in module.modules():
        # These keep their dtypes, as rotary tables and scales do.
        if not isinstance(layer, traits.Scaled):
            layer._apply(lambda it: it.to(dtype) if it.is_floating_point() else it, recurse=False)
    if side is None:
        return module
    if side.parallelism == "tp":
        parallelize_module(module[0], mesh((2, 4))["b"], ColwiseParallel(output_layouts=Replicate()))
    for index, wrapper in enumerate(side.inner, 1):
        module[index] = WRAPPERS[wrapper](module[index])
    return WRAPPERS[side.outer](parallelise(module, side.parallelism))


def parallelise(module: nn.Module, how: str) -> nn.Module:
    match how:
        case "ddp":
            return DistributedDataParallel(module, broadcast_buffers=False, init_sync=False)
        case "fsdp1":
            return FullyShardedDataParallel(module, device_id=torch.device("cpu"), use_orig_params=True)
        case "fsdp2" | "hsdp":
            return fully_shard(module, mesh=mesh((8,) if how == "fsdp2" else (2, 4)))
    return module


def take_weights(trainer: nn.Module, values: dict, side: Side) -> dict[str, torch.Tensor]:
    """Stands in for a training step, by torch's own means. Returns whole tensors under their plain keys."""

    def plain(key: str) -> str:
        key = key.replace("_orig_mod.", "")
        return key.removeprefix("module.") if side.parallelism == "ddp" else key

    def cut_like(old: torch.Tensor, new: torch.Tensor) -> torch.Tensor:
        return distribute_tensor(new, old.device_mesh, old.placements) if isinstance(old, DTensor) else new

    trainer.load_state_dict(
        {key: cut_like(it, values[plain(key)]) for key, it in trainer.state_dict().items()}
    )
    return {
        plain(key): it.full_tensor() if isinstance(it, DTensor) else it.clone()
        for key, it in trainer.state_dict().items()
    }


def compare(store, model: str, seed: int, kinds: dict, parallelisms: list[str]) -> None:
    rng = random.Random(seed)
    # One trait that needs the load path would hide the in-place path for all the others.
    layers = rng.choices(list(rng.choice([kinds, kinds, traits.PLAIN])), k=rng.randint(1, 4))
    dtype = rng.choice([torch.float32, torch.float64, torch.bfloat16])
    training, serving = (draw_side(rng, layers, parallelisms) for _ in range(2))
    trainer, worker = build(layers, dtype, 1, training), build(layers, dtype, 2, serving)
    control, x = build(layers, dtype, 2), torch.randn(3, traits.WIDTH, dtype=dtype)
    source, target = (rng.choice([it, it.state_dict, lambda it=it: it]) for it in (trainer, worker))
    group = dist.group.WORLD if dist.is_initialized() else None
    with (
        Publisher(store, f"{model}-{seed}", source) as publisher,
        Subscriber(store, f"{model}-{seed}", target, group=group) as subscriber,
        torch.compiler.set_stance("force_eager"),
        torch.no_grad(),
    ):
        for step in range(VERSIONS):
            values = build(layers, dtype, 10 + step).state_dict()
            control.load_state_dict(take_weights(trainer, values, training))
            publisher.publish(step=step)
            if rng.random() < 0.5:
                subscriber.fetch(after=step)
            else:
                with subscriber.stage(after=step) as staged:
                    staged.apply()
            case = f"seed {seed}, step {step}: {layers}, {dtype}, {training}, {serving}"
            # A tensor-parallel product is summed in another order.
            if serving.parallelism == "tp":
                torch.testing.assert_close(worker(x), control(x), msg=case)
            else:
                assert same_bits(worker(x), control(x)), case


def compare_seeds(store, model: str, seeds: range, kinds: dict, parallelisms: list[str]) -> None:
    for seed in seeds:
        try:
            compare(store, model, seed, kinds, parallelisms)
        except Exception as error:
            error.add_note(f"with seed {seed}")
            raise


def compare_on_meshes(store, model: str, seed: int) -> None:
    compare_seeds(store, model, range(seed, seed + 1), traits.PLAIN | traits.HOOKED, PARALLELISMS)


@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_in_one_process(store, model):
    compare_seeds(store, model, range(SEEDS_ALONE), traits.LAYERS, ["none"])


@pytest.mark.parametrize("seed", range(SEEDS_ON_MESHES))
def test_on_meshes(ranks, model, seed):
    ranks.run(compare_on_meshes, model, seed)
