"""The config of an adapter's base against a target's. The same weights compute otherwise with another."""

from __future__ import annotations

from typing import Any

import torch

from reshard import InvalidArgument
from reshard._torch.hf import pretrained as _pretrained
from reshard._torch.peft.adapters import BASE_CONFIG


class BaseSettings:
    def __init__(self) -> None:
        self._passed: tuple[bytes, dict[str, Any]] | None = None

    def check(self, contents: bytes, module: torch.nn.Module | None, version: str) -> None:
        """`contents` are those of the version's file. A base that isn't of transformers has no config."""
        if module is None or not _pretrained.has_model_within(module):
            return
        config = _pretrained.model_within(module).config
        if (contents, own := config.to_dict()) == self._passed:
            return
        # It needs transformers.
        from reshard._engines.settings import differences_from

        try:
            differences = differences_from(config, contents)
        except Exception as error:
            # Each class of config has checks of its own.
            raise InvalidArgument(f"the target can't read {BASE_CONFIG} of {version}: {error!r}") from error
        if differences:
            theirs, ours = (", ".join(it) for it in zip(*differences, strict=True))
            raise InvalidArgument(
                f"the adapter of {version} was trained on a base with {theirs}, and the target's has {ours}; "
                "open the base with the trainer's settings, or give strict=False if they are meant to differ"
            )
        self._passed = contents, own
