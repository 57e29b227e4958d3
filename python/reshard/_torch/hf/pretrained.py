"""What `save_pretrained` of transformers or PEFT would write, by their own tables and code."""

from __future__ import annotations

import copy
import hashlib
import inspect
import json
import re
import sys
import tempfile
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.peft.adapters import BASE_CONFIG, ONE_CONFIG, Adapters
from reshard._torch.tensors.names import key_prefix
from reshard._torch.tensors.origins import Computes, inputs_of
from reshard._torch.tensors.tracing import StandIn

#: What PEFT's files put before a model's keys.
ADAPTER_PREFIX = "base_model.model."
CONFIG, GENERATION_CONFIG = "config.json", "generation_config.json"
#: An adapter brings no code, so its base's config has the hashes of that under this key.
CODE_HASHES = "_code_hashes"
#: These settings describe the files and the ranks that a model was loaded from.
OF_LOADING = ("transformers_weights", "distributed_config")
HASH_DIGITS = 32
#: What a config calls its part for a tower, or for a model that has some.
TOWERS_CONFIG = re.compile(r"vision|visual|audio|thinker")


class Family(NamedTuple):
    """What a `config.json` says of a model's kind."""

    #: Its `model_type`.
    name: str
    #: Whether it has parts for images or sound.
    has_towers: bool

    @staticmethod
    def of(config: Mapping[str, Any]) -> Family | None:
        towers = [key for key, it in config.items() if isinstance(it, dict) and TOWERS_CONFIG.search(key)]
        return Family(name, bool(towers)) if isinstance(name := config.get("model_type"), str) else None


def saved_form(model: Any, state: Mapping[str, StandIn]) -> Mapping[str, StandIn]:
    """Run the conversions of saving on stand-ins for a bare model's tensors."""
    if not (_is_peft(model) or _is_instance(model, "transformers", "PreTrainedModel")):
        raise InvalidArgument(
            f'names="checkpoint" needs a model of transformers or PEFT, not a {type(model).__name__}; '
            "pass the model that has save_pretrained"
        )
    try:
        return _adapter(model, state) if _has_adapter(model) else _converted(model, state)
    except Computes as reason:
        raise InvalidArgument(
            f"the checkpoint of a {type(model).__name__} is not just its tensors rearranged, since "
            f'{reason}; use names="module" on both sides'
        ) from reason
    except (AttributeError, KeyError, RuntimeError, TypeError, ValueError) as error:
        if isinstance(error, InvalidArgument):
            raise
        raise InvalidArgument(
            f"a {type(model).__name__} can't be converted to its checkpoint's form ({error!r}); "
            'use names="module" on both sides'
        ) from error


def is_without_adapter(model: Any) -> bool:
    """Whether it is a model of transformers, whose checkpoint has all its weights."""
    return _is_instance(model, "transformers", "PreTrainedModel") and not _has_adapter(model)


def active_adapters(model: Any) -> tuple[str, ...]:
    if not _has_adapter(model):
        return ()
    return tuple(model.active_adapters if _is_peft(model) else model.active_adapters())


def active_config(model: Any) -> Any:
    return model.peft_config[_active_adapter(model)]


def passed_over(model: Any, names: Collection[str]) -> set[str]:
    """Those of a checkpoint's spare tensors that transformers loads this model without reporting."""
    if not names or not is_without_adapter(model):
        return set()
    # Old checkpoints have these buffers, which models now work out for themselves.
    buffers = [name for name, _ in model.named_buffers()]
    endings = (it for it in ("rotary_emb.inv_freq", "position_ids") if any(b.endswith(it) for b in buffers))
    patterns = [rf"(^|\.){re.escape(it)}$" for it in endings]
    return _matching([*patterns, *(model._keys_to_ignore_on_load_unexpected or ())], names)


def not_missed(model: Any, names: Collection[str]) -> set[str]:
    """Those of the model's tensors that its class says a checkpoint may lack."""
    return (
        _matching(model._keys_to_ignore_on_load_missing or (), names) if is_without_adapter(model) else set()
    )


def other_spellings(model: Any, names: Collection[str]) -> list[dict[str, str]]:
    """A base model's checkpoint lacks the prefix that a model with a head has, and each loads the other's."""
    if not (is_without_adapter(model) and model.base_model_prefix):
        return []
    prefix = f"{model.base_model_prefix}."
    has_head = any(it.startswith(prefix) for it in names)
    return [{it: it.removeprefix(prefix) if has_head else prefix + it for it in names}]


def _matching(patterns: Collection[str], names: Collection[str]) -> set[str]:
    return {name for name in names if any(re.search(it, name) for it in patterns)}


