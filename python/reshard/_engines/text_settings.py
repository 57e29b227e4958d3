"""How a version turns text into tokens, samples and stops, against the files that an engine has started with.

A replica that starts later from the store gets that version's files, and both must answer alike. Meanings are
compared, since a trainer saves the same tokenizer as other bytes.
"""

from __future__ import annotations

import functools
import json
import re
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import transformers

import reshard
from reshard._torch.hf.pretrained import CONFIG, GENERATION_CONFIG, hashes_of

from .allowances import refuse_unless_allowed

#: A version that has none of these says nothing of its tokenizer.
VOCABULARIES = re.compile(r"tokenizer\.json|vocab\.(json|txt)|[^/]*\.(model|tiktoken)")
#: The same for its processor, which prepares images and sounds, and may have a chat template of its own.
PROCESSORS = re.compile(r"((video_)?pre)?processor_config\.json")
TEXT_FILES = re.compile(
    rf"{VOCABULARIES.pattern}|{PROCESSORS.pattern}|merges\.txt|chat_template\.(jinja|json)"
    r"|(config|generation_config|tokenizer_config|special_tokens_map|added_tokens)\.json"
    r"|additional_chat_templates/[^/]*\.jinja"
)
#: What engines take from `generation_config.json` for a request that doesn't say, with each neutral value.
SAMPLING = {
    "temperature": 1,
    "top_p": 1,
    "top_k": 0,
    "min_p": 0,
    "repetition_penalty": 1,
    "presence_penalty": 0,
    "frequency_penalty": 0,
    "max_new_tokens": None,
    "skip_special_tokens": True,
}
#: Its tokens show how a text is normalised and split, and what is put around it.
SAMPLE = " It's 12345 o'Clock,\n\n\tsaid  Zoë: 你好! "


class TextSettings:
    """Those in an engine's folder. A version leaves as they are the ones that it has no file for."""

    def __init__(self, folder: Path) -> None:
        names = (it.relative_to(folder).as_posix() for it in folder.rglob("*"))
        self._files = {it: (folder / it).read_bytes() for it in names if TEXT_FILES.fullmatch(it)}
        #: What each tokenizer and processor does, by the hash of its files. It takes a second to load one.
        self._known: dict[tuple[str, str], dict[str, Any]] = {}

    def check(self, files: Mapping[str, bytes], version: int) -> None:
        """Refuse a version with these `TEXT_FILES`, if a cold start of it would answer otherwise."""
        if files.items() <= self._files.items():
            return
        both = self._files, files
        own, given = (self._part("tokenizer", it) if _has(VOCABULARIES, it) else {} for it in both)
        if own and given and all(_has(PROCESSORS, it) for it in both):
            own, given = own | self._part("processor", self._files), given | self._part("processor", files)
        try:
            ours = _settings(self._files, own or given)
            theirs = _settings({**self._files, **files}, given or own)
        except (AttributeError, TypeError, ValueError) as error:
            raise reshard.InvalidArgument(
                f"the engine can't read {GENERATION_CONFIG} of version {version}: {error!r}"
            ) from error
        differences = {
            f"{name}={theirs.get(name, '')}": f"it has {name}={theirs.get(name)}, and not {ours.get(name)}"
            for name in sorted(ours.keys() | theirs.keys())
            if ours.get(name) != theirs.get(name)
        }
        problem = f"version {version} treats text otherwise than the one that this replica started from"
        refuse_unless_allowed(differences, problem, "restart the replica, which then takes the new files")

    def _part(self, kind: str, files: Mapping[str, bytes]) -> dict[str, Any]:
        own = {name: it for name, it in files.items() if name not in (CONFIG, GENERATION_CONFIG)}
        if (key := (kind, _hash(hashes_of(own)))) not in self._known:
            self._known[key] = _described(kind, files) or dict([key])
        return self._known[key]


def _has(names: re.Pattern[str], files: Mapping[str, bytes]) -> bool:
    return any(map(names.fullmatch, files))


def _described(kind: str, files: Mapping[str, bytes]) -> dict[str, Any] | None:
    """None for what transformers can't load by itself, since a version's code never runs."""
    with tempfile.TemporaryDirectory() as folder:
        for name, contents in files.items():
            (path := Path(folder, name)).parent.mkdir(exist_ok=True)
            path.write_bytes(contents)
        try:
            return _tokenizer(folder) if kind == "tokenizer" else _processor(folder)
        except Exception:
            return None


def _tokenizer(folder: str) -> dict[str, Any]:
    it: Any = transformers.AutoTokenizer.from_pretrained(folder, trust_remote_code=False)
    tokens = _hash([it.get_vocab(), it.encode(SAMPLE)])
    return {"tokenizer": tokens, "chat_template": _hash(it.chat_template), "eos_token_id": it.eos_token_id}


def _processor(folder: str) -> dict[str, Any]:
    """It is saved and loaded again as by a trainer, which gives an older release's settings today's names."""
    kind: Any = transformers.AutoProcessor
    load = functools.partial(kind.from_pretrained, trust_remote_code=False, local_files_only=True)
    load(folder).save_pretrained(again := Path(folder, "again"))
    it = load(again)
    return {"processor": _hash(json.loads(it.to_json_string())), "chat_template": _hash(it.chat_template)}


def _settings(files: Mapping[str, bytes], tokenizer: Mapping[str, Any]) -> dict[str, object]:
    config, generation = (json.loads(files.get(it, b"{}")) for it in (CONFIG, GENERATION_CONFIG))
    sampling = {it: generation[it] for it in SAMPLING if generation.get(it) not in (None, SAMPLING[it])}
    text = config.get("text_config") or {}
    # SGLang stops at the tokens of all files, and vLLM takes those of `config.json` only for lack of others.
    chosen = generation if GENERATION_CONFIG in files else config if _stops(config) else text
    stops = {
        "eos_token_id": _stops(config, text, generation, tokenizer),
        "generation_config.eos_token_id": _stops(chosen, tokenizer),
    }
    return {**tokenizer, **sampling, **stops}


def _stops(*sources: Mapping[str, Any]) -> str:
    given = (tokens for it in sources if (tokens := it.get("eos_token_id")) is not None)
    stops = {it for own in given for it in (own if isinstance(own, list) else [own])}
    return ",".join(map(str, sorted(stops)))


def _hash(value: object) -> str:
    return hashes_of({"": json.dumps(value, sort_keys=True)})[""]
