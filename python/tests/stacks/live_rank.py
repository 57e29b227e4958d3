"""What the tests of live weights ask of a `rank`."""

import functools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch
from vllm.config import set_current_vllm_config
from vllm.distributed import destroy_model_parallel, initialize_model_parallel, parallel_state
from vllm.lora.worker_manager import LRUCacheWorkerLoRAManager
from vllm.v1.worker.gpu.spec_decode.eagle.utils import load_eagle_model

import reshard
from reshard._engines import live
from reshard._engines.fingerprint import fingerprint_of
from reshard._engines.live.reachable import reachable
from reshard.serving import Update
from reshard.vllm import _load, _worker

from . import rank as base
from .rank import now


def lay_out(rank: int, checkpoint: Path, stages: int) -> None:
    """The two ranks become the stages of a pipeline, or share each layer again."""
    destroy_model_parallel()
    sizes = {"tensor_parallel_size": 2 // stages, "pipeline_parallel_size": stages}
    with set_current_vllm_config(base.configure(checkpoint, **sizes)):
        initialize_model_parallel(*sizes.values())


def keep_buffers(rank: int) -> None:
    """As on a GPU, until the next `boot`."""
    mock.patch.object(
        _load, "learn", lambda *it, **more: live.learn(*it, **more | {"in_place": False})
    ).start()


def learn_ahead(rank: int, model: str, version: int) -> None:
    """As the HTTP server has it do for a follower."""
    with reshard.connect() as store:
        now.engine.learn_ahead(
            Update(model, version, fingerprint_of(store.info(model, version)), None, None, 120)
        )


def add_slots(rank: int, model: torch.nn.Module | None = None) -> None:
    """Wrap the layers as `--enable-lora` does, and put something in their slots."""
    model = model or now.engine.model
    with set_current_vllm_config(now.config):
        manager = LRUCacheWorkerLoRAManager(now.config, torch.device("cpu"), model.embedding_modules)
        manager.create_lora_manager(model, now.config)
    slots = [it.tensor for it in reachable(model) if "lora_a_stacked" in it.path]
    assert slots
    for it in slots:
        it.fill_(3)


def state(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    plain = (
        (it.path, it.tensor.detach().clone(memory_format=torch.contiguous_format)) for it in reachable(model)
    )
    return {path: it.view(-1).view(torch.uint8) for path, it in plain if "punica_wrapper" not in path}


def unlike_a_cold_start(rank: int, checkpoint: Path, **options) -> list[str]:
    assert not now.engine.torn
    cold = base.cold_start(base.configure(checkpoint, **options))
    if options.get("enable_lora"):
        add_slots(rank, cold)
    ours, theirs = state(now.engine.model), state(cold)
    assert len(theirs) >= len(list(cold.parameters()))
    return [path for path, it in theirs.items() if path not in ours or not torch.equal(it, ours[path])]


def way(rank: int) -> tuple[str, set[str]]:
    """How the next update writes, and the ends of the names of the tensors that have buffers for that."""
    if (made := now.engine._load and now.engine._load.map) is None:
        return "reload", set()
    if not made.is_in_place:
        return "copies", set()
    return "in place", {".".join(it.split(".")[-2:]) for it in made.buffered}


def _unplanned(weights):
    """vLLM runs no loader for what it has planned."""
    return ((name, it * 1 if name == "model.norm.weight" else it) for name, it in weights)


def on_a_thread(model, weights, load):
    """Derives a tensor where no recorder sees it."""
    loaded = load(model, _unplanned(weights))
    with ThreadPoolExecutor(1) as thread:
        model.twice = thread.submit(torch.mul, model.model.norm.weight.data, 2).result()
    return loaded


def deciding(model, weights, load):
    """Keeps a number of one tensor in Python, as vLLM does with the scales of a KV cache."""
    loaded = load(model, _unplanned(weights))
    if not (norm := model.model.norm.weight).is_meta:
        model.first = torch.tensor(norm.data[0].item(), dtype=torch.float32)
    return loaded


def dropping(model, weights, load):
    vars(model).pop("twice", None)
    return load(model, _unplanned(weights))


def cache(rank: int) -> bool:
    """As a forward pass might. Return whether the cache is right."""
    norm = now.engine.model.model.norm.weight
    return torch.equal(vars(now.engine.model).setdefault("twice", norm * 2), norm * 2)


def lend_a_full_devices_cache(rank: int) -> None:
    """As the core has a worker do. vLLM's own loan runs, on a stand-in for the cache."""
    now.cache = mock.Mock(torch_memory_limit=None)
    mock.patch("vllm.v1.worker.extensible_kv_cache.current_platform", free_device_memory=lambda: 0).start()
    for name in ("memory_reserved", "memory_allocated", "empty_cache"):
        mock.patch.object(torch.accelerator, name, return_value=0).start()
    runner = SimpleNamespace(extensible_kv_cache=now.cache)
    _worker._lend(SimpleNamespace(weight_transfer_engine=now.engine, model_runner=runner), True)


def loans(rank: int) -> int:
    assert now.cache.release_physical.call_count == now.cache.recommit.call_count
    return now.cache.recommit.call_count


def set_a_flag(rank: int, *ranks: int) -> None:
    if rank in ranks:
        now.engine.model.has_served = True


def scribble_on_all(rank: int) -> None:
    for it in now.engine.model.parameters():
        it.data.fill_(3)


def replace_a_weight(rank: int, *ranks: int) -> None:
    if rank in ranks:
        weight = now.engine.model.model.norm.weight
        weight.data = weight.data.clone()


def scribble(rank: int, *ranks: int) -> None:
    if rank in ranks:
        now.engine.model.model.embed_tokens.weight.data[3:200] += 1


def load_past_reshard(rank: int) -> None:
    """As the worker extensions of RL frameworks do."""
    now.engine.model.load_weights([("model.norm.weight", torch.zeros(256))])


def sleep_and_wake(rank: int, level: int) -> None:
    """A deep sleep loses the weights."""

    def sleep(level):
        for model in (now.engine.model, *(it.model for it in now.engine.drafts)) if level > 1 else ():
            for it in model.parameters():
                it.data.zero_()

    worker = SimpleNamespace(weight_transfer_engine=now.engine)
    _worker._sleep(worker, functools.partial(sleep, level=level))
    _worker._wake_up(worker, functools.partial(lambda tags: None, tags=None))


def reset_weights(rank: int) -> None:
    worker = SimpleNamespace(weight_transfer_engine=now.engine)
    _worker._resetting(worker, functools.partial(scribble_on_all, rank))


def progress(rank: int, version: int) -> dict:
    return now.engine.progress(version)


def served(rank: int) -> tuple[bool, int | None]:
    """Whether it is ready, and its version."""
    return not now.engine.torn, now.engine.served()[1]


def _draft_of(model: torch.nn.Module, config) -> torch.nn.Module | None:
    if not parallel_state.get_pp_group().is_last_rank:
        return None
    with set_current_vllm_config(config), parallel_state.single_pp_stage():
        return load_eagle_model(model, config)


def add_draft(rank: int) -> None:
    """As a worker with a `speculative_config` does."""
    now.draft = _draft_of(now.engine.model, now.config)
    runner = SimpleNamespace(vllm_config=now.config, device=torch.device("cpu"))
    runner.draft_context = parallel_state.single_pp_stage
    runner.get_model, runner.get_draft_model = lambda: now.engine.model, lambda: now.draft
    _worker._find_drafts(
        SimpleNamespace(weight_transfer_engine=now.engine, model_runner=runner), lambda: None
    )


def unloaded_scales(rank: int) -> list[str]:
    """A layer that is built in FP8, where the checkpoint has it plain, keeps negative ones."""
    return [name for name, it in now.draft.named_parameters() if "weight_scale" in name and it.min() < 0]


def unlike_a_cold_start_with_a_draft(rank: int, checkpoint: Path, **options) -> list[str]:
    cold = base.cold_start(config := base.configure(checkpoint, **options))
    ours = state(torch.nn.ModuleDict({"target": now.engine.model, "draft": now.draft}))
    theirs = state(torch.nn.ModuleDict({"target": cold, "draft": _draft_of(cold, config)}))
    assert sum(it.startswith("draft.") for it in theirs) > 10 or now.draft is None
    assert not now.engine.torn
    return [path for path, it in theirs.items() if path not in ours or not torch.equal(it, ours[path])]