def ties(model: Any) -> Mapping[str, str]:
    """The keys that the model's config ties to others, each with that other."""
    return {} if _has_adapter(model) else getattr(model, "all_tied_weights_keys", {})


def ties_and_head(model: Any) -> set[str]:
    """The keys on either side of a tie, and that of the head, whatever it is called."""
    head = model.get_output_embeddings()
    heads = (f"{path}.weight" for path, it in model.named_modules() if it is head)
    return {*ties(model), *ties(model).values(), *heads}


def has_configs(module: Any) -> bool:
    """Whether it is a model of transformers, or has some."""
    parts = module.modules() if module is not None else ()
    return any(_is_instance(it, "transformers", "PreTrainedModel") for it in parts)


def beside_the_language_model(module: Any) -> set[str]:
    """The keys of the parameters whose innermost model of transformers doesn't have a text's config."""
    modules = dict(module.named_modules(remove_duplicate=False)) if module is not None else {}
    models = {path: it for path, it in modules.items() if _is_instance(it, "transformers", "PreTrainedModel")}
    kinds = [(type(it.config), type(it.config.get_text_config(decoder=True))) for it in models.values()]
    # A config that has no part for text gives itself, which counts only for the outermost.
    texts = {text for at, (own, text) in enumerate(kinds) if at == 0 or text is not own}
    if all(text is own for own, text in kinds):
        # A model's own code may have another name for that part.
        texts = {type(it.config) for it in models.values() if it.can_generate()} or texts
    is_beside: dict[str, bool] = {}
    for path in modules:
        inherited = is_beside.get(path.rpartition(".")[0], False)
        is_beside[path] = type(models[path].config) not in texts if path in models else inherited
    return {
        key_prefix(path) + name
        for path, it in modules.items()
        if is_beside[path]
        # FSDP1 may leave only a view of its flat parameter.
        for name in ("weight", *it._parameters)
    }


def stacks_with_inputs_last(model: Any) -> set[str]:
    """The keys of the experts whose module says that they are laid out as linear layers."""
    return {
        f"{path}.{name}"
        for path, it in model.named_modules()
        if getattr(it, "is_transposed", None) is False
        for name in it._parameters
    }


def left_out_for_ties(model: Any, memory: Mapping[str, object], adapted: Collection[str]) -> set[str]:
    """The keys that are not saved because loading ties them again. `memory` is equal for tied keys."""
    tied = {} if _unties(model, adapted) else ties(model)
    return {key for key, to in tied.items() if key != to and key in memory and memory[key] == memory.get(to)}


def config_files(model: Any, dtype: torch.dtype | None, adapted: Collection[str]) -> dict[str, bytes | str]:
    """The files that say how to load the weights. `adapted` are the keys that a merged adapter changes."""
    if _has_adapter(model):
        files = {ONE_CONFIG: _adapter_config(model), **Adapters(model).layers_file(active_config(model))}
        if has_model_within(model):
            files[BASE_CONFIG] = _base_config(model_within(model))
        return files
    config = copy.deepcopy(model.config)
    config.architectures, config.dtype = [type(model).__name__], dtype or config.dtype
    for name in OF_LOADING:
        vars(config).pop(name, None)
    if _unties(model, adapted) and not _computes_with_its_tie(model):
        for it in (config, config.get_text_config()):
            it.tie_word_embeddings = False
    files = _own_code(model, config)
    files[CONFIG] = config.to_json_string()
    if model.can_generate():
        generation = copy.copy(model.generation_config)
        # Saving drops this setting, and loading refuses a file that has it.
        generation.compile_config = None
        files[GENERATION_CONFIG] = generation.to_json_string()
    return files


def has_model_within(module: torch.nn.Module) -> bool:
    return any(_is_instance(it, "transformers", "PreTrainedModel") for it in module.modules())


def model_within(module: torch.nn.Module) -> Any:
    """The model of transformers, whatever torch and PEFT have put around it."""
    return next(it for it in module.modules() if _is_instance(it, "transformers", "PreTrainedModel"))


def settings(module: torch.nn.Module) -> list[dict[str, Any]]:
    """A copy of all that the config files are written from."""
    model = model_within(module)
    return [
        it.to_dict() for it in (model.config, getattr(model, "generation_config", None)) if it is not None
    ]


def hashes_of(files: Mapping[str, bytes | str]) -> dict[str, str]:
    encoded = {name: it.encode() if isinstance(it, str) else it for name, it in files.items()}
    return {name: hashlib.sha256(it).hexdigest()[:HASH_DIGITS] for name, it in encoded.items()}


