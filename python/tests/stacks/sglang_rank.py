"""One of SGLang's ranks with its real model and loaders, and a stand-in for its scheduler."""

import functools
import os
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch

import reshard
from reshard._engines import live, starting
from reshard._engines.errand import Errand
from reshard._engines.fingerprint import fingerprint_of
from reshard._engines.live.code import KNOWN
from reshard._engines.live.reachable import reachable
from reshard.serving import Update

from . import loaders

now = SimpleNamespace(rank=None, model=None, learning=None, addresses=None, draft=None, draft_worker=None)
# Its stand-ins run in a load, for SGLang's own code.
KNOWN.add(__package__)


@functools.cache
def _engine() -> loaders.Sglang:
    made = loaders.Sglang()
    hook()
    return made


def hook() -> None:
    """Those that a server's plugin gives its loaders."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    from reshard.sglang import _constants, _transposed

    HookRegistry.register(_transposed.PROCESSING, _transposed.keep, HookType.AROUND)
    HookRegistry.register(_constants.DUMMY_START, _constants.save, HookType.BEFORE)
    HookRegistry.apply_hooks()


def _cold_start(folder: Path, is_draft: bool = False) -> SimpleNamespace:
    (runner := _engine().runner(folder, is_draft)).weight_updater.end_weight_update(run_post_load=False)
    return runner


def _draft_worker(target, folder: Path, hot_tokens=None, shares_embedding=True) -> SimpleNamespace:
    """SGLang's own code shares the target's embedding and head. A pipeline's last stage lacks the first."""
    from sglang.srt.speculative.eagle_worker_v2 import EagleDraftWorker

    runner = _cold_start(folder, is_draft=True)
    embedding, head = target.model.get_embed_and_head()
    if not shares_embedding:
        (own := runner.model.model.embed_tokens.weight).data.copy_(embedding)
        embedding = own
    worker = SimpleNamespace(draft_runner=runner, hot_token_id=hot_tokens)
    worker.target_worker = SimpleNamespace(model_runner=target)
    worker.speculative_algorithm = SimpleNamespace(is_eagle3=lambda: False)
    worker._resolve_shared_embed_and_head = lambda: (embedding, head)
    with mock.patch("torch.cuda.synchronize"):
        EagleDraftWorker.init_lm_head(worker)
    return SimpleNamespace(draft_worker=worker, weight_update_runners=lambda: [("draft", runner)])


def _with_draft(model: torch.nn.Module, worker: SimpleNamespace | None) -> torch.nn.Module:
    return (
        torch.nn.ModuleDict({"target": model, "draft": worker.draft_worker.draft_runner.model})
        if worker
        else model
    )


def boot(folder: Path, on_gpu: bool = False, draft: dict | None = None, from_the_store: bool = False) -> None:
    os.environ.pop(starting.STARTS_EMPTY, None)
    os.environ.update({starting.STARTS_EMPTY: "1"} if from_the_store else {})
    runner = _cold_start(folder)
    now.draft, now.draft_worker = draft, draft and _draft_worker(runner, **draft)
    attach(runner, on_gpu)


def attach(runner, on_gpu: bool = False) -> None:
    from reshard.sglang._rank import Rank

    if now.rank is not None:
        now.learning.stop()
        now.rank._session[1].close()
    learn = live.learn
    now.learning = mock.patch.object(
        live, "learn", lambda *it, **more: learn(*it, **more | {"in_place": not on_gpu})
    )
    now.learning.start()
    scheduler = mock.MagicMock(tp_worker=SimpleNamespace(model_runner=runner), draft_worker=now.draft_worker)
    scheduler.weight_updater._session = None
    scheduler.enable_hicache_storage = scheduler.enable_lmcache = False
    now.rank, now.model = Rank(scheduler), runner.model
    now.addresses = [it.data_ptr() for it in now.model.parameters()]


def lose_the_weights() -> None:
    """As if it had started with `--load-format dummy`."""
    from sglang.srt.model_loader import weight_utils

    now.rank._served.is_void = now.rank._served.is_random = True
    with torch.no_grad():
        weight_utils.initialize_dummy_weights(now.model)
    for it in now.model.parameters():
        it.data.view(torch.uint8).fill_(1) if it.ndim > 1 else None


