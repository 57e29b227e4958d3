"""A version's `config.json` and code against the engine's. The same tensors compute otherwise with others."""

from __future__ import annotations

import contextlib
import copy
import fnmatch
import functools
import json
import re
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import transformers
from transformers.models.auto.configuration_auto import CONFIG_MAPPING_NAMES  # type: ignore[attr-defined]

import reshard
from reshard._files import FILE_PREFIX
from reshard._info import file_size
from reshard._torch.hf.pretrained import CODE_HASHES, CONFIG, OF_LOADING, hashes_of
from reshard._torch.peft.adapters import BASE_CONFIG

from . import modules as _modules
from .allowances import refuse_unless_allowed
from .fingerprint import fingerprint_of
from .forms import folder_of
from .starting import is_from_the_store
from .text_settings import TEXT_FILES, TextSettings
from .version_files import VersionFiles

CODE = "*.py"
CROSS_ENCODER_ACTIVATION = "sbert_ce_default_activation_function"
#: An update may be waiting for the thread that looks ahead.
LOOK_AHEAD_S = 2.0
#: The settings that may differ. Any other must be equal, so one that a new family adds is compared.
FREE = re.compile(
    "|".join(
        [
            # Labels.
            r"_.*|(transformers|unsloth)_version|architectures|auto_map|model_type|id2label|label2id",
            r"finetuning_task|tokenizer_class",
            # Training. ESM and NLLB scale by their dropout of tokens when they infer too.
            r"(?!.*token_dropout).*(dropout|pdrop|layerdrop|drop_path|initializer).*|(.*_)?loss(_.*)?",
            r"init_std|gradient_checkpointing|pretraining_tp",
            # What a call returns, how it is run, and when it stops.
            r"output_(attentions|hidden_states|router_logits)|return_dict|use_cache|.*_implementation",
            r"chunk_size_feed_forward|use_mamba_kernels|ep_size|(bos|eos|pad)_token_id",
            # These show in the tensors, which are compared themselves. A draft model's are spare.
            r"(torch_)?dtype|quantization_config|tie_word_embeddings|num_nextn_predict_layers|(.*_)?mtp_.*",
        ]
    )
)
#: The free settings that some families compute with, by a pattern of their `model_type`.
COMPUTED_WITH = {
    # Positions are counted from the padding's id.
    r".*roberta.*|camembert": ("pad_token_id", "bos_token_id", "eos_token_id"),
    r"mpnet|esm": ("pad_token_id",),
    # An n-gram starts anew after the end of a text.
    r"longcat_flash.*|qwen4(_exp|_moe)?(_text)?": ("eos_token_id", "text_config.eos_token_id"),
    # These put a token beside an image, or in its place.
    r"chatglm": ("pad_token_id",),
    r"gemma4": ("text_config.pad_token_id",),
    r"kanana.*-v": ("text_config.eos_token_id",),
    r"moondream3": ("bos_token_id",),
    r"dory|hrm_text": ("initializer_range",),
}
#: Both kinds of classifier may have the same tensors.
CLASSIFIES = re.compile(r"(Sequence|Token)Classification$")


