"""What a PEFT model computes with, beside its adapters' tensors.

An adapter's config scales it, and may have changed the base weights. So it travels with the version, and a
target whose own differs is refused.
"""

from __future__ import annotations

import dataclasses
import json
import math
import sys
from collections.abc import Collection, Iterator, Mapping
from typing import Any

from torch.nn import Module, ModuleDict

from reshard import InvalidArgument
from reshard._torch.tensors import names as _names

from .remaking import remade

#: PEFT's own file, for a version that has one adapter and no base weights.
ONE_CONFIG = "adapter_config.json"
#: That of its base model, under a name that no loader takes for a whole model's.
BASE_CONFIG = "base_config.json"
#: The configs of all adapters, for a version that has the whole module.
ALL_CONFIGS = "adapter_configs.json"
#: What each layer took from its config, for kinds of adapter whose layers we can't check against it.
LAYERS = "adapter_layers.json"
#: Which adapters the trainer had active, for a version that has the whole module.
ACTIVE = "active_adapters.json"
#: Settings that may differ. Any other must be equal, so one that a later PEFT adds is compared.
LABELS = ("auto_mapping", "base_model_name_or_path", "revision", "peft_version", "task_type")
OF_TRAINING = ("inference_mode", "runtime_config", "megatron_config", "megatron_core", "eva_config")
#: These choose tensors, whose names and shapes are compared, and can say the same in many ways.
OF_TENSORS = (
    *("target_modules", "target_parameters", "exclude_modules", "modules_to_save"),
    *("layers_to_transform", "layers_pattern", "rank_pattern", "fan_in_fan_out"),
)
INITIALISATION, OTHER_INITIALISATION = "init_lora_weights", "init_weights"
#: What an initialisation did to the base weights is in a version that has them.
OF_BASE_WEIGHTS = ("loftq_config", "corda_config", "astra_config", "lora_ga_config")
KEEP_THE_BASE = ("true", "false", "gaussian", "eva", "orthogonal", "mica", "nora")
#: These change the base weights alike wherever they run. The others depend on data or on chance.
REPEATABLE = ("pissa", "olora", "loftq")