def release(is_accepted: bool, has_backup: bool) -> None:
    """What the scheduler does for `/release_memory_occupation`."""
    from sglang.srt.managers.io_struct import ReleaseMemoryOccupationReqInput

    from reshard.sglang import _scheduler

    def pause(_tag: str) -> None:
        for it in () if has_backup else now.model.parameters():
            it.data.zero_()

    scheduler = mock.MagicMock(reshard=SimpleNamespace(rank=now.rank))
    (saver := scheduler.weight_updater.memory_saver_adapter).pause = pause
    with mock.patch.object(_scheduler, "get_exec") as settings:
        settings().features.enable_weights_cpu_backup = has_backup
        _scheduler._watch_releases(scheduler)
        _scheduler.notice(scheduler, ReleaseMemoryOccupationReqInput(tags=["weights"]))
        if is_accepted:
            saver.pause("weights")


def boot_with_marlin(folder: Path) -> None:
    """As on a GPU without FP8. The kernel that repacks only reshapes here."""
    _engine()
    from sglang.srt.layers.quantization import fp8, marlin_utils_fp8

    def init(method, config, theirs=fp8.Fp8LinearMethod.__init__) -> None:
        theirs(method, config)
        method.use_marlin = True

    kernels = {
        "marlin_make_workspace": lambda _: torch.zeros(8, dtype=torch.int32),
        "gptq_marlin_repack": lambda b_q_weight, size_k, **_: b_q_weight.reshape(size_k // 16, -1).clone(),
    }
    with (
        mock.patch.object(fp8.Fp8LinearMethod, "__init__", init),
        mock.patch.multiple(marlin_utils_fp8, create=True, **kernels),
    ):
        boot(folder, on_gpu=True)


def changed_by_a_plan_on_cuda(folder: Path, model: str) -> list[str]:
    from sglang.srt.models.deepseek_common import deepseek_weight_loader

    with mock.patch.object(deepseek_weight_loader, "_is_cuda", True):
        boot(folder, on_gpu=True)
        before = _state(now.model)
        stage(model, 1)
    assert has_packed_scales() and any("w_kc" in it for it in before)
    return [path for path, it in _state(now.model).items() if not torch.equal(it, before[path])]


def capture_a_graph() -> None:
    """The forward pass makes a wide copy of a norm on demand, and a graph goes on reading that."""
    from reshard.sglang import _warm_up

    def forward(hidden):
        return hidden * now.__dict__.setdefault("in_graphs", now.model.model.norm.weight.float() * 2)

    now.__dict__.pop("in_graphs", None)
    with mock.patch.object(type(now.model), "forward", staticmethod(forward)):
        _warm_up.watched(lambda it: it.model.forward(torch.ones(1)), now.rank._served.runner)


def version_counters() -> list[int]:
    return [it._version for it in now.model.parameters()]


def derive_a_limit(grows: bool = False) -> None:
    """Have each load make a tensor anew, as for TRT-LLM's experts, and capture the first in a graph."""
    model, load_weights = now.model, type(now.model).load_weights

    def deriving(weights):
        load_weights(model, weights)
        model.limits = (model.model.norm.weight.data.repeat(1 + grows) * 2,)

    with now.rank._caches.dropped():
        model.load_weights, model.limits = deriving, (model.model.norm.weight.data * 2,)
    now.rank._served.runner.decode_cuda_graph_captured, now.in_graphs = True, model.limits[0].data


def limit_in_graphs() -> list[float]:
    return now.in_graphs.tolist()


def stage(model: str, version: int) -> list:
    """As the HTTP server would. It returns the update."""
    with reshard.connect() as store:
        fields = list(Update(model, version, fingerprint_of(store.info(model, version)), None, None, 120))

    def steps():
        if (yield from now.rank.stage(fields, "no bell")) is None:
            spare = yield from now.rank.plan(fields, [now.rank.listing.id])
            if (yield from now.rank.prepare(fields, spare)):
                now.rank.learn_ahead()
            yield from now.rank.fetch(fields)

    Errand(steps()).finish()
    return fields


def check_ready(fields: list) -> None:
    """As the step before the load does, whose failure leaves the replica its version."""
    now.rank._ready(Update(*fields))


def load(fields: list) -> None:
    try:
        now.rank.load(fields)
    except Exception:
        forget()
        raise
    finally:
        now.rank.resume()


def forget(scribbles: bool = False) -> None:
    """As one of SGLang's own updates does."""
    now.rank.forget_weights()
    for it in now.model.parameters() if scribbles else ():
        it.data.zero_()


def version() -> int | None:
    return now.rank.reported and now.rank.reported[1]


def way() -> str:
    if (load := now.rank._load) is None or load.map is None:
        return "reload"
    return "in place" if load.is_in_place else "copies"


def has_its_first_addresses() -> bool:
    return now.addresses == [it.data_ptr() for it in now.model.parameters()]


def has_packed_scales() -> bool:
    return any(it.dtype == torch.int32 for it in now.model.parameters())


def replace_a_weight() -> None:
    weight = now.model.model.norm.weight
    weight.data = weight.data.clone()


def decide_by_a_value() -> None:
    """Have the loader keep a number of one tensor in Python, as it does with the scales of a KV cache."""
    model, load_weights = now.model, now.model.load_weights

    def deciding(weights):
        load_weights(weights)
        model.first = torch.tensor(model.model.norm.weight.data[0].item())

    model.load_weights = deciding


def decided() -> float:
    return now.model.first.item()


def scribble() -> None:
    now.model.model.embed_tokens.weight.data[3:200] += 1


def _state(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    plain = {
        it.path: it.tensor.detach().clone(memory_format=torch.contiguous_format) for it in reachable(model)
    }
    return {path: it.view(-1).view(torch.uint8) for path, it in plain.items()}


def unloaded_scales() -> list[str]:
    """A layer that is built in FP8, where the checkpoint has it plain, keeps negative ones."""
    parameters = _with_draft(now.model, now.draft_worker).named_parameters()
    return [name for name, it in parameters if "weight_scale" in name and it.min() < 0]


def unlike_a_cold_start(folder: Path) -> list[str]:
    runner = _cold_start(folder)
    cold = _with_draft(runner.model, now.draft and _draft_worker(runner, **now.draft | {"folder": folder}))
    ours, theirs = _state(_with_draft(now.model, now.draft_worker)), _state(cold)
    assert len(theirs) >= len(list(cold.parameters()))
    return [path for path, it in theirs.items() if path not in ours or not torch.equal(it, ours[path])]


@functools.cache
def pretend_to_be_blackwell():
    """SGLang's own code in torch packs the scales. Only two sizes come from DeepGEMM."""
    _engine()
    from sglang.srt.layers.quantization import fp8, fp8_utils
    from sglang.srt.layers.quantization.compressed_tensors.schemes import compressed_tensors_w8a8_fp8
    from sglang.srt.model_loader import utils

    sizes = SimpleNamespace(align=lambda length, unit: -(-length // unit) * unit)
    sizes.get_tma_aligned_size = lambda length, size: sizes.align(length, 16 // size)
    sizes.utils = sizes.layout = sizes
    sys.modules.update(dict.fromkeys(["deep_gemm", "deep_gemm.utils", "deep_gemm.utils.layout"], sizes))
    transform, kernel = fp8_utils.transform_scale_ue8m0, fp8.deepgemm_w8a8_block_fp8_linear_with_fallback
    fp8_utils.transform_scale_ue8m0 = lambda *it, **named: transform(*it, **named, use_torch_impl=True)
    utils.should_deepgemm_weight_requant_ue8m0 = lambda **_: True
    for method in (fp8, compressed_tensors_w8a8_fp8):
        mock.patch.object(method, "dispatch_w8a8_block_fp8_linear", return_value=kernel).start()
    mock.patch.object(compressed_tensors_w8a8_fp8, "_is_cpu", False).start()
