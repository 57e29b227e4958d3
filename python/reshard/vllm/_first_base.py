"""An adapter's base model against the checkpoint that the engine started from."""

from __future__ import annotations

import contextlib
import json
from typing import Any

import reshard
from reshard._engines.forms import files_of, quantisation_of
from reshard._torch.peft.adapter_files import AdapterFiles
from reshard._torch.peft.sampled import BASE_SAMPLES, Samples, differences, parsed
from reshard._torch.peft.saved_base import saved_like

from ._log import logger


class FirstBase:
    """`config` is vLLM's for the model."""

    def __init__(self, config: Any) -> None:
        self._config = config
        self._first_files = self._files()
        #: The engine doesn't serve while it reads, and most adapters have the same points.
        self._points: object = None
        self._ours: Samples = {}
        #: The paths of the adapters that had no chance to wait for an update.
        self.named_at_start: set[str] = set()

    def check(self, adapter: AdapterFiles) -> None:
        """Refuse an adapter whose trainer had other weights. The engine must still have its first."""
        if adapter.base_samples is None:
            return
        try:
            samples, base = parsed(adapter.base_samples), dict(json.loads(adapter.base_config or "{}"))
        except (TypeError, ValueError) as error:
            raise reshard.InvalidArgument(
                f"{BASE_SAMPLES} of adapter {adapter.path} has no samples of a base: {error}"
            ) from error
        # Some ways to quantise move their scales into the norms, and a later export may replace the files.
        if (
            quantisation_of(self._config)
            or base.get("quantization_config")
            or self._files() != self._first_files
        ):
            return
        if (
            points := {name: (it.shape, it.saved_as, *it.values) for name, it in samples.items()}
        ) != self._points:
            self._points, self._ours = points, saved_like(samples, self._config.model, self._config.revision)
        if difference := next(differences(samples, self._ours), None):
            problem = f"adapter {adapter.path} was trained on another base model, whose {difference}"
            if adapter.path not in self.named_at_start:
                raise reshard.InvalidArgument(
                    f"{problem}; train it on the engine's base model, or update that first"
                )
            logger.warning("%s; update the engine's base before it serves that adapter", problem)

    def _files(self) -> set[tuple[str, int]]:
        with contextlib.suppress(OSError, ValueError):
            return {
                (it.name, it.stat().st_mtime_ns) for it in files_of(self._config.model, self._config.revision)
            }
        return set()
