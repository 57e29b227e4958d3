"""Which boxes of a checkpoint one rank needs, the host buffers that they wait in, and where they go."""

from __future__ import annotations

import contextlib
import itertools
import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import psutil
import torch
from vllm.config import ModelConfig, VllmConfig, get_current_vllm_config
from vllm.distributed.parallel_state import get_tp_group
from vllm.distributed.weight_transfer.base import ParamMeta
from vllm.model_executor.model_loader.reload import check_plannable, start_reload
from vllm.utils.cpu_resource_utils import get_cgroup_memory_limit

import reshard
from reshard._engines import progress
from reshard._engines.buffers import marks_of, unfamiliar
from reshard._engines.drafts import DraftLoad
from reshard._engines.follower import Follower
from reshard._engines.forms import Form, ending, forms_of, quantisation_of, tensors_of
from reshard._engines.live import Caches, LiveFollower, LoadCode, Map, learn, may_learn
from reshard._engines.live.caches import outdate_derived
from reshard._engines.staging import buffers_for
from reshard._engines.ties import TiedHead
from reshard._torch.quantising.served import check_loaded
from reshard._torch.streams.slices import Bounds, Reads, Unforeseen, sliced
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.frozen import declared

from . import _frozen, _packing, _reload, _scores
from ._copies import Copies
from ._experts import Experts
from ._fit import check_reads, constants, head_from_embedding
from ._log import logger
from ._ranks import on_all_ranks
from ._rehearsal import UNFORESEEABLE, reads_of
from ._wrappers import unwrapped

#: A rank keeps whole tensors only within this share of its host's memory, so that eight ranks leave half.
WHOLE_SHARE = 1 / 16


class _Place(NamedTuple):
    """Where a box goes: a view of one of the model's tensors, so many bytes from its start."""

    module: str
    tensor: str
    offset_bytes: int


