"""The draft models that an engine builds from its target's checkpoint. See `journal/draft-models.md`.

A version has all of a draft's own weights, or none. What it shares with the target, only the target loads.
"""

from __future__ import annotations

import abc
import contextlib
import copy
import gc
import logging
import math
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, TypeAlias

import torch

import reshard
from reshard._torch.streams.slices import Reads, sliced
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.frozen import declared, is_within

from . import progress
from .staging import buffers_for

Tensors: TypeAlias = Iterable[tuple[str, torch.Tensor]]

#: A draft may load copies of these, which a version has even if it has no layers for the draft.
OF_THE_TARGET = re.compile(r"embed_tokens|lm_head")


class Draft(abc.ABC):
    """One draft model, and its engine's way to load it.

    Attributes:
        shared: The paths of its modules whose parameters are all among the `borrowed`.
        is_void: Whether it has never had weights, as after a dummy start.
    """

    def __init__(self, model: torch.nn.Module, borrowed: Collection[torch.Tensor], *, is_void: bool) -> None:
        self.model, self.is_void = model, is_void
        self._beside: dict[tuple[Draft, ...], torch.nn.Module] = {}
        self.shared: list[str] = []
        for path, module in model.named_modules(remove_duplicate=False):
            own = list(module.parameters())
            if own and all(it in borrowed for it in own) and not is_within(path, self.shared):
                self.shared.append(path)

    @abc.abstractmethod
    def rehearse(self, tensors: Tensors) -> None:
        """Run its loader, and leave it as it was."""

    @abc.abstractmethod
    def check(self, info: reshard.Info, names: Collection[str]) -> None:
        """Raise `InvalidArgument` unless these tensors of the version are all that it needs."""

    @abc.abstractmethod
    def load(self, tensors: Tensors) -> None:
        """The engine's whole update of it."""

    @contextlib.contextmanager
    def keeping(self, paths: Collection[str]) -> Iterator[None]:
        """In the block these modules count as shared, so that they need no tensor and stay as they are."""
        shared = self.shared
        self.shared = [*shared, *(it for it in paths if not is_within(it, shared))]
        try:
            yield
        finally:
            self.shared = shared

    @contextlib.contextmanager
    def shielded(self) -> Iterator[None]:
        """In the block its loader finds the shared modules, and what it gives them goes nowhere."""
        with contextlib.ExitStack() as stack:
            for path, _, name in (it.rpartition(".") for it in self.shared):
                parent = self.model.get_submodule(path)
                sink = _sink(getattr(parent, name))
                tables: list[Any] = [parent._modules, vars(parent)]
                for table in (it for it in tables if name in it):
                    stack.callback(table.__setitem__, name, table[name])
                    table[name] = sink
            yield


class DraftLoad:
    """What one rank's drafts take of every version that has the same tensors. Making it changes no model.

    Attributes:
        names: Those tensors.
    """

    def __init__(self, drafts: Sequence[Draft], info: reshard.Info, log: logging.Logger) -> None:
        self._tensors = info.tensors
        self._reads: dict[Draft, dict[str, Reads]] = {}
        self._frozen: dict[Draft, list[str]] = {}
        for draft in drafts:
            if reads := _reads_of(draft, info):
                self._frozen[draft] = _frozen_copies(draft, info, reads)
                with draft.keeping(self._frozen[draft]):
                    draft.check(info, reads)
                self._reads[draft] = reads
            elif draft.is_void:
                raise reshard.InvalidArgument(
                    f"version {info.version} has no layers for the engine's draft model, which has had no "
                    "weights since its dummy start; publish the MTP layers too, start the engine from a "
                    "checkpoint that has them, or serve without the draft"
                )
            else:
                log.warning(
                    "version %d has no layers for the draft model, which keeps its own. Answers stay right, "
                    "but fewer of its tokens are accepted as the target moves on",
                    info.version,
                )
        self.names = {name for it in self._reads.values() for name in it}

    def beside(self, target: torch.nn.Module) -> torch.nn.Module:
        """A module that has all that a version writes to. It is the same for each load of these drafts."""
        if not self._reads:
            return target
        drafts = tuple(self._reads)
        both = torch.nn.ModuleDict(
            {"target": target, "drafts": torch.nn.ModuleList(it.model for it in drafts)}
        )
        return drafts[0]._beside.setdefault(drafts, both)

    def make_buffers(self, device: torch.device) -> list[reshard.Shard]:
        """For a reader to fill."""
        shards = []
        every = [it for reads in self._reads.values() for it in reads.values()]
        boxes = [(box, dtype_of(self._tensors[it.name])) for it in every for box in it.boxes]
        made = iter(buffers_for(boxes, device) if boxes else ())
        for it in every:
            it.buffers = [next(made) for _ in it.boxes]
            for box, array in zip(it.boxes, it.buffers, strict=True):
                shards.append(reshard.Shard(it.name, array, [start for start, _ in box], it.shape))
        return shards

    def drop_buffers(self) -> None:
        for reads in self._reads.values():
            for it in reads.values():
                it.buffers = None

    def load(self, tensor: Callable[[str], torch.Tensor] | None = None) -> None:
        """Load the buffers, or else the whole tensors that `tensor` gives for their names."""
        for draft, reads in self._reads.items():
            given = ((name, tensor(name) if tensor else self._buffered(it)) for name, it in reads.items())
            with draft.keeping(self._frozen[draft]):
                draft.load(progress.noting(given))
            draft.is_void = False

    def _buffered(self, reads: Reads) -> torch.Tensor:
        assert reads.buffers is not None
        # A loader may keep or change a whole tensor.
        if reads.is_whole:
            return reads.buffers[0].clone()
        return sliced(reads, dtype_of(self._tensors[reads.name]))