class Settings:
    """Those of one engine, whose config of transformers is `live`.

    The engine and its operator may have changed some of its checkpoint's. A version may have either value.
    """

    def __init__(self, live: Any, checkpoint: str, revision: str | None) -> None:
        self._live, self.files = live, VersionFiles()
        self._saved: dict[str, Any] | None = None
        self._code: dict[str, str] = {}
        self._modules: dict[str, str] = {}
        self._text: TextSettings | None = None
        # A later export may replace these files. Some formats of checkpoint have none.
        with contextlib.suppress(OSError, ValueError):
            folder = folder_of(checkpoint, revision)
            self._saved = _parsed((folder / CONFIG).read_bytes())
            self._code = hashes_of({it.name: it.read_bytes() for it in folder.glob(CODE)})
            self._modules = _modules.in_folder(folder)
            self._text = TextSettings(folder) if is_from_the_store(folder) else None
        #: The last version that has passed, and its config and code.
        self._passed: tuple[str, int, str] | None = None
        self._passed_files: dict[str, bytes] = {}

    def has_passed(self, model: str, info: reshard.Info) -> bool:
        """Whether `check` has nothing left to do. It never waits."""
        return self._passed == (model, info.version, fingerprint_of(info)) or not file_size(info, CONFIG)

    def check(self, store: reshard.Store, model: str, info: reshard.Info, timeout: float | None) -> None:
        """Refuse a version whose config or code is another. It reads a version's files once."""
        if self.has_passed(model, info):
            return
        sizes: dict[str, int] = getattr(info.tensors, "file_sizes", {})
        code = [it.removeprefix(FILE_PREFIX) for it in fnmatch.filter(sizes, FILE_PREFIX + CODE)]
        names = [it.removeprefix(FILE_PREFIX) for it in sizes]
        layers = _modules.files_among(names)
        of_text = list(filter(TEXT_FILES.fullmatch, names)) if self._text else []
        contents = self.files.read(store, model, info, [CONFIG, *code, *layers, *of_text], timeout)
        if contents != self._passed_files:
            _modules.refuse_others({it: contents[it] for it in layers}, self._modules, info.version)
            self._compare(contents[CONFIG], info.version, {it: contents[it] for it in code})
            if self._text:
                self._text.check({it: contents[it] for it in of_text}, info.version)
        self._passed, self._passed_files = (model, info.version, fingerprint_of(info)), contents

    def look_ahead(self, store: reshard.Store, model: str, info: reshard.Info) -> None:
        """Spare the update of a staged version its read. That update meets any failure again."""
        with contextlib.suppress(reshard.Error):
            self.check(store, model, info, LOOK_AHEAD_S)

    def check_base(self, contents: bytes, path: str) -> None:
        """Refuse an adapter whose base model had this config, if that or its code is another."""
        self._refuse_others(contents, BASE_CONFIG, f"adapter {path}", "train it on the engine's base model")

    def _compare(self, contents: bytes, version: int, code: Mapping[str, bytes] | None = None) -> None:
        advice = "start the engine from this version's export"
        self._refuse_others(contents, CONFIG, f"version {version}", advice, hashes_of(code or {}))

    def _refuse_others(
        self, contents: bytes, file: str, owner: str, advice: str, code: Mapping[str, str] | None = None
    ) -> None:
        """`code` has the hashes of the version's files. An adapter has them in its base's config."""
        try:
            given = _parsed(contents)
            differences = {
                f"{name}={theirs}": f"its {file} has {_shown(name, theirs)}, "
                f"and the engine's has {ours or 'no such setting'}"
                for name, theirs, ours in (*self._differences(given), *self._other_classes(given))
            }
            # Without classes of its own, a model runs none of its files.
            hashes = given.get(CODE_HASHES, {}) | dict(code or {}) if given.get("auto_map") else {}
        except Exception as error:
            # Each class of config has checks of its own.
            raise reshard.InvalidArgument(f"the engine can't read {file} of {owner}: {error!r}") from error
        for name, digest in sorted(hashes.items() - self._code.items()):
            ours = "has another" if name in self._code else "lacks that file"
            differences[f"{name}={digest}"] = (
                f"it computes with its own {name}, and the engine's checkpoint {ours}"
            )
        refuse_unless_allowed(differences, f"{owner} is of another model", advice)

    def _other_classes(self, given: Mapping[str, Any]) -> Iterator[tuple[str, str, str]]:
        """A trainer may use built-in code where the engine's checkpoint has its own, as engines do."""
        ours = (self._saved or vars(self._live)).get("auto_map") or {}
        for kind, name in (given.get("auto_map") or {}).items():
            if name != ours.get(kind):
                yield f"auto_map.{kind}", _text(name), _text_of(kind, ours)
        theirs, own = _classified(given), [_classified(it) for it in (vars(self._live), self._saved or {})]
        if theirs and own[0] and theirs not in own:
            yield "architectures", _text(given["architectures"]), _text(self._live.architectures)

    def _differences(self, given: dict[str, Any]) -> Iterator[tuple[str, str, str]]:
        """Each setting's name, with the version's value and the engine's. An absent one is empty."""
        if "model_type" not in given:
            return
        live, saved = self._live, self._saved or self._live.to_dict()
        # Either side may be only the other's language model.
        if _kind(given) not in (live.model_type, _kind(saved)):
            given, live = given.get("text_config") or given, live.get_text_config()
            saved = saved.get("text_config") or (saved if live is self._live else live.to_dict())
        if _kind(given) not in (live.model_type, _kind(saved)):
            yield "model_type", _text(_kind(given)), _text(live.model_type)
        # The engine's class fills in defaults, and gives a setting one name whatever release wrote the file.
        flat = functools.partial(_flat, used=_used_by(live))
        theirs, first = (flat(type(live).from_dict(copy.deepcopy(it)).to_dict()) for it in (given, saved))
        ours = first, flat(live.to_dict()), flat(_after_a_trainer(saved, type(live))) or first
        for name in sorted(theirs.keys() | first.keys()):
            if all(theirs.get(name, ...) != it.get(name, ...) for it in ours):
                yield name, _text_of(name, theirs), _text_of(name, first)