class Load:
    """One rank's way to load every version that has the same tensors. Making it leaves the model as it was.

    Attributes:
        shards: The host buffers, for a reader to fill.
        streamed: The tensors that have none, because their loaders need them whole and there is no room.
        forms: The tensors of those versions.
        frozen: The modules that they leave out.
        kept: The tensors in those.
        drafts: What draft models take of them. Their buffers are among the `shards`.
        proven: Whether a version has been loaded this way.
        map: What stands in for vLLM's reload, once it has been learned.
        code: It must have noted the load that `learn` follows.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        config: ModelConfig,
        device: torch.device,
        info: reshard.Info,
        known: Mapping[str, Form],
        expected: Collection[str],
        void: Collection[str],
        drafts: DraftLoad,
    ) -> None:
        self.drafts = drafts
        self._model, self._layout, self._tensors = model, info.layout, tensors_of(info)
        self._known, self._marks, self._config, self._device = known, marks_of(info), config, device
        self.map: Map | None = None
        self.code = LoadCode()
        self.shards: list[reshard.Shard] = []
        self.streamed: set[str] = set()
        #: The names under which the model is given those.
        self._streamed_as: dict[str, list[str]] = {}
        self.proven = False
        #: Buffers that may be the trainer's own, which the loader gets one by one, and may refuse.
        self._offered = unfamiliar(model, info, known)
        self.forms = {name: it for name, it in forms_of(info).items() if name not in self._offered}
        #: The parameters that the planned boxes are in, and the tensors that need nothing written.
        self._written: set[str] = set()
        #: The host buffers of tensors whose loaders do more than copy.
        self._whole: dict[str, torch.Tensor] = {}
        #: What the loaders read of the other tensors that vLLM has no plan for.
        self._sliced: list[tuple[ParamMeta, Reads]] = []
        self._declared, self.frozen = declared(info), _frozen.modules_of(model, info)
        self.kept = _frozen.names_in(model, self.frozen)

        #: One for each of the copies.
        self._places: list[_Place] = []
        self._boxes: list[tuple[ParamMeta, Bounds]] = []
        self._head = TiedHead.of(model, config, info, get_tp_group())
        self._experts = Experts(model, config, info)

        tensors = (
            it for it in _of_checkpoint(model, info) if not (self._head and it.name == self._head.name)
        )
        metas = [ParamMeta(it.name, dtype_of(it), it.shape) for it in tensors]
        #: Names that the model loads and the version lacks, each with the tensor that stands for it.
        self._stand_ins = head_from_embedding(model, config, info, known)
        for name, stored in self._stand_ins.items():
            metas.append(ParamMeta(name, dtype_of(info.tensors[stored]), info.tensors[stored].shape))
        self._own_bias = {_scores.BIAS} if _scores.takes_any_bias(model) else set()
        needed = [it for it in metas if it.name not in self._offered and it.name not in self._own_bias]
        with self._experts.expected(), _frozen.hidden(model, self.frozen):
            plan, addresses = _plan(model, needed, void)
            planned = {
                it.name: it for it in needed if plan is not None and plan.get_dest(it.name) is not None
            }
            reads = reads_of(model, config, [it for it in metas if it.name not in planned], known, self._load)
        self._unplanned = [it.name for it in metas if it.name not in planned]
        all_reads = {name: _planned_reads(plan, it) for name, it in planned.items()} | reads
        check_reads(info, {name: it.boxes for name, it in all_reads.items()}, {*expected, *self._offered})
        check_loaded(info.tensors, all_reads, f"version {info.version}")
        if self.frozen and quantisation_of(config):
            self._check_checkpoint(config)
        self._copies = self._add_boxes(plan, addresses, planned.values(), device)
        self._add_sliced([(it, reads[it.name]) for it in metas if it.name in reads], device)
        self._add_whole([it for it in metas if it.name not in planned and it.name not in reads])
        if _reload.is_direct(model):
            self._written |= constants(model) | _without_rows(model)
        self.shards += drafts.make_buffers(device)
        self._buffers = list(self.shards)
        self.shards += self._head.shards if self._head else []
        self._is_mappable = not self.streamed and not _moves_weights(get_current_vllm_config())

    def fits(self, info: reshard.Info) -> bool:
        """Whether a version has the same tensors, however its trainer cut them, and the same own buffers."""
        if info.layout != self._layout and (tensors_of(info), declared(info)) != (
            self._tensors,
            self._declared,
        ):
            return False
        if self._sliced and UNFORESEEABLE in vars(self._model):
            return False
        marks = marks_of(info)
        if marks != self._marks and unfamiliar(self._model, info, self._known) != self._offered:
            return False
        self._layout, self._marks = info.layout, marks
        return True

    @property
    def may_learn(self) -> bool:
        return self._is_mappable and may_learn(self.drafts.beside(self._model))

    @property
    def is_in_place(self) -> bool:
        """Whether `shards` are the model's own memory."""
        return self.map is not None and self.map.is_in_place

    @property
    def compares_head(self) -> bool:
        """Whether `check` reads tensors, and so takes a while."""
        return self._head is not None

    def check(self, version: int, void: Collection[str], follower: Follower | None) -> None:
        """Refuse the values that the follower has staged, if the model couldn't hold them."""
        _frozen.refuse_void(self.frozen, void)
        if self._head is not None:
            self._head.check(version, follower.copy if isinstance(follower, LiveFollower) else None)

    @contextlib.contextmanager
    def reloading(self) -> Iterator[None]:
        """A reload starts and finishes in this block."""
        try:
            with (
                _frozen.hidden(self._model, self.frozen),
                _reload.abandoned_on_failure(self._model),
                _packing.experts_packed(self._model),
            ):
                yield
        except Unforeseen:
            vars(self._model)[UNFORESEEABLE] = True
            raise

    def write(self, streamed: Iterable[tuple[str, torch.Tensor]]) -> set[str] | None:
        """Load the buffers into the model, between `start_reload` and `finish_reload`.

        Return the names of the parameters that were loaded, or None if the model doesn't tell.
        """
        self._follow_moves()
        # `finish_reload` waits for the device.
        self._copies.start()
        _reload.mark_loaded(self._model, self._written)
        if not (self._sliced or self._whole or self.streamed):
            return self._written
        # A loader may keep or change what it is given.
        copies = ((name, it.clone()) for name, it in self._whole.items())
        whole = self._renamed(streamed) if self.streamed else copies
        parts = ((meta.name, sliced(reads, meta.dtype)) for meta, reads in self._sliced)
        loaded = self._load(itertools.chain(parts, whole))
        return None if loaded is None else self._written | loaded

    @property
    def is_guarded(self) -> bool:
        """Only a load can show that these tensors are the model's, so the first is made to be taken back."""
        return not self.proven and _reload.is_direct(self._model)

    def begin(self, write: Callable[[], set[str] | None], void: Collection[str], wish: bool = False) -> bool:
        """All of a reload but its finish, which all ranks fail if one does. Return whether all `wish`."""
        with contextlib.ExitStack() as undo, on_all_ranks(wish) as wishes:
            if self.is_guarded:
                undo.enter_context(_reload.undone(self._model, void, only_on_failure=True))
            start_reload(self._model)
            loaded = write()
            if not self.proven:
                _reload.check_complete(self._model, self._config, loaded, self._known)
            _reload.keep_ties(self._model)
        return all(wishes)

    def reload(self, streamed: Iterable[tuple[str, torch.Tensor]] = ()) -> None:
        """All of vLLM's reload from the buffers, for a version that is known to fit. It asks no rank."""
        self._reload(lambda: self.write(streamed))
        self.drafts.load()

    def learn(
        self,
        info: reshard.Info,
        caches: Caches,
        of_all_ranks: Callable[[Any], list[Any]],
        ahead: reshard.Held | None,
    ) -> None:
        """For the ranks that learn together, which have just loaded this version, or else have no weights."""

        def write(tensor: Callable[[str], torch.Tensor]) -> set[str] | None:
            self._follow_moves()
            for (view, _), (meta, box) in zip(self._copies.pairs, self._boxes, strict=True):
                read = tensor(self._stored(meta.name))
                if box != tuple((0, it) for it in meta.shape):
                    read = read[tuple(slice(*it) for it in box)]
                view.copy_(read if read.shape == view.shape else read.reshape(view.shape))
            _reload.mark_loaded(self._model, self._written)
            unplanned = ((name, tensor(self._stored(name))) for name in self._unplanned)
            loaded = self._load(unplanned) if self._unplanned else set()
            return None if loaded is None else self._written | loaded

        def load(tensor: Callable[[str], torch.Tensor]) -> None:
            if self.proven:
                self._reload(lambda: write(tensor))
            else:
                with self.reloading():
                    self.begin(lambda: write(tensor), dict(self._model.named_parameters()))
                    _reload.finish(self._model, self._config, self._device)
            self.proven = True
            self.drafts.load(tensor)

        self.map = learn(
            self.drafts.beside(self._model),
            info,
            self._buffers,
            load,
            self.code,
            caches,
            self.reload,
            logger,
            of_all_ranks=of_all_ranks,
            in_place=self._device.type == "cpu",
            ahead=ahead,
            scratch=lambda: [view for view, _ in self._copies.pairs],
        )
        if self.map is not None and self.is_in_place:
            if self._head:
                self._head.go_beside(self.map.shards)
            self.shards = self.map.shards_and(self._head.shards if self._head else ())
            self._buffers, self._copies, self._sliced, self._whole = [], Copies([]), [], {}
            self._places, self._boxes, self._unplanned = [], [], []
            self.drafts.drop_buffers()

    def _reload(self, write: Callable[[], object]) -> None:
        with self.reloading():
            start_reload(self._model)
            write()
            _reload.keep_ties(self._model)
            _reload.finish(self._model, self._config, self._device)
        outdate_derived(self._model)

    def _load(self, tensors: Iterable[tuple[str, torch.Tensor]]) -> set[str] | None:
        offered: list[tuple[str, torch.Tensor]] = []
        taken: list[str] = []

        def needed() -> Iterator[tuple[str, torch.Tensor]]:
            for name, tensor in tensors:
                progress.note()
                if name in self._offered:
                    offered.append((name, tensor))
                elif name in self._own_bias:
                    _scores.load_bias(self._model, tensor)
                    taken.append(name)
                else:
                    yield name, tensor

        with unwrapped(self._model):
            with self._experts.expected():
                loaded = self._model.load_weights(needed())  # type: ignore[operator]
            taken += [name for it in offered for name in _offer(self._model, *it)]
        return None if loaded is None else {*loaded, *taken}

    def _stored(self, name: str) -> str:
        return self._stand_ins.get(name, name)

    def _renamed(self, streamed: Iterable[tuple[str, torch.Tensor]]) -> Iterator[tuple[str, torch.Tensor]]:
        for stored, tensor in streamed:
            *others, last = self._streamed_as[stored]
            yield from ((name, tensor.clone()) for name in others)
            yield last, tensor

    def _follow_moves(self) -> None:
        """Repacking a quantised weight for its kernel may give it new memory after every load."""
        tensors, pairs = _reload.loadable(self._model) if self._places else {}, []
        for (view, host), (*name, offset_bytes) in zip(self._copies.pairs, self._places, strict=True):
            tensor = tensors[tuple(name)]
            if view.data_ptr() != tensor.data_ptr() + offset_bytes:
                start = (tensor.storage_offset() * tensor.itemsize + offset_bytes) // view.itemsize
                view = view.new_empty(0).set_(tensor.untyped_storage(), start, view.shape, view.stride())
            pairs.append((view, host))
        if any(new is not old for (new, _), (old, _) in zip(pairs, self._copies.pairs, strict=True)):
            self._copies = Copies(pairs)

    def _add_boxes(
        self,
        plan: Any,
        addresses: dict[tuple[str, ...], int],
        metas: Iterable[ParamMeta],
        device: torch.device,
    ) -> Copies:
        boxes, lives = self._boxes, []
        for meta in metas:
            for write, (box, live) in zip(
                plan.entries[meta.name].writes, plan.get_dest(meta.name), strict=True
            ):
                boxes.append((meta, box))
                lives.append(live)
                offset_bytes = live.data_ptr() - addresses[write.module, write.tensor]
                self._places.append(_Place(write.module, write.tensor, offset_bytes))
                self._written.add(f"{write.module}.{write.tensor}".removeprefix("."))
        hosts = self._buffers_for(boxes, device)
        return Copies([(live, host.view(live.shape)) for live, host in zip(lives, hosts, strict=True)])

    def _add_sliced(self, tensors: list[tuple[ParamMeta, Reads]], device: torch.device) -> None:
        self._sliced = tensors
        hosts = iter(self._buffers_for([(meta, box) for meta, it in tensors for box in it.boxes], device))
        for _, reads in tensors:
            reads.buffers = [next(hosts) for _ in reads.boxes]

    def _check_checkpoint(self, config: ModelConfig) -> None:
        """The frozen layers keep whatever the loaders have made of it."""
        metas = [ParamMeta(name, dtype_of(it), it.shape) for name, it in self._known.items()]
        reads = reads_of(self._model, config, metas, self._known, self._load)
        check_loaded(self._known, reads, "its own checkpoint")

    def _buffers_for(self, boxes: list[tuple[ParamMeta, Bounds]], device: torch.device) -> list[torch.Tensor]:
        buffers = buffers_for([(box, meta.dtype) for meta, box in boxes], device)
        for (meta, box), host in zip(boxes, buffers, strict=True):
            self.shards.append(
                reshard.Shard(self._stored(meta.name), host, [start for start, _ in box], meta.shape)
            )
        return buffers

    def _add_whole(self, metas: list[ParamMeta]) -> None:
        needed = sum(math.prod(it.shape) * it.dtype.itemsize for it in metas)
        if needed > WHOLE_SHARE * min(psutil.virtual_memory().total, get_cgroup_memory_limit() or math.inf):
            logger.warning(
                "reshard has no room on each rank for %.1f GB of whole tensors. So every update reads "
                "them from the stores through a file, without deltas or the relay.",
                needed / 1e9,
            )
            for meta in metas:
                self._streamed_as.setdefault(self._stored(meta.name), []).append(meta.name)
            self.streamed = set(self._streamed_as)
        else:
            self._whole = {it.name: torch.empty(it.shape, dtype=it.dtype, device="cpu") for it in metas}
            self.shards += [reshard.Shard(self._stored(name), it) for name, it in self._whole.items()]