class Adapters:
    """The adapters anywhere in a module. It is false if there are none."""

    def __init__(self, module: Module | None) -> None:
        self._module = module
        modules = list(module.named_modules()) if module is not None and "peft" in sys.modules else []
        self._configs: dict[str, Any] = {}
        #: By the prefix of the paths in a module that has configs, those configs by name.
        self._within: dict[str, dict[str, Any]] = {}
        #: The models with prompt-learning adapters, which have no layers.
        self._prompted: list[Any] = []
        for path, owner in modules:
            if "prompt_encoder" in owner._modules and isinstance(owner, sys.modules["peft"].PeftModel):
                self._prompted.append(owner)
            configs = vars(owner).get("peft_config") or vars(owner).get("_peft_config")
            for name, config in configs.items() if isinstance(configs, dict) else ():
                self._within.setdefault(f"{path}." if path else "", {})[name] = config
                if not any(config is it for it in self._named(name)):
                    (key,) = _names.unwrapped([_names.key_prefix(path) + name], module).values()
                    self._configs[key] = config

    def __bool__(self) -> bool:
        return bool(self._configs)

    def files(self) -> dict[str, bytes | str]:
        """For a version that has the whole module."""
        settings = {key: _settings(it) for key, it in self._configs.items()}
        files = {ALL_CONFIGS: json.dumps(settings, indent=2), **self.layers_file(None)} if self else {}
        if switches := self.switches():
            widest = json.dumps(dict.fromkeys(switches, -len(switches)))
            files[ACTIVE] = json.dumps(switches).ljust(len(widest))
        return files

    def switches(self) -> dict[str, int]:
        """Each adapter's place among the active ones, negated if it is disabled, and 0 for the rest.

        Plain LoRAs add up in any order, so they all have the first place.
        """
        active: dict[str, bool] = {}
        is_ordered = False
        for _, _, layer, _ in self._layers():
            is_ordered |= not _is_lora(layer) or bool(layer.lora_variant)
            active |= {it: active.get(it, False) or layer.disable_adapters for it in layer.active_adapters}
        active |= {it.active_adapter: not it.has_active_enabled_adapter for it in self._prompted}
        names = sorted({key.rpartition(".")[2] for key in self._configs})
        places = {
            name: at if is_ordered else 1 for at, name in enumerate(filter(names.__contains__, active), 1)
        }
        return {name: places.get(name, 0) * (-1 if active.get(name) else 1) for name in names}

    def compare_switches(self, contents: bytes, at_first: Mapping[str, int], version: str) -> None:
        """Refuse a target that applies other adapters than the trainer, and did so `at_first` too."""
        try:
            stored = {name: int(it) for name, it in dict(json.loads(contents)).items()}
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"{ACTIVE} of {version} is no JSON object of numbers: {error}") from error
        now = self.switches()
        theirs, first = ({name: it.get(name, 0) for name in now} for it in (stored, at_first))
        if (
            any(theirs.values())
            and any(now.values())
            and not (_is_alike(theirs, now) or _is_alike(theirs, first))
        ):
            raise InvalidArgument(
                f"the trainer of {version} has the adapters {_applied(theirs)} active, and the target has "
                f"{_applied(now)}; call set_adapter or enable_adapter_layers so that both apply the same "
                "in one order, or give strict=False if the target is meant to compute with others"
            )

    def refuse_disabled(self, whose: str, at_first: Mapping[str, int] | None = None) -> None:
        """An adapter's checkpoint has no switch. A worker that had it on `at_first` has chosen its own."""
        for name, place in self.switches().items():
            if place < 0 and (at_first or {}).get(name, 0) <= 0:
                raise InvalidArgument(
                    f"{whose} has adapter {name!r} disabled, and whoever loads an adapter's checkpoint "
                    "computes with it; call enable_adapter_layers() first"
                )

    def check_config(self, active: Any) -> None:
        """Refuse a config from which a loader of the adapter's export would make other layers."""
        if not (ours := self._layers_settings(active)):
            return
        bases = {key: layer.get_base_layer() for _, key, layer, _ in self._layers() if key in ours}
        tuner, keys = remade(active, bases)
        again = Adapters(tuner)
        (config,) = again._configs.values()
        theirs = again._layers_settings(config)
        for key, settings in ours.items():
            if key not in keys:
                continue
            if names := [
                name
                for name, it in settings.items()
                if theirs.get(key, {}).get(name) != it and name[0] != "_"
            ]:
                raise InvalidArgument(
                    f"layer {key!r} has {_listed(settings, names)}, and its adapter's config gives it "
                    f"{_listed(theirs.get(key, {}), names)}. Editing a config changes no layer, so make the "
                    "adapter anew"
                )

    def layers_file(self, active: Any) -> dict[str, bytes | str]:
        """For a version that has the adapter with the `active` config, or all adapters."""
        layers = self._layers_settings(active)
        return {LAYERS: json.dumps(layers, indent=2)} if layers else {}

    def computed_with(self) -> dict[str, dict[str, Any]]:
        """By adapter, the settings that decide its outputs."""
        return {key: _computed_with(_settings(it), has_base=False) for key, it in self._configs.items()}

    def check_layers(self, *, may_be_merged: Collection[str] = ()) -> None:
        """Refuse layers that don't compute what their tensors and their config say."""
        for path, key, layer, configs in self._layers():
            if merged := [it for it in layer.merged_adapters if it not in may_be_merged]:
                raise InvalidArgument(
                    f"layer {path!r} has an adapter merged into its weight, {merged[0]!r}; call "
                    "unmerge_adapter() first, or publish with merge_lora=True to a plain model"
                )
            for name, scale in layer.scaling.items() if _is_lora(layer) else ():
                if name not in configs or not _gives_scale(configs[name], key, layer, name):
                    raise InvalidArgument(
                        f"layer {path!r} scales adapter {name!r} by {scale}, which isn't what its config "
                        "says; undo set_scale, or publish with merge_lora=True to a plain model. Editing a "
                        "config changes no layer, so make the adapter anew for that"
                    )

    def check_base(self, active: Any) -> None:
        """Refuse base weights that nobody else can get from the base model and the `active` config."""
        for key, config in self._configs.items():
            change = change_of_base(_settings(config))
            if change is not None and not (config is active and change in REPEATABLE):
                raise InvalidArgument(
                    f"adapter {key!r} has changed the base weights by {INITIALISATION}={change!r}, so the "
                    'active adapter alone doesn\'t give the model; use names="module" on both sides, or '
                    "publish with merge_lora=True to a plain model"
                )

    def compare(self, file: str, contents: bytes, active: Any, version: str) -> None:
        """Refuse a version whose file differs from the target's configs or layers."""
        try:
            stored = dict(json.loads(contents))
            if file != ONE_CONFIG:
                stored = {key: dict(it) for key, it in stored.items()}
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"{file} of {version} is no adapter's config: {error}") from error
        if file == LAYERS:
            _compare_layers(self._layers_settings(active), stored, version)
            return
        for config, theirs in [(active, stored)] if file == ONE_CONFIG else self._paired(stored):
            ours = _computed_with(_settings(config), has_base=file == ALL_CONFIGS)
            # A setting that is newer than the trainer's PEFT was off there.
            theirs = _computed_with(_defaults(config) | theirs, has_base=file == ALL_CONFIGS)
            names = [it for it in sorted({*ours, *theirs}) if ours.get(it) != theirs.get(it)]
            if names:
                raise InvalidArgument(
                    f"the adapter of {version} has {_listed(theirs, names)}, and the target's has "
                    f"{_listed(ours, names)}; make the target with the trainer's config"
                )

    def _named(self, name: str) -> list[Any]:
        """Several parts of a module may each have an adapter of one name."""
        return [it for key, it in self._configs.items() if key.rpartition(".")[2] == name]

    def _paired(self, stored: Mapping[str, Any]) -> list[tuple[Any, dict[str, Any]]]:
        """Tensors are paired through wrappers, and wherever PEFT has put their config, so configs are too."""
        return [
            (config, stored[theirs])
            for key, config in self._configs.items()
            for theirs in ([key] if key in stored else [it for it in stored if _overlap(key, it)])
        ]

    def _layers(self) -> Iterator[tuple[str, str, Any, dict[str, Any]]]:
        """Each adapted layer's path, its key in the model that PEFT adapted, itself, and its configs."""
        if not self or self._module is None:
            return
        from peft.tuners.tuners_utils import BaseTunerLayer

        for path, layer in self._module.named_modules():
            if isinstance(layer, BaseTunerLayer):
                around = [it for it in self._within if path.startswith(it)]
                configs = {name: it for prefix in around for name, it in self._within[prefix].items()}
                parts = path.removeprefix(around[-1] if around else "").split(".")
                kept = (it for it in parts if it != "base_layer" and it not in _names.WRAPPED_CHILDREN)
                yield path, ".".join(kept), layer, configs

    def _layers_settings(self, active: Any) -> dict[str, dict[str, Any]]:
        """A layer keeps what it took from a config in dicts, under the adapter's name."""
        found = {}
        for _, key, layer, configs in self._layers():
            for name, config in () if _is_lora(layer) else configs.items():
                values = {kind: it.get(name) for kind, it in vars(layer).items() if isinstance(it, dict)}
                values |= _inner_settings(layer, name, config)
                plain = {kind: it for kind, it in values.items() if isinstance(it, int | float | str)}
                settings = {kind: it for kind, it in plain.items() if "dropout" not in kind}
                if settings and (active is None or config is active):
                    found[f"{key}.{name}" if active is None else key] = settings
        return found


