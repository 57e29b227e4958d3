"""One rank's reader, kept in step with its target's tensors and the versions' keys."""

from __future__ import annotations

from collections.abc import Callable

from reshard import Info, InvalidArgument, NotFound, Reader, Staged, Store
from reshard._arguments import Deadline

from ._binding import Binding
from ._keys import Keys, match
from ._state import Entry, Scan, State


class Target:
    """It makes no collective call. The reader is opened at once, so that the host knows its demand early."""

    keys: Keys

    def __init__(self, store: Store, model: str, state: State, cast: Callable[[str], bool]) -> None:
        self._store, self._model, self._state, self._cast = store, model, state, cast
        self._open: tuple[Reader, Binding] | None = None
        #: The version whose tensors `keys` were matched with.
        self._matched: Info | None = None
        #: The version that is already in the host buffers.
        self._preloaded: Staged | None = None
        scan = Scan(state)
        self._bind(scan, scan.entries(), None)

    def look(self) -> Scan:
        """Notice tensors that were replaced. If their boxes changed too, this closes staged versions."""
        _, binding = self._opened()
        scan = Scan(self._state)
        if scan.fingerprint != binding.fingerprint:
            self._bind(scan, scan.entries(), self._matched)
        return scan

    def stage(self, scan: Scan, version: int | str | None, after: int | None, deadline: Deadline) -> Staged:
        """Stage the target's boxes of those tensors that the version has."""
        try:
            staged = self._opened()[0].stage(version, after=after, timeout=deadline.left())
        except NotFound:
            # A hold tells a missing tensor from a missing version.
            return self._stage_matched(scan, version, after, deadline)
        if self._matched is not None and staged.info.layout == self._matched.layout:
            return staged
        keys = match(self._entries, staged.info)
        if keys.read.keys() == self.keys.read.keys():
            self.keys, self._matched = keys, staged.info
            return staged
        with staged:
            return self._stage_matched(scan, staged.version, None, deadline)

    def preload(self, staged: Staged) -> None:
        """Do the part of applying that the accelerator's tensors don't notice."""
        if self._opened()[1].all_mirrored:
            self._preloaded = None
            staged.apply()
            self._preloaded = staged

    def check(self, staged: Staged) -> Scan:
        """Do every check that applying `staged` could fail."""
        reader, _ = self._opened()
        scan = self.look()
        if self._opened()[0] is not reader:
            raise InvalidArgument(
                "the target's names, shapes, dtypes or cuts changed after stage(); stage again"
            )
        # Copying nothing raises if it is closed.
        staged.copy([])
        return scan

    def apply(self, scan: Scan, staged: Staged) -> None:
        if self._preloaded is not staged:
            self._preloaded = None
            staged.apply()
        self._opened()[1].upload(scan)

    def close(self) -> None:
        opened, self._open, self._preloaded = self._open, None, None
        if opened:
            opened[0].close()

    def _opened(self) -> tuple[Reader, Binding]:
        if self._open is None:
            raise InvalidArgument("the subscriber is closed")
        return self._open

    def _stage_matched(
        self, scan: Scan, version: int | str | None, after: int | None, deadline: Deadline
    ) -> Staged:
        with self._store.hold(self._model, version, after=after, timeout=deadline.left()) as held:
            self._bind(scan, self._entries, held.info)
            return self._opened()[0].stage(held.version, timeout=deadline.left())

    def _bind(self, scan: Scan, entries: dict[str, Entry], info: Info | None) -> None:
        reader, old = self._open or (None, None)
        keys = match(entries, info)
        binding = Binding(scan, keys.read, lambda name: {"cast": bool(self._cast(name))}, old)
        if reader is not None and old is not None and not binding.differences(old):
            reader.rebind(binding.shards)
        else:
            reader = self._store.reader(self._model, binding.shards)
            self.close()
        self._open, self._preloaded = (reader, binding), None
        self._entries, self.keys, self._matched = entries, keys, info