def _plan(
    model: torch.nn.Module, metas: list[ParamMeta], void: Collection[str]
) -> tuple[Any, dict[tuple[str, ...], int]]:
    """vLLM's load plan, or None if it refuses the model or a loader, and where the model's tensors began."""
    try:
        check_plannable(model)
        # vLLM plans only within a reload, but the boxes must be known while the old weights still serve.
        with _reload.undone(model, void):
            start_reload(model)
            addresses = {name: it.data_ptr() for name, it in _reload.loadable(model).items()}
            return _reload.plan_with_casts(model, metas), addresses
    except RuntimeError as reason:
        logger.info("reshard finds this rank's boxes without a load plan: %s", reason)
        return None, {}


def _moves_weights(config: VllmConfig) -> bool:
    """Whether the engine puts other weights at the same addresses as it serves, which no map could follow."""
    offload, parallel = config.offload_config, config.parallel_config
    is_offloaded = offload.prefetch.offload_group_size > 0 or offload.uva.cpu_offload_gb > 0
    if moves := parallel.enable_eplb or parallel.enable_elastic_ep or is_offloaded:
        logger.info("reshard runs vLLM's own reload in each update, since the engine moves its weights")
    return bool(moves)


def _planned_reads(plan: Any, meta: ParamMeta) -> Reads:
    places = plan.get_dest(meta.name)
    return Reads(meta.name, meta.shape, [box for box, _ in places], dtypes={it.dtype for _, it in places})