def _applied(switches: Mapping[str, int]) -> list[str]:
    return sorted((name for name, place in switches.items() if place > 0), key=switches.__getitem__)


def _is_alike(theirs: Mapping[str, int], ours: Mapping[str, int]) -> bool:
    """Adapters that share a place may come in any order."""
    places = [theirs[name] for name in _applied(ours)]
    return set(_applied(theirs)) == set(_applied(ours)) and places == sorted(places)


def _inner_settings(layer: Module, name: str, config: Any) -> dict[str, Any]:
    """The settings that a layer has handed on to the adapter's own modules, as OFT's does to its rotation."""
    return {
        f"{path}.{setting}": value
        for kind, modules in layer.named_children()
        if isinstance(modules, ModuleDict) and isinstance(own := modules._modules.get(name), Module)
        for inner, module in own.named_modules(prefix=kind)
        if (path := ".".join(it for it in inner.split(".") if it not in _names.WRAPPED_CHILDREN))
        for setting, value in vars(module).items()
        if setting in vars(config) and setting not in OF_TRAINING
    }


def _overlap(one: str, other: str) -> bool:
    """Whether two keys are those of adapters of one name, of which one is within the other's module."""
    wrappers = {*_names.WRAPPED_CHILDREN, _names.PARALLEL_CHILD}
    paths = ([it for it in key.split(".")[:-1] if it not in wrappers] for key in (one, other))
    is_nested = all(ours == theirs for ours, theirs in zip(*paths, strict=False))
    return is_nested and one.rpartition(".")[2] == other.rpartition(".")[2]


