"""Whole tensors by name, for engines that only have `load_weights`."""

from __future__ import annotations

import functools
import math
import os
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Literal

import torch

from reshard import Held, InvalidArgument, NotFound, Shard, Store, TensorInfo, _native
from reshard._arguments import natural, refuse, selector
from reshard._torch.tensors.dtypes import dtype_of

from .spool import Spool

#: Large enough to move in bulk, and small beside a host's memory.
BATCH_BYTES = 256 << 20

# The engines that `iter_weights` feeds, by model and name. They stay listed until their store is closed.
_listings: weakref.WeakKeyDictionary[Store, dict[tuple[str, str], _native.Listing]] = (
    weakref.WeakKeyDictionary()
)


def iter_weights(
    store: Store,
    model: str,
    version: int | str | None = None,
    *,
    name: str | None = None,
    keep: Callable[[str], bool] | None = None,
    batch_bytes: int = BATCH_BYTES,
    spool: bool | str | os.PathLike[str] = True,
    timeout: float | None = None,
) -> Iterator[tuple[str, torch.Tensor]]:
    """Yield (name, whole tensor) for one version, which is held until the iterator ends or is closed.

    The tensors are new, in host memory, and the caller's to keep. All are read from the stores before the
    first is yielded, so a failure leaves the engine as it was.

    Args:
        store: From `reshard.connect`.
        model: The model's name.
        version: A number or a pin's name. The default is the latest when the iteration starts.
        name: What `Store.readers` lists the engine as, until the store is closed. It has no version from the
            first tensor on, and this one once the iterator has ended. The default is `HOSTNAME:PID`.
        keep: Says by name which tensors to read. The default is all, tied ones under each of their names.
        batch_bytes: How much to read at once. It needs twice this, or twice the largest tensor, in memory.
        spool: The folder in which more than one batch waits, by default one for temporary files. With False
            each batch is read when it is needed, and a failure leaves the engine partly loaded.
        timeout: Seconds for each batch.
    """
    limit = natural("batch_bytes", batch_bytes)
    if not isinstance(spool, bool | str | os.PathLike):
        raise refuse("spool", "True, False or a folder", spool)
    listings, key = _listings.setdefault(store, {}), (model, store._reader_name(name))
    # Without a spool the engine is partly loaded while the reads go on, so the version must not yield.
    tenure: Literal["until closed", "lease"] = "until closed" if spool is False else "lease"
    has_begun = False
    # It may have state, so it is asked once for each name.
    keep = None if keep is None else functools.cache(keep)

    def handed_over(item: tuple[str, torch.Tensor]) -> tuple[str, torch.Tensor]:
        nonlocal has_begun
        has_begun = True
        listing.set(None)
        listing.begin(held.version, True)
        return item

    while True:
        with store._hold(model, selector(version), tenure, timeout) as held:
            if keep is not None and not any(map(keep, held.info.tensors)):
                raise InvalidArgument(
                    f"`keep` takes none of the tensors of version {held.version} of model {model!r}, such as "
                    f"{min(held.info.tensors, default=None)!r}, so nothing would be loaded"
                )
            listing = listings.get(key) or listings.setdefault(key, store._listing(*key, timeout=timeout))
            listing.begin(held.version, False)
            try:
                # A loop's variable would keep each tensor alive after the caller has dropped it.
                yield from map(handed_over, whole_tensors(held, keep, limit, timeout, spool))
            except NotFound:
                if has_begun or store.info(model, version, timeout=timeout).version == held.version:
                    raise
                continue
            listing.set(held.version)
            return


def whole_tensors(
    held: Held,
    keep: Callable[[str], bool] | None,
    batch_bytes: int,
    timeout: float | None,
    spool: bool | str | os.PathLike[str] = False,
) -> Iterator[tuple[str, torch.Tensor]]:
    """What `iter_weights` yields, for an adapter that has the version held and lists itself."""
    wanted = [tensor for tensor in held.info.tensors.values() if keep is None or keep(tensor.name)]
    batches = list(_batches(wanted, batch_bytes))
    if spool is False or len(batches) < 2:
        yield from _read(held, batches, timeout)
        return
    with Spool(sum(map(_size, wanted)), None if spool is True else spool) as waiting:

        def taken(tensor: TensorInfo) -> tuple[str, torch.Tensor]:
            if not waiting.take((shard := _room(tensor)).array):
                held.read([shard], timeout=timeout)
            return shard.name, shard.array

        for _, values in _read(held, batches, timeout):
            waiting.put(values)
            del values
        yield from map(taken, wanted)


def _read(
    held: Held, batches: Iterable[list[TensorInfo]], timeout: float | None
) -> Iterator[tuple[str, torch.Tensor]]:
    for batch in batches:
        shards = deque(map(_room, batch))
        held.read(shards, timeout=timeout)
        while shards:
            yield shards[0].name, shards.popleft().array


def _room(tensor: TensorInfo) -> Shard:
    return Shard(tensor.name, torch.empty(tensor.shape, dtype=dtype_of(tensor), device="cpu"))


def _size(tensor: TensorInfo) -> int:
    return math.prod(tensor.shape) * dtype_of(tensor).itemsize


def _batches(tensors: Iterable[TensorInfo], limit: int) -> Iterator[list[TensorInfo]]:
    batch: list[TensorInfo] = []
    total = 0
    for tensor in tensors:
        size = _size(tensor)
        if batch and total + size > limit:
            yield batch
            batch, total = [], 0
        batch.append(tensor)
        total += size
    if batch:
        yield batch
