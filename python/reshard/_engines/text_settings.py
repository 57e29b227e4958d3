"""How a version turns text into tokens, samples and stops, against the files that an engine has started with.

A replica that starts later from the store gets that version's files, and both must answer alike. Meanings are
compared, since a trainer saves the same tokenizer as other bytes.
"""

from __future__ import annotations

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
TEXT_FILES = re.compile(
    rf"{VOCABULARIES.pattern}|merges\.txt|chat_template\.jinja"
    r"|(config|generation_config|tokenizer_config|special_tokens_map|added_tokens)\.json"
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
}
#: Its tokens show how a text is normalised and split, and what is put around it.
SAMPLE = " It's 12345 o'Clock,\n\n\tsaid  Zoë: 你好! "


class TextSettings:
    """Those in an engine's folder. A version leaves as they are the ones that it has no file for."""

    def __init__(self, folder: Path) -> None:
        self._files = {it.name: it.read_bytes() for it in folder.iterdir() if TEXT_FILES.fullmatch(it.name)}
        #: What each tokenizer does, by the hash of its files. It takes a second to load one.
        self._tokenizers: dict[str, dict[str, Any]] = {}

    def check(self, files: Mapping[str, bytes], version: int) -> None:
        """Refuse a version with these `TEXT_FILES`, if a cold start of it would answer otherwise."""
        if files.items() <= self._files.items():
            return
        own, given = self._tokenizer(self._files), self._tokenizer(files)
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

    def _tokenizer(self, files: Mapping[str, bytes]) -> dict[str, Any]:
        if not any(map(VOCABULARIES.fullmatch, files)):
            return {}
        own = {name: it for name, it in files.items() if name not in (CONFIG, GENERATION_CONFIG)}
        if (key := _hash(hashes_of(own))) not in self._tokenizers:
            self._tokenizers[key] = _described(files) or {"tokenizer": key}
        return self._tokenizers[key]


def _described(files: Mapping[str, bytes]) -> dict[str, Any] | None:
    """None for a tokenizer that transformers can't load by itself, since a version's code never runs."""
    with tempfile.TemporaryDirectory() as folder:
        for name, contents in files.items():
            Path(folder, name).write_bytes(contents)
        try:
            it: Any = transformers.AutoTokenizer.from_pretrained(folder, trust_remote_code=False)
            tokens = _hash([it.get_vocab(), it.encode(SAMPLE)])
        except Exception:
            return None
    return {"tokenizer": tokens, "chat_template": _hash(it.chat_template), "eos_token_id": it.eos_token_id}


def _settings(files: Mapping[str, bytes], tokenizer: Mapping[str, Any]) -> dict[str, object]:
    config, generation = (json.loads(files.get(it, b"{}")) for it in (CONFIG, GENERATION_CONFIG))
    stops: set[int] = set()
    for source in (config, config.get("text_config") or {}, generation, tokenizer):
        if (tokens := source.get("eos_token_id")) is not None:
            stops.update(tokens if isinstance(tokens, list) else [tokens])
    sampling = {it: generation[it] for it in SAMPLING if generation.get(it) not in (None, SAMPLING[it])}
    return {**tokenizer, **sampling, "eos_token_id": ",".join(map(str, sorted(stops)))}


def _hash(value: object) -> str:
    return hashes_of({"": json.dumps(value, sort_keys=True)})[""]