def _compare_layers(ours: Mapping[str, Any], theirs: Mapping[str, Any], version: str) -> None:
    for key, settings in ours.items():
        if names := [name for name, it in theirs.get(key, {}).items() if settings.get(name, it) != it]:
            raise InvalidArgument(
                f"layer {key!r} of {version} has {_listed(theirs[key], names)}, and the target's has "
                f"{_listed(settings, names)}. Editing a config changes no layer, so make the adapter anew"
            )


def _is_lora(layer: Any) -> bool:
    from peft.tuners.lora import LoraLayer

    return isinstance(layer, LoraLayer)


def _gives_scale(config: Any, key: str, layer: Any, name: str) -> bool:
    """Whether the config gives the LoRA layer at `key` the alpha and the scale that it has."""
    from peft.tuners.lora import LoraConfig
    from peft.utils.other import get_pattern_key

    if not isinstance(config, LoraConfig):
        return False
    alpha, rank, scale = layer.lora_alpha[name], layer.r[name], layer.scaling[name]
    if parameter := getattr(layer, "parameter_name", None):
        key = f"{key}.{parameter}"
    # AdaLoRA reads no pattern.
    pattern = config.alpha_pattern if config.alpha_pattern and config.peft_type != "ADALORA" else {}
    if alpha != pattern.get(get_pattern_key(list(pattern), key), config.lora_alpha):
        return False
    if config.peft_type == "ADALORA":
        # It divides by the rank as it computes.
        return math.isclose(scale, alpha if alpha > 0 else rank)
    return math.isclose(scale, alpha / (math.sqrt(rank) if config.use_rslora else rank))


def _settings(config: Any) -> dict[str, Any]:
    return _as_json(config.to_dict())


def _defaults(config: Any) -> dict[str, Any]:
    fields = dataclasses.fields(config)
    return _as_json({it.name: it.default for it in fields if it.default is not dataclasses.MISSING})


def _as_json(settings: Mapping[str, Any]) -> dict[str, Any]:
    def plain(value: object) -> object:
        return sorted(value) if isinstance(value, set) else str(value)

    return dict(json.loads(json.dumps(settings, default=plain)))


def _computed_with(settings: Mapping[str, Any], *, has_base: bool) -> dict[str, Any]:
    """The settings that decide the model's outputs. Those that are off are left out."""
    ignored = {*LABELS, *OF_TRAINING, *OF_TENSORS, *OF_BASE_WEIGHTS, INITIALISATION, OTHER_INITIALISATION}
    kept = {name: it for name, it in settings.items() if name not in ignored and "dropout" not in name}
    if not has_base and (change := change_of_base(settings)) is not None:
        kept |= {INITIALISATION: change} | {name: settings.get(name) for name in OF_BASE_WEIGHTS}
    # A layer gets the first of a pattern's entries that matches it, so their order counts.
    in_order = {name for name, it in kept.items() if name.endswith("_pattern") and isinstance(it, dict)}
    return {name: list(it.items()) if name in in_order else it for name, it in kept.items() if it}


def change_of_base(settings: Mapping[str, Any]) -> str | None:
    way = str(settings.get(INITIALISATION, True)).lower()
    return None if way in KEEP_THE_BASE else way


def _listed(settings: Mapping[str, Any], names: list[str]) -> str:
    return ", ".join(f"{it}={settings[it]!r}" if it in settings else f"no {it}" for it in names)
