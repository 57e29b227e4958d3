"""What the adapter needs of vLLM's reloading beyond its public calls. All that differs by release is here."""

from __future__ import annotations

import contextlib
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace
from fnmatch import fnmatchcase
from typing import Any

import torch
from vllm.config import ModelConfig
from vllm.distributed.weight_transfer.base import ParamMeta
from vllm.model_executor.model_loader.reload import (
    direct,
    finish_reload,
    layerwise,
    lifecycle,
    meta,
    plan_loads,
)

import reshard
from reshard._engines import progress
from reshard._engines.buffers import WEIGHT


def is_direct(model: torch.nn.Module) -> bool:
    """Whether vLLM reloads this model in place, rather than by making each layer anew."""
    return hasattr(model, "_ckpt_param_names")


def check_allowed(model: torch.nn.Module) -> None:
    """Ask each `WeightReloadValidator`, as vLLM's own reload does. vLLM 0.34 has no such class."""
    for path, module in model.named_modules():
        if hasattr(type(module), "validate_weight_reload"):
            try:
                module.validate_weight_reload()
            except Exception as error:
                raise reshard.InvalidArgument(
                    f"vLLM can't reload {path!r}, so start the engine from each version's export: {error}"
                ) from error


def loadable(model: torch.nn.Module) -> dict[tuple[str, ...], torch.Tensor]:
    """The model's tensors by their module and their own name, as a load plan gives them."""
    return {name.rpartition(".")[::2]: it for name, it in direct.loadable_tensors(model)}


def fit_heads_bias(model: Any, config: ModelConfig, names: Iterable[str], known: Iterable[str]) -> None:
    """vLLM's back end for transformers has no bias for its head until a load brings one, and never misses it.

    So this raises for a version that lacks one which the checkpoint or a loaded version had. A bias is on
    trial until `settle_heads_bias`, and any version without one takes it away again.
    """
    head: Any = getattr(model, "lm_head", None)
    state = getattr(head, "_reshard_bias", None)
    may_get_bias = hasattr(head, "_register_bias") and config.using_transformers_backend()
    has_bias = getattr(head, "bias", None) is not None
    if any(name.endswith("lm_head.bias") for name in names):
        if may_get_bias and not has_bias:
            head._reshard_bias = "on trial"
            # A layerwise reload would drop the one that the loader makes. Zeros change no answer meanwhile.
            if not is_direct(model):
                with next(head.parameters()).device:
                    head._register_bias()
                head.bias.zero_()
    elif state == "loaded" or ("lm_head.bias" in known and (has_bias or may_get_bias)):
        raise reshard.InvalidArgument("the version has no tensor for the parameter 'lm_head.bias'")
    elif state == "on trial":
        head.bias = head._reshard_bias = None
        vars(head).pop("_register_bias", None)


def settle_heads_bias(model: Any) -> None:
    """For after a load that has succeeded."""
    head: Any = getattr(model, "lm_head", None)
    if getattr(head, "_reshard_bias", None) and head.bias is not None:
        head._reshard_bias = "loaded"


def keep_biases(model: torch.nn.Module) -> None:
    """Have loaders write to a head's bias. vLLM's back end for transformers makes a new one for each load.

    A reload would take that for a derived tensor, and a captured graph would go on using the old one.
    """
    for module in model.modules():
        if hasattr(module, "_register_bias") and getattr(module, "bias", None) is not None:
            vars(module)["_register_bias"] = lambda: None


def plan_with_casts(model: torch.nn.Module, metas: list[ParamMeta]) -> Any:
    """vLLM's load plan. vLLM 0.34 plans no cast, so it is asked again with the dtypes that it wants."""
    plan = _plan(model, metas)
    wanted = {
        name: getattr(torch, advice[1])
        for name, entry in plan.entries.items()
        if (advice := re.search(r"send it as torch\.(\w+) to make it direct", entry.reason or ""))
    }
    if not wanted:
        return plan
    return _plan(model, [replace(it, dtype=wanted.get(it.name, it.dtype)) for it in metas])


def _plan(model: torch.nn.Module, metas: list[ParamMeta]) -> Any:
    """vLLM runs the model's loader for that, which takes seconds for many tensors."""
    load: Any = model.load_weights
    own = vars(model).get("load_weights")
    vars(model)["load_weights"] = lambda tensors: load(progress.noting(tensors))
    try:
        return plan_loads(model, metas)
    finally:
        del vars(model)["load_weights"]
        vars(model).update({"load_weights": own} if own else {})


