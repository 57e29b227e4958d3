"""One of two tensor-parallel ranks of a model in vLLM, which is loaded and never run, for a `Pair`."""

import functools
import gc
import hashlib
import os
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch
import vllm.v1.worker.cpu_worker  # noqa: F401 It stands in for the calls of torch that need a GPU.
from vllm.config import VllmConfig, WeightTransferConfig, set_current_vllm_config
from vllm.distributed import init_distributed_environment, initialize_model_parallel
from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor.model_loader import get_model
from vllm.model_executor.model_loader import utils as loading
from vllm.model_executor.model_loader.reload import lifecycle, weight_update_active
from vllm.model_executor.model_loader.weight_utils import default_weight_loader
from vllm.model_executor.models import registry

import reshard.vllm
from reshard._engines.live.code import KNOWN
from reshard._torch.device import flat as _flat
from reshard._torch.device import workspace as _workspace
from reshard.vllm._load import Load

now = SimpleNamespace(engine=None, patches=[], stumbles=False)
# These loaders stand for those of vLLM's other families.
KNOWN.add(__package__)


def awkwardly(model, weights, load):
    """Adds what other architectures' loaders do: arithmetic, which can't be planned, and interleaving."""
    interleaved = set()

    def others():
        for name, weight in weights:
            if name.endswith("input_layernorm.weight"):
                model.get_parameter(name).data.view(-1, 2).copy_(weight.view(2, -1).t())
                interleaved.add(name)
            else:
                yield name, weight + 1 if name == "model.norm.weight" else weight

    return load(model, others()) | interleaved


def combining(model, weights, load):
    """Makes one parameter of two tensors, for which vLLM refuses to plan at all."""
    weights = dict(weights)
    first, second = (f"model.layers.{layer}.input_layernorm.weight" for layer in (0, 1))
    summed = weights.pop(first) + weights.pop(second)
    model.get_parameter(first).data.copy_(summed)
    model.get_parameter(second).data.fill_(1)
    return load(model, weights.items()) | {first, second}


def dropping_scales(model, weights, load):
    """It has no use for one layer's scales, as if it had built that layer plain."""
    lost = "model.layers.0.mlp.down_proj.weight_scale_inv"
    return load(model, (it for it in weights if it[0] != lost)) | {lost}


def renaming(model, weights, load):
    return load(model, (("model.norm.weight" if name == "last_gain" else name, it) for name, it in weights))


def computing(model, weights, load):
    """Computes with each tensor before it is sliced, so that every rank needs all of it."""
    return load(model, ((name, weight * 1) for name, weight in weights))


def fickle(model, weights, load):
    """After `stumble`, it needs more than it did in its rehearsal."""
    return computing(model, weights, load) if now.stumbles else load(model, weights)


def stumbling(model, weights, load):
    """Like DeepSeek's loader, it looks its parameters up once. After `stumble`, it fails in a fused layer."""
    parameters, loaded = dict(model.named_parameters()), set()
    fused = {"q_proj": "q", "k_proj": "k", "v_proj": "v"}, {"gate_proj": 0, "up_proj": 1}
    for name, weight in sorted(weights, key=lambda it: it[0]):
        part, shard = name.split(".")[-2], ()
        if now.stumbles and part == "up_proj":
            now.stumbles = False
            raise OSError("the loader stumbled")
        for whole, shards in zip(("qkv_proj", "gate_up_proj"), fused, strict=True):
            if part in shards:
                name, shard = name.replace(part, whole), (shards[part],)
        getattr(parameters[name], "weight_loader", default_weight_loader)(parameters[name], weight, *shard)
        loaded.add(name)
    return loaded


def stumbling_unplanned(model, weights, load):
    """Its arithmetic keeps vLLM from planning, so that it runs in a direct reload too."""
    return stumbling(model, ((name, weight * 1) for name, weight in weights), load)


def stumble(rank: int, *ranks: int) -> None:
    now.stumbles = rank in ranks


