"""The inference worker's side."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import ExitStack
from typing import NamedTuple

import torch.distributed as dist

from reshard import InvalidArgument, Staged, Store
from reshard._arguments import Deadline, read_timeout, refuse
from reshard._closing import Closing

from . import _keys
from ._state import Scan, State
from ._target import Target
from ._team import Team


class _Vote(NamedTuple):
    """What one rank has staged."""

    version: int
    #: Changes whenever the rank's missing or unexpected keys do.
    keys: int


class Subscriber(Closing):
    """Fills a module or a state dict with versions of a model. Use it from one thread at a time.

    Args:
        store: From `reshard.connect`.
        name: The model's name. It needn't exist yet.
        target: A module, a state dict, or a function that returns one. It is looked at on every call.
        group: The ranks of one replica. `fetch`, `stage` and `apply` are then collective: all ranks stage the
            same version, and apply it only if all have it. Without it, every rank goes its own way.
        strict: Whether missing or unexpected keys raise `KeyMismatch`.
        cast: Allow casts between f32, bf16 and f16: for all tensors, or as a function of a tensor's name.

    Attributes:
        version: The version that was applied last, or None.
        missing_keys: Keys of any rank's target that the last staged version lacks.
        unexpected_keys: Tensors of that version which no rank's target has.
    """

    def __init__(
        self,
        store: Store,
        name: str,
        target: State,
        *,
        group: dist.ProcessGroup | None = None,
        strict: bool = True,
        cast: bool | Callable[[str], bool] = False,
    ) -> None:
        if not (isinstance(cast, bool) or callable(cast)):
            raise refuse("cast", "True, False or a function of a name", cast)
        self.version: int | None = None
        self.missing_keys: list[str] = []
        self.unexpected_keys: list[str] = []
        self._name, self._strict, self._team = name, strict, Team(group)
        self._compared_keys: list[int] = []
        self._target = Target(store, name, target, cast if callable(cast) else lambda _: cast)

    def fetch(
        self, version: int | str | None = None, *, after: int | None = None, timeout: float | None = None
    ) -> int:
        """Fill the target with one version, and return its number. If it fails, the target is as it was.

        The arguments are those of `reshard.Reader.fetch`.
        """
        scan, staged = self._stage(version, after, timeout)
        with staged:
            return self._apply(scan, staged)

    def stage(
        self, version: int | str | None = None, *, after: int | None = None, timeout: float | None = None
    ) -> StagedWeights:
        """Bring a version to this host without touching the target. It takes the arguments of `fetch`."""
        return StagedWeights(self, self._stage(version, after, timeout)[1])

    def close(self) -> None:
        """Release the staged versions, and end a wait in another thread."""
        self._target.close()

    def _stage(
        self, version: int | str | None, after: int | None, timeout: float | None
    ) -> tuple[Scan, Staged]:
        attempts: list[tuple[Scan, Staged]] = []
        with ExitStack() as unless_returned:

            def attempt(version: int | str | None, after: int | None) -> _Vote:
                scan = self._target.look()
                staged = self._target.stage(scan, version, after, Deadline(read_timeout(timeout, after), 0))
                attempts.append((scan, unless_returned.enter_context(staged)))
                self._target.preload(staged)
                keys = self._target.keys
                return _Vote(staged.version, hash((tuple(keys.missing), tuple(keys.unexpected))))

            def catch_up(mine: _Vote, newest: int) -> _Vote:
                if mine.version == newest:
                    return mine
                if not (version is None or isinstance(version, str)):
                    raise InvalidArgument(f"this rank asked for version {version}, and another for {newest}")
                attempts[-1][1].close()
                return attempt(newest, None)

            # Every rank resolves the version itself, so that none waits for another before it pulls.
            votes = self._team.agree(lambda: attempt(version, after))
            newest = max(vote.version for vote in votes)
            if any(vote.version != newest for vote in votes):
                # The ranks that have the newest hold it, so it can't be deleted meanwhile.
                mine = votes[self._team.rank]
                votes = self._team.agree(lambda: catch_up(mine, newest))
            self._compare_keys([vote.keys for vote in votes])
            if self._strict:
                _keys.check(self._name, newest, self.missing_keys, self.unexpected_keys)
            unless_returned.pop_all()
        return attempts[-1]

    def _compare_keys(self, tokens: list[int]) -> None:
        """Pipeline stages hold different tensors, so a key is unexpected only if it is on every rank."""
        if tokens != self._compared_keys:
            keys = self._target.keys
            missing, unexpected = zip(*self._team.agree(lambda: (keys.missing, keys.unexpected)), strict=True)
            everywhere = set(keys.unexpected).intersection(*unexpected)
            self.missing_keys = list(dict.fromkeys(name for names in missing for name in names))
            self.unexpected_keys = [name for name in keys.unexpected if name in everywhere]
            self._compared_keys = tokens

    def _apply(self, scan: Scan, staged: Staged) -> int:
        self._target.apply(scan, staged)
        self.version = staged.version
        return staged.version

    def _apply_later(self, staged: Staged) -> int:
        """The target may have changed since `stage`, so the ranks vote again."""
        scans: list[Scan] = []

        def check() -> int:
            scans.append(self._target.check(staged))
            return staged.version

        versions = self._team.agree(check)
        if len(set(versions)) > 1:
            raise InvalidArgument(f"the ranks tried to apply different versions: {versions}")
        return self._apply(scans[0], staged)


class StagedWeights(Closing):
    """A version that every rank has on its host. It is held until this is closed.

    Attributes:
        info: The version's description.
        version: Its number.
        meta: What the trainer gave to `publish`, or None.
    """

    def __init__(self, subscriber: Subscriber, staged: Staged) -> None:
        self._subscriber, self._staged = subscriber, staged
        self.info, self.version, self.meta = staged.info, staged.version, staged.meta

    def apply(self) -> int:
        """Copy the version into the target as it is now, and return its number."""
        return self._subscriber._apply_later(self._staged)

    def close(self) -> None:
        """Release the version."""
        self._staged.close()
