"""Running SGLang's loaders on tensors that have no values, to see what they read and write."""

from __future__ import annotations

import contextlib
import functools
import gc
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple, TypeAlias

import torch
from sglang.srt.eplb.expert_location import get_global_expert_location_metadata
from sglang.srt.model_executor.model_runner_components.weight_updater import _discard_pending_weight_halves
from sglang.srt.model_loader.loader import DefaultModelLoader
from sglang.srt.model_loader.utils import set_default_torch_dtype
from sglang.srt.model_loader.weight_utils import RUNAI_STREAMER_TENSOR_ATTR
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

import reshard
from reshard._engines import progress
from reshard._engines.drafts import stand_in
from reshard._engines.live.caches import outdate_derived
from reshard._torch.streams.slices import Reads, rehearsal, written_by

from . import _addresses, _constants
from ._packed_scales import unpack, unpacked
from ._transposed import turn_back

aten = torch.ops.aten

#: Gives tensors to a runner's model.
Loader: TypeAlias = Callable[[Any, Iterable[tuple[str, torch.Tensor]]], None]


class Rehearsed(NamedTuple):
    """What one rank's loaders do with some tensors."""

    reads: dict[str, Reads]
    #: For each tensor of the model's state, the bytes that they fill, and those that it has.
    filled: dict[str, tuple[int, int]]


def load(runner: Any, tensors: Iterable[tuple[str, torch.Tensor]]) -> None:
    """Run the loaders as a cold start does, but all on this thread, where a rehearsal sees them."""

    def marked() -> Iterator[tuple[str, torch.Tensor]]:
        for name, tensor in tensors:
            progress.note()
            # This says that its memory is only lent, so a loader neither keeps it nor gives it to a pool.
            setattr(tensor, RUNAI_STREAMER_TENSOR_ATTR, True)
            yield name, tensor

    dtype = runner.model_config.dtype
    with runner.weight_updater.weight_scope(), set_default_torch_dtype(dtype), _experts_found_once():
        DefaultModelLoader.load_weights_only(runner.model, marked(), torch.device(runner.device))


@contextlib.contextmanager
def updating(runner: Any) -> Iterator[None]:
    """One of SGLang's own updates, for the block to `load` in."""
    _constants.restore(runner.model)
    with _addresses.kept(runner):
        runner.weight_updater.begin_weight_update()
        try:
            turn_back(runner.model)
            with unpacked(runner.model):
                yield
        finally:
            failure = runner.weight_updater.end_weight_update(run_post_load=False)
    torch.get_device_module(runner.device).synchronize()
    outdate_derived(runner.model)
    if failure is not None:
        raise reshard.InvalidArgument(failure)


@contextlib.contextmanager
def rehearsing(runner: Any) -> Iterator[None]:
    """The same for tensors without values. The model stays as it was."""
    with _attributes_restored(runner.model), rehearsal(runner.model):
        runner.weight_updater.begin_weight_update()
        turn_back(runner.model)
        unpack(runner.model)
        yield


@contextlib.contextmanager
def _experts_found_once() -> Iterator[None]:
    """SGLang searches a table for each of an expert's tensors. No mode need see that."""
    if (table := get_global_expert_location_metadata()) is None:
        yield
        return
    theirs = table.logical_to_all_physical

    @functools.cache
    def find(*args: Any, **kwargs: Any) -> list[int]:
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
            return list(theirs(*args, **kwargs))

    table.logical_to_all_physical = lambda *args, **kwargs: list(find(*args, **kwargs))
    try:
        yield
    finally:
        del table.logical_to_all_physical


@torch.no_grad()
def rehearse(
    runner: Any, tensors: Mapping[str, tuple[tuple[int, ...], torch.dtype]], whose: str, load: Loader = load
) -> Rehearsed:
    """The model stays as it was. If a loader fails, this raises `InvalidArgument`."""
    model, reads = runner.model, {name: Reads(name, shape) for name, (shape, _) in tensors.items()}

    where = ""

    def stand_ins() -> Iterator[tuple[str, torch.Tensor]]:
        nonlocal where
        for name, (shape, dtype) in tensors.items():
            where = f" at tensor {name!r}, which has the shape {shape}"
            yield name, stand_in(reads[name], dtype)
        where = ""

    with rehearsing(runner):
        state = {name: (_storage(it), it.nbytes) for name, it in model.state_dict().items() if not it.is_meta}
        try:
            with _Writes() as writes:
                load(runner, stand_ins())
        except Exception as error:
            raise reshard.InvalidArgument(f"SGLang can't load {whose}{where}: {error!r}") from error
        _discard_pending_weight_halves(model)
        if any(it.is_kept() for it in reads.values()):
            gc.collect()
        for it in reads.values():
            it.is_whole |= it.is_kept()
    filled = {name: (min(writes.bytes_in(storage), size), size) for name, (storage, size) in state.items()}
    return Rehearsed(reads, filled)


class _Writes(TorchDispatchMode):
    """Notes the views that get values. The zeros with which a loader pads a short tensor don't count."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._views: dict[int, dict[object, int]] = defaultdict(dict)
        #: The share of each padded result that isn't padding.
        self._padded: dict[torch.UntypedStorage, float] = {}

    def bytes_in(self, storage: int) -> int:
        return sum(self._views[storage].values())

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs or {}))
        if function.is_view:
            return result
        written = written_by(function, args, kwargs or {})
        given = [it for it in tree_leaves(args[1:] if written else args) if isinstance(it, torch.Tensor)]
        if function.overloadpacket in (aten.cat, aten.pad, aten.constant_pad_nd):
            share = min(1, sum(self._share(it) * it.numel() for it in given) / (result.numel() or 1))
        elif function is aten.zero_.default or (function is aten.fill_.Scalar and args[1] == 0):
            return result
        else:
            share = min(map(self._share, given), default=1)
        for it in written if share else ():
            self._views[_storage(it)][it.storage_offset(), it.numel()] = int(share * it.nbytes)
        if share < 1 and isinstance(result, torch.Tensor) and result.is_meta:
            self._padded[result.untyped_storage()] = share
        return result

    def _share(self, tensor: torch.Tensor) -> float:
        if tensor.is_meta:
            return self._padded.get(tensor.untyped_storage(), 1)
        return float(type(tensor) is not torch.Tensor or bool(tensor.bool().any()))


@contextlib.contextmanager
def _attributes_restored(model: torch.nn.Module) -> Iterator[None]:
    """Loaders replace parameters, and leave notes on them, on layers and on layers' methods."""
    modules = list(model.modules())
    methods = filter(None, (getattr(it, "quant_method", None) for it in modules))
    tables: list[Any] = [vars(it) for it in (*modules, *methods, *model.parameters())]
    tables += [table for it in modules for table in (it._parameters, it._buffers)]
    before = [(it, dict(it)) for it in tables]
    try:
        yield
    finally:
        _discard_pending_weight_halves(model)
        for table, entries in before:
            table.clear()
            table.update(entries)


def _storage(tensor: torch.Tensor) -> int:
    return int(tensor.untyped_storage()._cdata)
