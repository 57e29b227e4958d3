"""Publish and fetch trees of sharded `jax.Array`s. Every process of a job makes each call.

A leaf's name is its path in the tree, joined with dots.
"""

from __future__ import annotations

import secrets
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import jax
import numpy as np
from numpy.typing import NDArray

from reshard import Commit, InvalidArgument, LastRead, Shard, Staged, Store, _native, _replica

from ._arguments import flag
from ._closing import Closing, ClosingAfterCommits
from ._jax_votes import Calls

__all__ = ["Publisher", "Subscriber"]

#: For each axis, where a box starts and stops.
_Box = tuple[tuple[int, int], ...]


class Publisher(ClosingAfterCommits):
    """Publishes trees that have the names, shapes, dtypes and shardings of `like`.

    `store_as` is the dtype in which f32, bf16 and f16 leaves are stored. Unless `allow_nonfinite`, a step
    fails on every process if it has a NaN, or if a finite weight has become infinite. The rest is as for
    `Store.writer`.
    """

    def __init__(
        self,
        store: Store,
        model: str,
        like: Any,
        *,
        store_as: object = None,
        run: str | None = None,
        allow_nonfinite: bool = False,
        timeout: float | None = None,
    ) -> None:
        self._store_as, rank = store_as, jax.process_index()
        shards: list[Shard] = []

        def prepare() -> str:
            flag("allow_nonfinite", allow_nonfinite)
            shards.extend(self._shards(like, has_values=False))
            return store.launch()

        with Calls().call(timeout) as call:
            launches = call.agree(prepare, final=True)
        seat = (rank, len(launches), launches[0], run)
        self._writer = store._writer(model, shards, seat, None, timeout, "continues")
        if not allow_nonfinite:
            self._writer._native.refuse_divergence()

    def publish(self, tree: Any, **options: Any) -> Commit:
        """Copy this process's shards, and return. It takes the options of `Writer.publish`."""
        return self._writer.publish(self._shards(tree, has_values=True), **options)

    def close(self, timeout: float | None = None) -> None:
        """Wait until the last version is saved, and end the group."""
        self._writer.close(timeout)

    def _shards(self, tree: Any, *, has_values: bool) -> Iterator[Shard]:
        """A writer keeps the shards that it was opened with, so those have no memory."""
        leaves = _leaves(tree, (jax.Array,))
        own = [
            (name, it) for name, leaf in leaves.items() for it in leaf.addressable_shards if not it.replica_id
        ]
        for _, shard in own if has_values else ():
            shard.data.copy_to_host_async()
        for name, shard in own:
            leaf = leaves[name]
            store_as = self._store_as if _is_castable(leaf) else None
            offset = [start for start, _ in _box(shard.index, leaf.shape)]
            array = np.broadcast_to(shard.data if has_values else np.zeros((), leaf.dtype), shard.data.shape)
            yield Shard(name, array, offset, leaf.shape, store_as=store_as)


class Subscriber(Closing):
    """Fetches trees like `like`, whose leaves are arrays or `jax.ShapeDtypeStruct`s with a sharding.

    It keeps this process's shards in host memory, so only changes cross the network. With `cast`,
    f32, bf16 and f16 leaves may have another dtype than the stored one. The rest is as for `Store.reader`.
    The processes that give the same `model` are listed as one reader, under the `name` of the first.
    """

    def __init__(
        self,
        store: Store,
        model: str,
        like: Any,
        *,
        cast: bool = False,
        name: str | None = None,
        timeout: float | None = None,
    ) -> None:
        self._structure, self._calls = jax.tree.structure(like), Calls()

        def prepare(rank: int, listed_as: str, group: int) -> None:
            leaves = _leaves(like, (jax.Array, jax.ShapeDtypeStruct))
            self._leaves = [_HostLeaf(key, it) for key, it in leaves.items()]
            shards = [it for leaf in self._leaves for it in leaf.shards(cast)]
            # The host's copies may have a version of which no tree could be made.
            self._reader = store._unlisted_reader(model, shards, timeout)
            place = rank, len(peers)
            self._listing: _native.Listing | None = store._listing(model, listed_as, *place, timeout, group)
            self._reader._native.trace_to(self._listing)

        with self._calls.call(timeout) as call:
            # Workers may have one name, so the list tells them apart by a number.
            notes = call.agree(lambda: (model, store._reader_name(name), secrets.randbits(64)))
            models = [note[0] for note in notes]
            #: For each process, the first that reads its model.
            self._models = [models.index(it) for it in models]
            peers = [process for process, it in enumerate(models) if it == model]
            call.agree(lambda: prepare(peers.index(jax.process_index()), *notes[peers[0]][1:]), final=True)

    @property
    def last_read(self) -> LastRead | None:
        """What the last version has cost this process."""
        return self._reader.last_read

    def fetch(
        self,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        timeout: float | None = None,
    ) -> tuple[int, Any]:
        """Return a version's number and a new tree. It takes the arguments of `Reader.fetch`.

        The processes that read one model get the same version, or else all processes raise. One that has
        finished its part needs process 0 to learn the outcome, and waits for that even past `timeout`.
        """
        found: list[Staged] = []
        arrays: list[jax.Array] = []

        def stage(preferred: int | None) -> int:
            if preferred is None:
                staged = self._reader.stage(
                    version, after=after, changed_from=changed_from, lease=True, timeout=timeout
                )
            else:
                found[-1].close()
                # The next poll continues only work under its own selector, and a number means no other.
                is_number = not isinstance(version, str | None)
                choice = preferred if is_number else version, after, changed_from
                staged = self._reader._stage(*self._reader._select(*choice, timeout), True, preferred)
            held.push(staged._leave_vote)
            found.append(staged)
            return staged.version

        def ballots(numbers: list[int]) -> list[_replica.Ballot]:
            return [_replica.Ballot(it, None, model) for it, model in zip(numbers, self._models, strict=True)]

        def make_tree() -> None:
            found[-1].apply(timeout)
            # The next fetch overwrites the host's copies.
            arrays.extend(it.block_until_ready() for it in [leaf.upload() for leaf in self._leaves])

        with ExitStack() as held, self._calls.call(timeout) as call:
            rank = jax.process_index()
            number = _replica.agree(call.agree, rank, stage, ballots)[rank]
            call.agree(make_tree, final=True)
        if self._listing is not None:
            self._listing.set(number)
        return number, jax.tree.unflatten(self._structure, arrays)

    def close(self) -> None:
        """Close the reader. Trees that were fetched stay valid."""
        self._listing = None
        self._reader.close()


