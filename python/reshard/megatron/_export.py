"""Running Bridge's export for some of a model's tensors, with others in their place."""

from __future__ import annotations

import contextlib
import copy
import itertools
import operator
import sys
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any

import torch
from megatron.bridge.models.conversion.param_mapping import MegatronParamMapping

from reshard import InvalidArgument

CONVERSION = "megatron.bridge.models.conversion."
#: Bridge's modules import functions from these.
PACKAGES = (
    "megatron",
    "torch",
    "transformers",
    "huggingface_hub",
    "safetensors",
    "rich",
    "typing_extensions",
)
_VALUES = operator.methodcaller("values")


class Export:
    """Making one is a collective call, in which the pipeline's stages list their tensors.

    Attributes:
        tasks: Bridge's, one for each tensor. A position means the same on all ranks.
        own: The positions of those that this rank has a tensor for.
        current: The position of the task that Bridge is converting, or None before and after them.
    """

    def __init__(self, bridge: Any, chunks: list[Any]) -> None:
        self._bridge, self.chunks = bridge, chunks
        # The public `get_conversion_tasks` refuses a bridge that was made from a config.
        try:
            self.tasks: list[Any] = bridge._model_bridge.build_conversion_tasks(bridge.hf_pretrained, chunks)
        except ValueError as error:
            raise InvalidArgument(f"the bridge can't convert this model: {error}") from error
        self.own = [at for at, task in enumerate(self.tasks) if task.param_weight is not None]
        self.current: int | None = None
        owners = [bridge, bridge._model_bridge]
        kinds = {base for it in (*owners, *(it.mapping for it in self.tasks)) for base in type(it).__mro__}
        homes = {it.__module__ for it in kinds if it.__module__.startswith("megatron.")}
        modules = [
            it for name, it in list(sys.modules.items()) if name in homes or name.startswith(CONVERSION)
        ]
        self._holders = [*owners, *kinds, *modules]
        self._hooks = [it.export_hook for it in self.tasks if _is_others(it.export_hook)]
        self._members: list[Any] = []
        self._others: list[object] = []

    def run(
        self, positions: Iterable[int], tensor_at: Callable[[int], torch.Tensor], *, across_stages: bool
    ) -> Iterator[tuple[str, torch.Tensor]]:
        """What Bridge exports for these tasks. `tensor_at` is asked for each of this rank's in its turn."""

        def tasks() -> Iterator[Any]:
            for self.current in positions:
                task = self.tasks[self.current]
                if task.megatron_module is not None:
                    vars(task := copy.copy(task))["param_weight"] = tensor_at(self.current)
                yield task
            self.current = None

        self.current = None
        with contextlib.nullcontext() if across_stages else MegatronParamMapping.skip_pp_broadcast():
            yield from self._bridge.export_hf_weights(
                self.chunks, show_progress=False, conversion_tasks=tasks(), merge_adapter_weights=False
            )

    def others_code(self) -> list[object]:
        """What isn't from Bridge's release among its hooks, and in its classes and their modules."""
        members = list(
            filter(callable, itertools.chain.from_iterable(map(_VALUES, map(vars, self._holders))))
        )
        if members != self._members:
            self._members, self._others = members, list(filter(_is_others, members))
        return self._others + self._hooks

    def forget_tensors(self) -> None:
        """Offloading may replace the parameters, and must then free them."""
        for task in self.tasks:
            vars(task)["param_weight"] = None


def _is_others(member: object) -> bool:
    """It goes by a function's globals, since `functools.wraps` copies its module's name."""
    if (scope := getattr(member, "__globals__", None)) is not None:
        package = scope.get("__name__", "").partition(".")[0]
        if package not in PACKAGES and package not in sys.stdlib_module_names:
            return True
    inner = (getattr(member, it, None) for it in ("__wrapped__", "__func__", "func"))
    return any(_is_others(it) for it in inner if isinstance(it, FunctionType))
