"""The small files of a publisher's versions. Each has the model's configs as they are at its publish."""

from __future__ import annotations

import json
from collections.abc import Mapping, Sequence
from typing import Any

import torch

from reshard import InvalidArgument
from reshard._files import FILE_PREFIX, file_shards
from reshard._torch.peft.adapters import BASE_CONFIG, ONE_CONFIG
from reshard._torch.peft.digests import BASE_DIGESTS, Digests, lacking, written
from reshard._torch.tensors.state import Scan

from .pretrained import CONFIG, GENERATION_CONFIG, Family
from .stages import united

#: A writer's files keep their sizes, and one rank can't open a new writer alone. So a model's configs end
#: with this many spaces, into which they can grow.
ROOM_BYTES = 512
#: Tells `reshard export` of quantised weights that a loader would misread.
STACKS = "reshard_fp8_stacks.json"
#: No hub allows this name, so a loader fails and quotes it. It fits in the room of a config's indentation.
CHANGED_BASE = "<changed in training>"


class ModelFiles:
    """The files that the caller gave, in groups, and the model's own. A given one replaces the model's.

    Attributes:
        shards: All of them, for the writer.
    """

    def __init__(self, *given: Mapping[str, bytes | str] | None) -> None:
        self.shards = file_shards(*given)
        self._given = {it.name.removeprefix(FILE_PREFIX): it.array.tobytes() for it in self.shards}
        self._own: dict[str, bytes | str] = {}
        self._sizes: dict[str, int] = {}
        self._dtype: torch.dtype | None = None
        self._settings: object = None
        self._stages: Sequence[Mapping[str, Any]] = ()
        self._quantisation: Mapping[str, Any] | None = None
        self._for_export: Mapping[str, Any] = {}
        #: Those of the checkpoint that an adapter's config names, and whether its base is another.
        self._named_base: Digests | None = None
        self._has_new_base = False

    def add_own(self, scan: Scan, dtype: torch.dtype | None) -> None:
        """Take the files of a model that is stored as `dtype`."""
        self._dtype, self._settings, self._own = dtype, scan.settings(), scan.files(dtype)
        self.add_stages(self._stages)

    def add_stages(self, stages: Sequence[Mapping[str, Any]]) -> None:
        """Take what all ranks have `described` of their layers."""
        self._stages = stages
        self._own = united(self._own, stages) if stages else self._own
        self._write()

    def add_quantisation(self, config: Mapping[str, Any], for_export: Mapping[str, Any]) -> None:
        """Give the model's config, if that is among the files, this `quantization_config`."""
        self._quantisation = config
        self._for_export = for_export
        self._sizes.clear()
        self._write()

    def follow(self, scan: Scan) -> bool:
        """Take the model's files again if its settings have changed, and say whether they have."""
        if has_changed := self._settings is not None and scan.settings() != self._settings:
            self.add_own(scan, self._dtype)
        return has_changed

    def name_base(self, base: Digests, *, is_trusted: bool) -> None:
        """Describe an adapter's base. Its config names a checkpoint only if that has this base."""
        self._own[BASE_DIGESTS] = written(base)
        config = json.loads(self._own[ONE_CONFIG])
        if (checkpoint := config.get("base_model_name_or_path")) and not is_trusted:
            from reshard._torch.peft.saved_base import digests_in, files_of, has_config

            # A loader replicates the layers too, after which a layer's number isn't the checkpoint's.
            by_name, place = not config.get("layer_replication"), (str(checkpoint), config.get("revision"))
            if self._named_base is None:
                # An adapter brings a resized embedding with it.
                free = ["vocab_size", *([] if by_name else ["num_hidden_layers", "layer_types"])]
                is_alike = BASE_CONFIG not in self._own or has_config(*place, self._own[BASE_CONFIG], free)
                self._named_base = digests_in(files_of(*place)) if is_alike else {}
            self._has_new_base = any(lacking(base, self._named_base, by_name=by_name))
        self._write()

    def family(self) -> Family | None:
        """The model's kind, if its config is among the files."""
        return Family.of(self._config() or {})

    def config_text(self) -> str | None:
        """The model's config, if that is among the files."""
        contents = (self._own | self._given).get(CONFIG)
        return contents.decode(errors="replace") if isinstance(contents, bytes) else contents

    def _config(self) -> dict[str, Any] | None:
        """The model's config, if that is among the files."""
        if (contents := (self._own | self._given).get(CONFIG)) is None:
            return None
        try:
            return {**json.loads(contents)}
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"quantize adds to {CONFIG}, which is no JSON object: {error}") from error

    def _write(self) -> None:
        files = self._own | self._given
        if self._has_new_base and ONE_CONFIG in self._own.keys() - self._given.keys():
            # A loader would otherwise put the adapter on the base that the trainer began with.
            unnamed = json.loads(files[ONE_CONFIG]) | {"base_model_name_or_path": CHANGED_BASE}
            files[ONE_CONFIG] = json.dumps(unnamed, separators=(",", ":")).ljust(len(files[ONE_CONFIG]))
        if self._quantisation is not None and (config := self._config()) is not None:
            files[CONFIG] = json.dumps(config | {"quantization_config": self._quantisation}, indent=2) + "\n"
            if self._for_export:
                files[STACKS] = json.dumps(self._for_export)
        for name in sorted(self._own.keys() & {CONFIG, GENERATION_CONFIG} - self._given.keys()):
            files[name] = self._padded(name, files[name])
        self.shards = file_shards(files)

    def _padded(self, name: str, contents: bytes | str) -> bytes:
        data = contents.encode() if isinstance(contents, str) else contents
        size = self._sizes.setdefault(name, len(data) + ROOM_BYTES)
        if len(data) > size:
            raise InvalidArgument(
                f"the model's {name} has grown by more than {ROOM_BYTES} bytes since the Publisher was made; "
                "make a new one on every rank",
                code="tensors_changed",
            )
        return data.ljust(size)