def is_one_checkpoint(draft: str, target: str) -> bool:
    """Each is a folder, or a model of the hub."""
    return os.path.realpath(draft) == os.path.realpath(target)


def stand_in(reads: Reads, dtype: torch.dtype) -> torch.Tensor:
    """For a rehearsal. Loaders take a single number out of its tensor, so that one has a value."""
    reads.is_whole = math.prod(reads.shape) == 1
    return torch.ones(reads.shape, dtype=dtype) if reads.is_whole else sliced(reads, dtype)


def _reads_of(draft: Draft, info: reshard.Info) -> dict[str, Reads]:
    """What its loader takes of a version. It is empty if that has no layer for it."""
    reads = {name: Reads(name, it.shape) for name, it in info.tensors.items()}
    at: str | None = None

    def stand_ins() -> Iterator[tuple[str, torch.Tensor]]:
        nonlocal at
        for at in reads:
            yield at, stand_in(reads[at], dtype_of(info.tensors[at]))
        at = None

    def has_layers() -> bool:
        return any(it.boxes and not OF_THE_TARGET.search(name) for name, it in reads.items())

    try:
        with torch.no_grad():
            draft.rehearse(progress.noting(stand_ins()))
    except Exception as error:
        # Some loaders end by refusing a checkpoint that had nothing for them.
        if at is None and not has_layers():
            return {}
        where = "" if at is None else f" at tensor {at!r}, which has the shape {reads[at].shape}"
        raise misfit(info, f"its loader fails{where}: {error!r}") from error
    if not has_layers():
        return {}
    if any(it.is_kept() for it in reads.values()):
        gc.collect()
    for it in reads.values():
        it.is_whole |= it.is_kept()
        it.boxes = [tuple((0, length) for length in it.shape)] if it.is_whole else it.boxes
    return {name: it for name, it in reads.items() if it.boxes}


def _frozen_copies(draft: Draft, info: reshard.Info, read: Collection[str]) -> list[str]:
    """Its own copies of an embedding or a head that the version leaves out, as on a pipeline's last stage."""
    left_out = {found[0] for it in declared(info) if (found := OF_THE_TARGET.search(it))}
    left_out -= {found[0] for it in read if (found := OF_THE_TARGET.search(it))}
    return [path for path, _ in draft.model.named_modules() if path.rpartition(".")[2] in left_out]


def misfit(info: reshard.Info, reason: object) -> reshard.InvalidArgument:
    return reshard.InvalidArgument(
        f"version {info.version} doesn't fit the engine's draft model, so publish all of its layers as the "
        f"engine's checkpoint has them, or none: {reason}"
    )


def _sink(module: torch.nn.Module) -> torch.nn.Module:
    def without_values(it: torch.Tensor) -> torch.Tensor:
        made = torch.nn.Parameter(torch.empty(it.shape, dtype=it.dtype, device="meta"), requires_grad=False)
        vars(made)["weight_loader"] = lambda *_, **__: None
        return made

    own = vars(sink := copy.copy(module))
    own["_parameters"] = {
        name: it if it is None else without_values(it) for name, it in module._parameters.items()
    }
    own["_modules"] = {name: it and _sink(it) for name, it in module._modules.items()}
    own["_buffers"], own["quant_method"] = {}, None
    return sink
