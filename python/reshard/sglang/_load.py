"""Which boxes of a version one rank needs, and how they get into its model.

The first version goes through host buffers and SGLang's loaders. That load teaches a map for the later ones.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, Sequence

import torch
from sglang.srt.runtime_context import get_parallel

import reshard
from reshard._engines import buffers, live
from reshard._engines.drafts import Draft, DraftLoad
from reshard._engines.follower import Follower
from reshard._engines.forms import forms_of, tensors_of
from reshard._engines.staging import buffers_for
from reshard._engines.ties import TiedHead
from reshard._torch.streams.slices import Reads, Unforeseen, sliced
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.frozen import declared

from . import _warm_up
from ._fit import Served, logger
from ._rehearsal import load, updating


class Load:
    """One rank's way to load every version that has the same tensors. Making it leaves the model as it was.

    Attributes:
        spare: A bit for each tensor, in the order of their names, whose end this rank doesn't read. If no
            rank does, the tensor is too large or unknown, and the version is of another model.
        shards: What a reader must fill.
        kept: The tensors that the versions leave out as frozen.
        map: What stands in for the loaders, once it is learnt.
    """

    def __init__(
        self, served: Served, drafts: Sequence[Draft], caches: live.Caches, info: reshard.Info
    ) -> None:
        self._caches = caches
        runner, self._served, self._layout = served.runner, served, info.layout
        self._tensors, self._forms = dict(info.tensors), forms_of(info)
        self._kind = tensors_of(info), declared(info)
        self._reads, filled = served.rehearse(info)
        self._drafts = DraftLoad(drafts, info, logger)
        self._head = TiedHead.of(runner.model, runner.model_config, info, get_parallel().tp_group)
        self._is_foreseen = True
        self.map: live.Map | None = None
        self._code = live.LoadCode()
        self.shards: list[reshard.Shard] = []
        self._buffers: list[reshard.Shard] = []
        written = {name.rpartition(".")[0] for name, (count, _) in filled.items() if count}
        #: The layers that a version leaves out as frozen.
        self._frozen = {name.rpartition(".")[0] for name in filled if declared(info)} - written
        self.kept = frozenset(it for it in filled if it.rpartition(".")[0] in self._frozen)

        used = buffers.unfamiliar(runner.model, info, served.known) | {self._head and self._head.name}
        used |= {name for name, it in self._reads.items() if _reaches_end(it) or served.may_skip(name)}
        used |= self._drafts.names
        used |= {name for name, it in self._reads.items() if _is_unread(it) and served.may_ignore(name)}
        stored = {self._stored(name) for name in self._reads if name in used}
        bits = "".join("0" if self._stored(name) in stored else "1" for name in sorted(self._reads))
        self.spare = int(bits[::-1] or "0", 2)

    def fits(self, info: reshard.Info) -> bool:
        """Whether a version has the same tensors, however its trainer cut them."""
        if info.layout != self._layout and (tensors_of(info), declared(info)) != self._kind:
            return False
        self._layout = info.layout
        return self._is_foreseen

    def refuse_spare(self, on_all_ranks: int, version: int) -> None:
        if on_all_ranks:
            name = sorted(self._reads)[on_all_ranks.bit_length() - 1]
            raise reshard.InvalidArgument(
                f"version {version} is of another model: the engine has no place, or too small a place, for "
                f"tensor {name!r}, which has the shape {self._reads[name].shape}"
            )
        self.spare = 0

    def make_buffers(self) -> None:
        """It doesn't touch the model, and may take a while."""
        for it in self._reads.values():
            it.boxes = [tuple((0, length) for length in it.shape)] if it.is_whole else it.boxes
        boxes = list({(self._stored(name), box): 0 for name, it in self._reads.items() for box in it.boxes})
        device = torch.device(self._served.runner.device)
        made = buffers_for([(box, dtype_of(self._tensors[name])) for name, box in boxes], device)
        arrays = dict(zip(boxes, made, strict=True))
        self._buffers = [
            reshard.Shard(name, it, [start for start, _ in box], self._tensors[name].shape)
            for (name, box), it in arrays.items()
        ]
        for name, it in self._reads.items():
            it.buffers = [arrays[self._stored(name), box] for box in it.boxes]
        self._buffers += self._drafts.make_buffers(device)
        self.shards = self._buffers + (self._head.shards if self._head else [])

    def check(self, version: int, follower: Follower) -> None:
        """Refuse the values that the follower has staged, if the model couldn't hold them."""
        if self._head is not None:
            self._head.check(version, follower.copy if isinstance(follower, live.LiveFollower) else None)

    @property
    def may_learn(self) -> bool:
        return self._served.is_mappable and live.may_learn(self._drafts.beside(self._served.runner.model))

    @property
    def is_in_place(self) -> bool:
        """Whether `shards` are the model's own memory."""
        return self.map is not None and self.map.is_in_place

    def reload(self) -> None:
        """Load the buffers into the model, as one of SGLang's own updates."""
        with self._writing(), self._caches.dropped():
            self._update()

    def reload_and_learn(self, info: reshard.Info) -> None:
        """Each rank learns by itself, since a pipeline's stages get their calls one after the other."""
        with self._writing(), self._caches.dropped(), self._code.noted():
            self._update()
        with self._writing():
            self.learn(info)

    def learn(self, info: reshard.Info, ahead: reshard.Held | None = None) -> None:
        runner = self._served.runner
        self.map = live.learn(
            self._drafts.beside(runner.model),
            info,
            self._buffers,
            self._update,
            self._code,
            self._caches,
            self._update,
            logger,
            of_all_ranks=lambda it: [it],
            in_place=runner.device == "cpu",
            ahead=ahead,
        )
        if self.map is not None and self.is_in_place:
            if self._head:
                self._head.go_beside(self.map.shards)
            self.shards, self._buffers = self.map.shards_and(self._head.shards if self._head else ()), []
            for it in self._reads.values():
                it.buffers = None
            self._drafts.drop_buffers()

    def patch(self, follower: Follower) -> None:
        """Write only what has changed. If the map proves unfit, drop it, and run SGLang's own update."""
        assert self.map is not None
        with self._writing():
            self.map.wait_for_the_engine()
            follower.write()
            self._caches.drop()
            try:
                if (reason := self.map.why_void()) is None:
                    return self.map.write()
            except live.Diverged as error:
                reason = self.map.end(error)
            logger.warning("reshard runs SGLang's own update, since %s", reason)
            unfit, self.map = self.map, None
            if unfit.is_in_place:
                self.make_buffers()
                unfit.copy_to(self._buffers)
            with unfit.replaced():
                self.reload()

    @contextlib.contextmanager
    def _writing(self) -> Iterator[None]:
        # A load that fails halfway leaves no weights that a later version could keep.
        self._served.is_void |= not self._frozen
        yield
        _warm_up.renew(self._served.runner)
        self._served.has_loaded(self._forms)

    @torch.no_grad()
    def _update(self, tensor: Callable[[str], torch.Tensor] | None = None) -> None:
        """Load the buffers, or else the whole tensors that `tensor` gives for their names."""
        given = ((name, tensor(name) if tensor else self._tensor(it)) for name, it in self._reads.items())
        try:
            with self._frozen_left_alone(), updating(runner := self._served.runner):
                load(runner, given)
            self._drafts.load(tensor)
        except Unforeseen:
            self._is_foreseen = False
            raise

    def _tensor(self, reads: Reads) -> torch.Tensor:
        assert reads.buffers is not None
        # A loader may keep or change a whole tensor.
        return (
            reads.buffers[0].clone() if reads.is_whole else sliced(reads, dtype_of(self._tensors[reads.name]))
        )

    def _stored(self, name: str) -> str:
        return self._tensors[name].alias_of or name

    @contextlib.contextmanager
    def _frozen_left_alone(self) -> Iterator[None]:
        """An update prepares each layer for its kernel, which would spoil one that is prepared already."""
        with contextlib.ExitStack() as stack:
            for own in (vars(self._served.runner.model.get_submodule(it)) for it in self._frozen):
                if "quant_method" in own:
                    stack.callback(own.__setitem__, "quant_method", own["quant_method"])
                    own["quant_method"] = None
            yield


def _is_unread(reads: Reads) -> bool:
    return not (reads.boxes or reads.is_whole)


def _reaches_end(reads: Reads) -> bool:
    ends = (tuple(stop for _, stop in box) for box in reads.boxes)
    return reads.is_whole or 0 in reads.shape or reads.shape in ends