def _of_checkpoint(model: torch.nn.Module, info: reshard.Info) -> list[reshard.TensorInfo]:
    """The version's tensors, less the second names of those that the model has only once.

    A checkpoint leaves out a tied head, and some of vLLM's loaders refuse one.
    """
    own, tensors = {ending(name) for name, _ in model.named_parameters()}, info.tensors.values()
    found = {it.alias_of or it.name for it in tensors if ending(it.name) in own}
    return [it for it in tensors if ending(it.name) in own or (it.alias_of or it.name) not in found]


def _without_rows(model: torch.nn.Module) -> set[str]:
    """The embeddings that are so small that this rank has only padding, such as BERT's types of tokens."""
    return {
        f"{name}.weight"
        for name, module in model.named_modules()
        if hasattr(module, "shard_indices") and not module.shard_indices.num_org_elements
    }


def _offer(model: torch.nn.Module, name: str, tensor: torch.Tensor) -> set[str]:
    """Load a buffer unless the model has no place for it. Only its loader knows, since that may rename it."""
    try:
        return set(model.load_weights([(name, tensor)]) or ())  # type: ignore[operator]
    except KeyError:
        return set()
    except (ValueError, AttributeError) as error:
        if not any(it in str(error) for it in ("no module or parameter named", "has no attribute")):
            raise
        return set()