def differences_from(live: Any, contents: bytes) -> list[tuple[str, str]]:
    """The settings in which a file differs from transformers' own config, as each of the two has them."""

    def settings(text: bytes) -> dict[str, object]:
        # A trainer's first step sets the problem's type, by which a module picks only its loss.
        given = {name: it for name, it in _parsed(text).items() if name not in (*OF_LOADING, "problem_type")}
        return _flat(type(live).from_dict(given).to_dict(), used=_used_by(live))

    theirs, ours = settings(contents), settings(live.to_json_string().encode())
    names = (it for it in sorted(theirs.keys() | ours.keys()) if theirs.get(it, ...) != ours.get(it, ...))
    return [(_shown(it, _text_of(it, theirs)), _shown(it, _text_of(it, ours))) for it in names]


def _text(value: object) -> str:
    return json.dumps(value, separators=(",", ":"))


def _text_of(name: str, settings: Mapping[str, object]) -> str:
    return _text(settings[name]) if name in settings else ""


def _shown(name: str, text: str) -> str:
    return f"{name}={text}" if text else f"no {name}"


def _parsed(contents: bytes) -> Any:
    """transformers writes a float that JSON lacks, such as infinity, as an object."""
    return json.loads(contents, object_hook=lambda it: float(it["__float__"]) if "__float__" in it else it)


def _after_a_trainer(saved: dict[str, Any], engines_class: Any) -> dict[str, object]:
    """The engine's file as a trainer would publish it. An engine's own class may have other defaults."""
    try:
        kind = getattr(transformers, CONFIG_MAPPING_NAMES[saved["model_type"]])
        published = kind.from_dict(copy.deepcopy(saved)).to_json_string()
        return dict(engines_class.from_dict(_parsed(published.encode())).to_dict())
    except Exception:
        # If that class is missing or refuses the file, no trainer has used it.
        return {}


def _kind(settings: Mapping[str, Any]) -> object:
    return settings.get("model_type")


def _classified(settings: Mapping[str, Any]) -> set[str]:
    return {it[1] for name in settings.get("architectures") or () if (it := CLASSIFIES.search(name))}


def _used_by(live: Any) -> set[str]:
    """The dotted names of the free settings that show in this engine's answers."""
    families = (names for kind, names in COMPUTED_WITH.items() if re.fullmatch(kind, live.model_type))
    return set().union(*families, ["id2label"] if _classified(vars(live)) else [])


def _is_unused(name: object, settings: Mapping[Any, Any]) -> bool:
    if name == "problem_type":
        # Engines take this kind for granted, unless sentence-transformers has named an activation.
        activations = settings.get("sentence_transformers"), settings.get(CROSS_ENCODER_ACTIVATION)
        return not settings[name] or (
            settings[name] == "single_label_classification" and not any(activations)
        )
    if name == "max_position_embeddings":
        return not _scales_by_length(settings.get("rope_parameters"))
    # Qwen's setting says which layers have a sliding window, if any may.
    return name == "max_window_layers" and settings.get("use_sliding_window") is False


def _scales_by_length(rope: object) -> bool:
    """Each kind of layer may have a RoPE of its own."""
    if not isinstance(rope, Mapping):
        return False
    derives_factor = rope.get("rope_type") in ("longrope", "yarn") and rope.get("factor") is None
    return derives_factor or rope.get("rope_type") == "dynamic" or any(map(_scales_by_length, rope.values()))


def _flat(settings: Mapping[Any, Any], prefix: str = "", used: Collection[str] = ()) -> dict[str, object]:
    """The settings that are `used` or aren't `FREE`, by their dotted names."""
    flat: dict[str, object] = {}
    for name, value in settings.items():
        if (FREE.fullmatch(str(name)) and f"{prefix}{name}" not in used) or _is_unused(name, settings):
            continue
        if isinstance(value, Mapping):
            flat |= _flat(value, f"{prefix}{name}.", used)
        else:
            flat[f"{prefix}{name}"] = json.loads(json.dumps(value, default=str))
    return flat