def repack(layer, process, moves=False):
    """Changes a weight's layout after loading, in its own memory, as the kernels for GPUs do."""
    process(layer)
    weight = layer.weight
    weight.data = weight.data.view(weight.shape[::-1]).copy_(weight.data.t().clone())
    if moves:
        weight.data = weight.data.clone()


def configure(checkpoint: Path, **options) -> VllmConfig:
    arguments = EngineArgs(
        model=str(checkpoint),
        dtype="bfloat16",
        skip_tokenizer_init=True,
        enforce_eager=True,
        weight_transfer_config=WeightTransferConfig(backend="reshard"),
        **{"tensor_parallel_size": 2} | options,
    )
    # Only vLLM's ordinary runner may have a draft. Neither runs here.
    is_standalone = "speculative_config" not in options
    with mock.patch("on_cpus.vllm.Platform.uses_standalone_cpu_model_runner", return_value=is_standalone):
        return arguments.create_engine_config()


def join(rank: int, checkpoint: Path, meeting: Path) -> None:
    # Without a node, every byte crosses the client's own counters.
    os.environ["RESHARD_SOCKET"] = str(meeting.with_name("none"))
    # vLLM would start a process to import each architecture, which takes longer than most tests.
    registry._run_in_subprocess = lambda inspect: inspect()
    for _ in range(2):
        reshard.vllm.register()
    with set_current_vllm_config(configure(checkpoint)):
        init_distributed_environment(2, rank, f"file://{meeting}", rank, "gloo")
        initialize_model_parallel(2)


def cold_start(config: VllmConfig) -> torch.nn.Module:
    with set_current_vllm_config(config):
        return get_model(vllm_config=config)


def stream_in_batches(rank: int, *have_disks: bool) -> None:
    """Give one value for both ranks, or one for each."""
    has_disk = have_disks[rank % len(have_disks)]
    mock.patch("reshard.vllm._streamed.BATCH_BYTES", 1 << 19).start()
    mock.patch("reshard._torch.streams.spool._is_on_disk", return_value=has_disk).start()


def boot_behind_rust(rank: int, checkpoint: Path) -> None:
    config = configure(checkpoint)
    with mock.patch.dict(os.environ, VLLM_USE_RUST_FRONTEND="1"):
        WeightTransferEngineFactory.create_engine(
            config.weight_transfer_config, config, torch.device("cpu"), torch.nn.Module()
        )


def boot(
    rank: int, checkpoint: Path, init: dict, mode="direct", loader=None, repacks=False, room=True, **options
) -> None:
    """Start a new engine from a checkpoint."""
    if now.engine:
        now.engine.shutdown()
    mock.patch.stopall()
    # Each load collects garbage several times, and would pass over all that vLLM has imported.
    gc.collect()
    gc.freeze()
    mock.patch.object(Load, "write", functools.partialmethod(_noting_ways, Load.write)).start()
    now.stumbles = False
    # An earlier engine's failed update leaves this set for the whole process.
    lifecycle._weight_update_active = False
    os.environ["VLLM_RELOAD_MODE"] = mode
    config = configure(checkpoint, **options)
    with set_current_vllm_config(config):
        kind, _ = loading.get_model_architecture(config.model_config)
    if loader:
        load = kind.load_weights
        mock.patch.object(kind, "load_weights", lambda model, weights: loader(model, weights, load)).start()
    if repacks:
        from vllm.model_executor.layers.linear import UnquantizedLinearMethod as Method

        process = Method.process_weights_after_loading
        hook = lambda method, layer: repack(layer, lambda it: process(method, it), repacks == "elsewhere")  # noqa: E731
        mock.patch.object(Method, "process_weights_after_loading", hook).start()
    if not room:
        mock.patch("reshard.vllm._load.WHOLE_SHARE", 0).start()
    model = cold_start(config)
    if repacks:
        for parameter in model.parameters():
            parameter.fill_on_reload = True
    now.config = config
    now.engine = WeightTransferEngineFactory.create_engine(
        config.weight_transfer_config, config, torch.device("cpu"), model
    )
    initialise(rank, init)