def mark_loaded(model: torch.nn.Module, names: Iterable[str]) -> None:
    """Tell vLLM of parameters that were written without `load_weights`. vLLM 0.34 keeps no such record."""
    if hasattr(direct, "mark_loaded"):
        for name in names:
            direct.mark_loaded(model, name)


def finish(model: torch.nn.Module, config: ModelConfig, device: torch.device) -> None:
    """`finish_reload`. vLLM 0.34 would tie a head that equals the embedding, and drop every later one."""
    was_untied, config.word_embeddings_untied_by_checkpoint = (
        config.word_embeddings_untied_by_checkpoint,
        False,
    )
    try:
        finish_reload(model, config, device)
    finally:
        config.word_embeddings_untied_by_checkpoint = was_untied


def check_complete(
    model: torch.nn.Module, config: ModelConfig, loaded: set[str] | None, known: Iterable[str]
) -> None:
    """Raise if the reload has left out a parameter, as `finish_reload` would when it is too late to undo."""
    # A trainer has none of a checkpoint's scales for caches.
    kinds = {kind for name in known if "scale" not in (kind := name.rpartition(".")[2])}
    if not is_direct(model):
        _check_layers_complete(model, loaded or set(), kinds)
        if loaded is not None:
            _check_untracked(model, loaded, kinds)
    elif hasattr(direct, "_check_update_complete") and getattr(model, "_required_params", None) != set():
        direct._check_update_complete(model, config)
    elif loaded is not None:
        # vLLM 0.34 has no such check, and later ones have none for the first update after a dummy start.
        parameters = dict(model.named_parameters(remove_duplicate=False))
        covered = {parameters[name] for name in loaded if name in parameters}
        kept = set(preserved(model, config))
        for name, parameter in parameters.items():
            path, _, own = name.rpartition(".")
            is_needed = hasattr(parameter, "_ckpt") and _is_needed(model.get_submodule(path), own, kinds)
            if is_needed and parameter not in covered and name not in kept:
                raise reshard.InvalidArgument(f"the version has no tensor for the parameter {name!r}")


def _is_needed(layer: torch.nn.Module, own: str, kinds: set[str]) -> bool:
    """Whether a reload must write this parameter, whatever a checkpoint calls it.

    Only a quantised layer has some that it computes, or has defaults for. Besides its weights, it needs the
    `kinds` of tensor that the checkpoint has.
    """
    method = getattr(layer, "quant_method", None)
    is_plain = method is None or any("Unquantized" in it.__name__ for it in type(method).__mro__)
    return getattr(layer, own).numel() > 0 and (is_plain or own in kinds or bool(WEIGHT.search(f".{own}")))


def _check_layers_complete(model: torch.nn.Module, claimed: set[str], kinds: set[str]) -> None:
    """A layerwise reload only warns of a layer that got nothing, and keeps its old weights.

    It also loses what a loader copies by itself. Such a loader has still `claimed` the parameter.
    """
    unloaded: dict[torch.Tensor, str] = {}
    loaded: set[torch.Tensor] = set()
    for path, layer in model.named_modules():
        info = layerwise.LAYERWISE_INFO.get(layer)
        if info is None or info.kernel_tensors is None:
            loaded.update(layer.parameters(recurse=False))
            continue
        given = {own for own, _ in info.loaded_weights}
        for own, buffer in layer.named_buffers(recurse=False):
            if buffer.is_meta and own not in given and f"{path}.{own}" in claimed:
                unloaded[buffer] = f"{path}.{own}"
        for own, parameter in layer.named_parameters(recurse=False):
            name, kept = f"{path}.{own}", info.kernel_tensors[0].get(own, parameter)
            is_needed = _is_needed(layer, own, kinds) or ("weight" in own and not info.load_numel)
            if own in given:
                loaded.add(kept)
            elif parameter.is_meta and (name in claimed or is_needed):
                unloaded[kept] = name
    # A tied weight is loaded through one of its layers.
    names = [name for weight, name in unloaded.items() if weight not in loaded]
    if lost := next((name for name in names if name in claimed), None):
        raise reshard.InvalidArgument(
            f"vLLM's layerwise reload loses this model's parameter {lost!r}; start vLLM with "
            "VLLM_RELOAD_MODE=direct, and without offloading"
        )
    if names:
        raise reshard.InvalidArgument(f"the version has no tensor for the parameter {names[0]!r}")


def _check_untracked(model: torch.nn.Module, claimed: set[str], kinds: set[str]) -> None:
    """A layerwise reload keeps no record of some parameters, such as a router's bias. Their loaders do."""
    wanted = kinds & meta.SKIP_LOAD_TENSORS if kinds else meta.SKIP_TENSORS
    untracked = {
        name.replace(".base_layer", ""): parameter
        for name, parameter in model.named_parameters(remove_duplicate=False)
        if name.rpartition(".")[2] in wanted
    }
    written = {untracked.get(name.replace(".base_layer", "")) for name in claimed}
    for name, parameter in untracked.items():
        if parameter not in written:
            raise reshard.InvalidArgument(f"the version has no tensor for the parameter {name!r}")