class _HostLeaf:
    """One leaf's boxes in host memory. Devices that have the same box share it."""

    def __init__(self, name: str, like: Any) -> None:
        if like.sharding is None:
            raise InvalidArgument(f"leaf {name!r} has no sharding; give its ShapeDtypeStruct one")
        if (narrowed := jax.dtypes.canonicalize_dtype(like.dtype)) != like.dtype:
            raise InvalidArgument(
                f"leaf {name!r} is {like.dtype}, which JAX would narrow to {narrowed}; set jax_enable_x64"
            )
        self._name, self._shape, self._sharding = name, like.shape, _on_devices(name, like.sharding)
        indices = self._sharding.addressable_devices_indices_map(like.shape)
        self._boxes = {device: _box(index, like.shape) for device, index in indices.items()}
        self._arrays = {
            box: np.empty([stop - start for start, stop in box], like.dtype) for box in self._boxes.values()
        }
        self._dtype = like.dtype

    def shards(self, cast: bool) -> Iterator[Shard]:
        for box, array in self._arrays.items():
            yield Shard(
                self._name, array, [start for start, _ in box], self._shape, cast=cast and _is_castable(array)
            )

    def upload(self) -> jax.Array:
        # An array on a CPU may keep the memory that it was made from.
        is_on_cpu = any(device.platform == "cpu" for device in self._boxes)

        def values(index: Any) -> NDArray[Any]:
            array = self._arrays[_box(index, self._shape)]
            return array.copy() if is_on_cpu else array

        return jax.make_array_from_callback(self._shape, self._sharding, values, self._dtype)


def _leaves(tree: Any, kinds: tuple[type, ...]) -> dict[str, Any]:
    leaves: dict[str, Any] = {}
    for path, leaf in jax.tree.leaves_with_path(tree):
        name = jax.tree_util.keystr(path, simple=True, separator=".")
        if name in leaves:
            raise InvalidArgument(f"two leaves have the name {name!r}")
        leaves[name] = leaf
        if not isinstance(leaf, kinds):
            raise InvalidArgument(f"leaf {name!r} is a {type(leaf).__name__}, not a jax.Array")
        if jax.numpy.issubdtype(leaves[name].dtype, jax.dtypes.prng_key):
            raise InvalidArgument(f"leaf {name!r} is a random key; use jax.random.key_data for it")
    return leaves


def _box(index: tuple[slice, ...], shape: tuple[int, ...]) -> _Box:
    return tuple(axis.indices(length)[:2] for axis, length in zip(index, shape, strict=True))


def _is_castable(array: Any) -> bool:
    return array.dtype in (np.float32, jax.numpy.bfloat16, np.float16)


def _on_devices(name: str, sharding: Any) -> Any:
    """`jax.eval_shape` gives the current mesh without its devices."""
    if not isinstance(mesh := getattr(sharding, "mesh", None), jax.sharding.AbstractMesh):
        return sharding
    current = jax.sharding.get_mesh()
    if current.empty or current.shape_tuple != mesh.shape_tuple:
        raise InvalidArgument(
            f"leaf {name!r} is sharded over {mesh}, which has no devices; make the Subscriber under "
            "jax.set_mesh of such a mesh, or give the leaf a sharding with devices"
        )
    return sharding.update(mesh=current)