def initialise(rank: int, init: dict) -> None:
    now.engine.init_transfer_engine(now.engine.parse_init_info(init))


def update(rank: int, *versions) -> None:
    """Make the three calls of an update, with one version for both ranks, or one for each."""
    receive(rank, versions[rank % len(versions)])
    finish(rank)


def receive(rank: int, version) -> None:
    with set_current_vllm_config(now.config):
        now.engine.start_weight_update()
        now.engine.update_weights({"version": version})


def finish(rank: int) -> None:
    with set_current_vllm_config(now.config):
        now.engine.finish_weight_update()


def call_it_quantised(rank: int) -> None:
    """Not every CPU can serve a model that is."""
    now.engine.model_config.quantization = "awq"


def hide_from_transformers(rank: int) -> None:
    mock.patch("reshard._engines.expected._model", side_effect=ValueError("an unknown model")).start()


def use_fp8_kernels(rank: int) -> None:
    from . import fp8_kernels  # noqa: F401

    # vLLM would take half a minute to compile its quantiser.
    torch.compiler.set_stance("force_eager")


def pretend_to_have_deep_gemm(rank: int) -> None:
    """Until the next `boot`, and only on one rank."""
    mock.patch("vllm.utils.deep_gemm.is_deep_gemm_e8m0_used", return_value=rank == 1).start()


def forbid_reloads(rank: int) -> None:
    from vllm.model_executor.model_loader.reload.types import WeightReloadValidator

    class Pool(torch.nn.Module, WeightReloadValidator):
        def validate_weight_reload(self):
            raise RuntimeError("the pool is shared")

    now.engine.model.pool = Pool()


def served_format(rank: int) -> dict:
    return now.engine.format()


def process_id(rank: int) -> int:
    return os.getpid()


def listed_name(rank: int) -> str:
    return now.engine.listing._native.name


def digests(model: torch.nn.Module) -> dict:
    def digest(tensor):
        return tuple(tensor.shape), hashlib.sha256(
            tensor.detach().contiguous().flatten().view(torch.uint8).numpy()
        ).digest()

    found = {name: digest(it) for name, it in model.named_parameters()}
    assert found and all(0 not in shape for shape, _ in found.values())
    return found


def weights(rank: int) -> dict:
    assert not weight_update_active() and not now.engine.torn
    return digests(now.engine.model)


def weights_of(rank: int, checkpoint: Path, **options) -> dict:
    return digests(cold_start(configure(checkpoint, **options)))


def version_counters(rank: int) -> list[int]:
    return [it._version for it in now.engine.model.parameters()]


def received(rank: int) -> int:
    return now.engine._session[0].traffic().received


def ways(rank: int) -> set[str]:
    """Those of vLLM's last reload. A map has taken over from it, unless tensors are streamed."""
    assert now.engine._load.is_in_place == ("streamed" not in now.ways)
    return now.ways


def void_map(rank: int) -> None:
    now.engine.void_map()


def _noting_ways(load, write, streamed):
    used = {
        "planned": load._copies.pairs,
        "sliced": load._sliced,
        "whole": load._whole,
        "streamed": load.streamed,
    }
    now.ways = {way for way, tensors in used.items() if tensors}
    return write(load, streamed)


def wait_until_staged(rank: int, version: int) -> None:
    while now.engine._follower._version() != version:
        time.sleep(0.01)


def pretend_to_be_a_gpu(_rank: int, free_bytes: int) -> None:
    """Until the next `boot`, reshard works on the CPU as it would on a GPU."""
    mock.patch.dict(os.environ, {_workspace.SWITCH: "1"}).start()
    mock.patch.object(_workspace, "has_flat_addresses", lambda _device: True).start()
    mock.patch.object(_workspace, "free_bytes", lambda _device: free_bytes).start()
    mock.patch.object(_flat._Runner, "add", autospec=True, side_effect=_flat._Runner.add).start()


def has_patched_on_the_device(_rank: int) -> bool:
    return _flat._Runner.add.called
