"""The inference worker's side."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import ExitStack
from typing import NamedTuple

import torch.distributed as dist

from reshard import InvalidArgument, Staged, Store, _native
from reshard._arguments import Deadline, read_timeout, refuse
from reshard._closing import Closing

from . import _keys
from ._signals import finish
from ._state import State
from ._target import Look, Target
from ._team import Team


class _Vote(NamedTuple):
    """What one rank has staged."""

    version: int
    #: Changes whenever the rank's missing or unexpected keys do.
    keys: int
    #: Whether the rank applies through code that may fail.
    may_fail: bool


class _Attempt(NamedTuple):
    """A version that this rank has staged."""

    look: Look
    staged: Staged
    #: What `Target.check_tensors` gave, if the version is about to be applied.
    checked: _native.Checked | None


class Subscriber(Closing):
    """Fills a module or a state dict with versions of a model. Use it from one thread at a time.

    Args:
        store: From `reshard.connect`.
        name: The model's name. It needn't exist yet.
        target: A module, a state dict, or a function that returns one. It is looked at on every call.
        group: The ranks of one replica. `fetch`, `stage` and `apply` are then collective: all ranks stage the
            same version, and apply it only if all have it. Without it, every rank goes its own way.
        strict: Whether missing or unexpected keys raise `KeyMismatch`. It is always raised if no key matches.
        cast: Allow casts between f32, bf16 and f16: for all tensors, or as a function of a tensor's name.

    Attributes:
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
        self.missing_keys: list[str] = []
        self.unexpected_keys: list[str] = []
        self._name, self._strict, self._team = name, strict, Team(group)
        self._compared_keys: list[int] = []
        self._reads = False
        self._target = Target(store, name, target, cast if callable(cast) else lambda _: cast, strict)

    @property
    def version(self) -> int | None:
        """The version that the target holds. It is None at first, and after a load that failed halfway."""
        return self._target.version

    def fetch(
        self, version: int | str | None = None, *, after: int | None = None, timeout: float | None = None
    ) -> int:
        """Fill the target with one version, and return its number.

        If it fails, the target is as it was, unless the target's own loading code failed. Ctrl-C leaves the
        target as it was or wholly filled, and `version` says which.

        The arguments are those of `reshard.Reader.fetch`.
        """
        attempt, may_fail = self._stage(version, after, timeout, applies=True)
        with attempt.staged:
            return self._apply(attempt, may_fail)

    def stage(
        self, version: int | str | None = None, *, after: int | None = None, timeout: float | None = None
    ) -> StagedWeights:
        """Bring a version to this host without touching the target. It takes the arguments of `fetch`."""
        return StagedWeights(self, self._stage(version, after, timeout, applies=False)[0].staged)

    def close(self) -> None:
        """Release the staged versions, and end a wait in another thread."""
        self._target.close()

    def _stage(
        self, version: int | str | None, after: int | None, timeout: float | None, *, applies: bool
    ) -> tuple[_Attempt, bool]:
        attempts: list[_Attempt] = []
        with ExitStack() as unless_returned:

            def attempt(look: Look, version: int | str | None, after: int | None) -> _Vote:
                deadline = Deadline(read_timeout(timeout, after), 0)
                staged = unless_returned.enter_context(self._target.stage(look, version, after, deadline))
                self._target.check_ties(look, staged, deadline.left())
                self._target.preload(staged, deadline.left())
                checked = self._target.check_tensors(staged, deadline.left()) if applies else None
                attempts.append(_Attempt(look, staged, checked))
                return self._vote(attempts[-1])

            def catch_up(mine: _Vote, newest: int) -> _Vote:
                if mine.version == newest:
                    return mine
                if not (version is None or isinstance(version, str)):
                    raise InvalidArgument(f"this rank asked for version {version}, and another for {newest}")
                # A second look could be a collective call of the module's, which the ranks ahead don't make.
                look, staged, _ = attempts[-1]
                staged.close()
                return attempt(look, newest, None)

            # Every rank resolves the version itself, so that none waits for another before it pulls.
            votes = self._team.agree(lambda: attempt(self._target.look(), version, after), timeout)
            newest = max(vote.version for vote in votes)
            if any(vote.version != newest for vote in votes):
                # The ranks that have the newest hold it, so it can't be deleted meanwhile.
                mine = votes[self._team.rank]
                votes = self._team.agree(lambda: catch_up(mine, newest))
            self._check_keys(votes)
            unless_returned.pop_all()
        return attempts[-1], any(vote.may_fail for vote in votes)

    def _vote(self, attempt: _Attempt) -> _Vote:
        look, staged, checked = attempt
        keys = self._target.keys
        token = hash((tuple(keys.missing), tuple(keys.unexpected), bool(keys.read)))
        runs_targets_code = look.loader is not None or not look.scan.all_direct
        return _Vote(staged.version, token, runs_targets_code or (checked is not None and checked.may_fail))

    def _check_keys(self, votes: list[_Vote]) -> None:
        """Pipeline stages hold different tensors, so a key is unexpected only if it is on every rank."""
        tokens = [vote.keys for vote in votes]
        if tokens != self._compared_keys:
            keys = self._target.keys
            reports = self._team.agree(lambda: (keys.missing, keys.unexpected, bool(keys.read)))
            missing, unexpected, reads = zip(*reports, strict=True)
            everywhere = set(keys.unexpected).intersection(*unexpected)
            self.missing_keys = list(dict.fromkeys(name for names in missing for name in names))
            self.unexpected_keys = [name for name in keys.unexpected if name in everywhere]
            self._compared_keys, self._reads = tokens, any(reads)
        lists = (self.missing_keys, self.unexpected_keys)
        _keys.check(self._name, votes[0].version, *lists, strict=self._strict, reads=self._reads)

    def _apply(self, attempt: _Attempt, may_fail: bool) -> int:
        def apply() -> None:
            finish(lambda: self._target.apply(*attempt))

        if may_fail:
            self._team.agree(apply, outcome="the ranks hold different weights until a fetch succeeds")
        else:
            apply()
        return attempt.staged.version

    def _apply_later(self, staged: Staged, timeout: float | None) -> int:
        """The target may have changed since `stage`, so the ranks vote again."""
        attempts: list[_Attempt] = []

        def check() -> _Vote:
            look = self._target.check(staged)
            attempts.append(_Attempt(look, staged, self._target.check_tensors(staged, timeout)))
            return self._vote(attempts[0])

        votes = self._team.agree(check, timeout)
        versions = [vote.version for vote in votes]
        if len(set(versions)) > 1:
            raise InvalidArgument(f"the ranks tried to apply different versions: {versions}")
        self._check_keys(votes)
        return self._apply(attempts[0], any(vote.may_fail for vote in votes))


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

    def apply(self, timeout: float | None = None) -> int:
        """Copy the version into the target as it is now, and return its number.

        `timeout` is the seconds to wait for the other ranks of the group, and to pull what the target lacks
        if it isn't as the subscriber left it.
        """
        return self._subscriber._apply_later(self._staged, timeout)

    def close(self) -> None:
        """Release the version."""
        self._staged.close()