def _base_config(base: Any) -> str:
    if code := _own_code(base, config := copy.deepcopy(base.config)):
        setattr(config, CODE_HASHES, hashes_of(code))
    return str(config.to_json_string())


def _own_code(model: Any, config: Any) -> dict[str, bytes | str]:
    """The modules of a model or a config whose class came with its checkpoint.

    Afterwards `config.auto_map` names these classes, and none that an export would lack.
    """
    from transformers.dynamic_module_utils import custom_object_save

    with tempfile.TemporaryDirectory() as folder:
        for it in (model, config):
            if it._auto_class is not None:
                custom_object_save(it, folder, config)
        files: dict[str, bytes | str] = {path.name: path.read_bytes() for path in Path(folder).iterdir()}
    for kind, name in list(getattr(config, "auto_map", {}).items()):
        # A name such as "team/repository--module.Class" is loaded from that repository.
        if isinstance(name, str) and "--" not in name and f"{name.partition('.')[0]}.py" not in files:
            del config.auto_map[kind]
    return files


def _unties(model: Any, adapted: Collection[str]) -> bool:
    """A config ties all of a model's tensors or none, so an adapter on one of them unties all."""
    return any(key in adapted or to in adapted for key, to in ties(model).items())


def _computes_with_its_tie(model: Any) -> bool:
    """Whether a forward pass reads the setting. Loading ties no tensors that differ, so it can stay."""
    forwards = {inspect.unwrap(type(it).forward) for it in model.modules()}
    return any("tie_word_embeddings" in it.__code__.co_names for it in forwards if inspect.isfunction(it))


def _converted(model: Any, state: Mapping[str, StandIn]) -> Mapping[str, StandIn]:
    try:
        from transformers.core_model_loading import revert_weight_conversion
    except ImportError as error:
        raise InvalidArgument(f'names="checkpoint" needs transformers 5: {error}') from error
    ignored = model._keys_to_ignore_on_save or ()
    kept: Any = {key: it for key, it in state.items() if key not in ignored}
    saved: Mapping[str, StandIn] = revert_weight_conversion(model, dict(kept))
    _check_nothing_left_out(model, kept, saved)
    return saved


def _check_nothing_left_out(model: Any, state: Mapping[str, StandIn], saved: Mapping[str, StandIn]) -> None:
    """transformers loses tensors without a word, as when its conversion gives several of them one name."""
    used = {number for it in saved.values() if it.numel() for number in inputs_of(it.origins)}
    lost = [key for key, it in state.items() if it.numel() and not inputs_of(it.origins) <= used]
    if lost or sum(it.numel() for it in saved.values()) < sum(it.numel() for it in state.values()):
        raise InvalidArgument(
            f"transformers leaves {repr(lost[0]) if lost else 'a part of a tensor'} out of the checkpoint of "
            f'this {type(model).__name__}; use names="module" on both sides, or load the model from a '
            "checkpoint that isn't quantised"
        )


def _adapter(model: Any, state: Mapping[str, StandIn]) -> Mapping[str, StandIn]:
    from peft import get_peft_model_state_dict

    saved = get_peft_model_state_dict(model, dict(state), _active_adapter(model))
    if not all(isinstance(it, StandIn) for it in saved.values()):
        raise Computes("PEFT works this kind of adapter out when it saves")
    return {("" if _is_peft(model) else ADAPTER_PREFIX) + key: it for key, it in saved.items()}


def _adapter_config(model: Any) -> str:
    settings = active_config(model).to_dict() | {"inference_mode": True}
    if settings["task_type"] is None and _is_peft(model):
        kind = type(model.get_base_model())
        settings["auto_mapping"] = {"base_model_class": kind.__name__, "parent_library": kind.__module__}
    # Only the outer keys are sorted, since a pattern's first match counts.
    return json.dumps(dict(sorted(settings.items())), indent=2, default=sorted)


def _active_adapter(model: Any) -> str:
    names = list(active_adapters(model))
    if len(names) != 1:
        raise InvalidArgument(
            f"a checkpoint has one adapter, and {names} are active; choose one with set_adapter, or pass "
            "merge_lora=True"
        )
    return names[0]


def _has_adapter(model: Any) -> bool:
    return _is_peft(model) or getattr(model, "_hf_peft_config_loaded", False)


def _is_peft(model: Any) -> bool:
    return _is_instance(model, "peft", "PeftModel")


def _is_instance(model: object, package: str, kind: str) -> bool:
    """Whoever has such a model has imported its package."""
    return package in sys.modules and isinstance(model, getattr(sys.modules[package], kind))