def keep_ties(model: torch.nn.Module) -> None:
    """Give the tied weight back to a layer of which a layerwise reload has got only the rest, such as a bias.

    vLLM would finish that layer with zeros for its weight, and copy those over the other layer's.
    """
    infos = {
        layer: info
        for layer in model.modules()
        if (info := layerwise.LAYERWISE_INFO.get(layer)) is not None and info.kernel_tensors is not None
    }
    holders = Counter(
        parameter
        for layer in model.modules()
        for parameter in (infos[layer].kernel_tensors[0] if layer in infos else layer._parameters).values()
    )
    for layer, info in infos.items():
        given = {own for own, _ in info.loaded_weights}
        for own, kept in info.kernel_tensors[0].items():
            if given and own not in given and holders[kept] > 1:
                layer._parameters[own] = kept


@contextlib.contextmanager
def undone(
    model: torch.nn.Module, void: Collection[str] = (), *, only_on_failure: bool = False
) -> Iterator[None]:
    """Take back a direct reload that the block starts and doesn't finish, which vLLM itself cannot.

    Starting one changes the tensors' layouts and attributes, and zeroes some. So this keeps a copy of the
    rank's weights in host memory while the block runs, but for the `void` parameters, which hold none.
    """
    named = {name: it for name, it in direct.loadable_tensors(model) if not it.is_meta}
    tensors = [(it, it.data, dict(vars(it))) for it in named.values()]
    worth = (it for name, it in named.items() if name not in void or getattr(it, "fill_on_reload", False))
    memory = {it.untyped_storage().data_ptr(): _bytes(it) for it in worth}
    copies = [(live, live.to("cpu", copy=True)) for live in progress.noting(memory.values())]
    # A loader may register new tensors.
    own: list[Any] = [it for module in model.modules() for it in (module._parameters, module._buffers)]
    tables = [(it, dict(it)) for it in own]
    succeeded = False
    try:
        yield
        succeeded = True
    finally:
        if not (succeeded and only_on_failure):
            for table, entries in tables:
                table.clear()
                table.update(entries)
            for live, copy in progress.noting(copies):
                live.copy_(copy)
            for tensor, data, attributes in tensors:
                tensor.data = data
                vars(tensor).clear()
                vars(tensor).update(attributes)
            vars(model).pop("_direct_reload_begun", None)
            vars(model).pop("_loaded_params", None)
            lifecycle._weight_update_active = False


@contextlib.contextmanager
def abandoned_on_failure(model: torch.nn.Module) -> Iterator[None]:
    """Drop what a layerwise reload that fails in the block has gathered for the layers that it left open.

    vLLM would add the next reload's tensors to those, take a layer for complete too early, and drop the rest.
    """
    try:
        yield
    except BaseException:
        _abandon(model)
        raise


@contextlib.contextmanager
def rehearsed(model: torch.nn.Module) -> Iterator[None]:
    """A reload for the block, which finishes no layer. It is then taken back, with the loaders' notes."""
    attributes = [(vars(it), dict(vars(it))) for it in model.modules()]
    try:
        with contextlib.ExitStack() as stack:
            if is_direct(model):
                stack.enter_context(undone(model))
                lifecycle.start_reload(model)
            else:
                stack.callback(_abandon, model)
                layerwise.initialize_layerwise_reload(model, defer_processing=True)
            yield
    finally:
        for own, before in attributes:
            own.clear()
            own.update(before)


def preserved(model: torch.nn.Module, config: ModelConfig) -> list[str]:
    """The parameters that keep their weights in a sleep of level 2."""
    patterns = config.sleep_preserve_parameter_names or ()
    names = dict(model.named_parameters(remove_duplicate=False))
    return [name for name in names if any(fnmatchcase(name, it) for it in patterns)]


def _abandon(model: torch.nn.Module) -> None:
    for layer in model.modules():
        if (info := layerwise.LAYERWISE_INFO.get(layer)) is not None and info.can_load():
            if info.kernel_tensors is not None:
                layerwise._place_kernel_tensors(layer, info)
            info.reset()
    layerwise.LOADING_LAYERS.clear()


def _bytes(tensor: torch.Tensor) -> torch.Tensor:
    """All of a tensor's storage, of which its checkpoint layout may use more than its present one."""
    return torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(tensor.untyped_storage())
