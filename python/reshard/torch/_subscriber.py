"""The inference worker's side."""

from __future__ import annotations

import secrets
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from typing import NamedTuple

import torch.distributed as dist

from reshard import LastRead, NotFound, Staged, Store, _replica
from reshard._arguments import (
    TRANSFER_TIMEOUT,
    Choice,
    Deadline,
    assumed,
    flag,
    refuse,
)
from reshard._closing import Closing
from reshard._fleet import group_name
from reshard._threads import Turns
from reshard._torch.hf import keys as _keys
from reshard._torch.hf.naming import Names, scanner
from reshard._torch.peft.digests import Parts
from reshard._torch.ranks.signals import deferred, finish
from reshard._torch.ranks.team import Call, Team
from reshard._torch.tensors.state import State

from ._one_pass import Checked
from ._target import Look, Target


class _Vote(NamedTuple):
    """What one rank has staged."""

    version: int
    #: The number or the pin that the rank asked for, if any.
    asked: str | None
    #: Changes whenever the rank's missing or unexpected keys do.
    keys: int
    #: Stands for all ranks' `keys` when this subscriber last compared them.
    compared_keys: int | None
    #: Whether the rank applies through code that may fail.
    may_fail: bool
    #: The rank's part of an adapter's base, if that must be compared now.
    base: Parts | None


def _ballots(votes: list[_Vote]) -> list[_replica.Ballot]:
    return [_replica.Ballot(vote.version, vote.asked) for vote in votes]


class _Attempt(NamedTuple):
    """A version that this rank has staged."""

    look: Look
    staged: Staged
    #: What `Target.check_tensors` gave, if the version is about to be applied.
    checked: Checked | None


class Subscriber(Closing):
    """Fills a module or a dict of tensors with versions of a model. Calls from several threads take turns.

    It keeps a private copy of its shards if it casts, loads through `load_state_dict`, or ties other weights
    than the version does. A target that ties two weights refuses a version in which they differ. With
    `mirror`, the first `stage` needs the tensors awake if the version has an adapter or other names.

    Args:
        store: From `reshard.connect`.
        model: The model's name. It needn't exist yet.
        target: A module, a dict of tensors, or a function that returns one. It is looked at on every call.
            What `state_dict()` returned is refused.
        name: What `Store.readers` lists it as. All ranks of a group give the same, and pair their votes by
            it. Only a model's first subscriber on a group may go without. The default has the host and the
            process of the rank that came first, and a random part.
        group: The ranks of one replica. `fetch`, `stage` and `apply` are then collective: all ranks stage the
            same version, and apply it only if all have it. Without it, every rank goes its own way.
        strict: Whether missing or unexpected keys raise `KeyMismatch`. It is always raised if no key matches.
        cast: Allow casts between f32, bf16 and f16: for all tensors, or as a function of a tensor's name.
        names: "checkpoint" reads the names and shapes that the model's `save_pretrained` would write.
        mirror: Keep a private copy of the tensors, for an engine that frees or overwrites them. `stage`
            then works while they are offloaded, and only deltas are pulled.
        assume: A version or a pin that the target probably holds now, as after loading its checkpoint. That
            is checked by hashes, and the first read pulls only what differs.

    Attributes:
        missing_keys: Keys of any rank's target that the last staged version lacks.
        unexpected_keys: Tensors of that version which no rank's target has.
    """

    def __init__(
        self,
        store: Store,
        model: str,
        target: State,
        *,
        name: str | None = None,
        group: dist.ProcessGroup | None = None,
        strict: bool = True,
        cast: bool | Callable[[str], bool] = False,
        names: Names = "module",
        mirror: bool = False,
        assume: int | str | None = None,
    ) -> None:
        if not (isinstance(cast, bool) or callable(cast)):
            raise refuse("cast", "True, False or a function of a name", cast)
        self.missing_keys: list[str] = []
        self.unexpected_keys: list[str] = []
        self._store, self._model, self._strict, self._team = store, model, strict, Team(group)
        self._team.check_name(model, name)
        self._compared_keys: int | None = None
        self._reads = False
        self._turns = Turns()
        may_cast = cast if callable(cast) else lambda _: cast
        scan = scanner(names, publishes=False)
        self._target = Target(store, model, target, may_cast, strict, scan, flag("mirror", mirror))
        try:
            if (assume := assumed(assume)) is not None:
                self._target.assume(assume)
            if name is None and self._team.size > 1:
                name = self._team.first_given("reader", group_name())
            # Replicas may have one name, so the list tells them apart by this.
            group_id = int(self._team.first_given("group", str(secrets.randbits(64))))
            # The target's reader isn't listed, since it may fill only host buffers.
            self._listing = store._listing(model, name, self._team.rank, self._team.size, group=group_id)
            self._target.trace_to(self._listing)
        except BaseException:
            self._target.close()
            raise
        self._free_name = self._team.enrol(model, self.name, self)

    @property
    def name(self) -> str:
        """What it is listed as."""
        return self._listing.name

    @property
    def version(self) -> int | None:
        """The version that the target holds.

        It is None at first, after a load that failed halfway, and after a vote whose outcome was lost.
        Tensors that map a file or shared memory are summed. It is None if something else has written them.
        """
        return None if self._target.is_overwritten() else self._target.version

    @property
    def last_read(self) -> LastRead | None:
        """What the version that was last applied has cost this rank. It is None before the first."""
        return self._target.last_read

    def fetch(
        self,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Fill the target with one version, and return its number.

        If it fails, the target is as it was, unless the target's own loading code failed. Ctrl-C leaves the
        target as it was or wholly filled, and `version` says which.

        The arguments are those of `reshard.Reader.fetch`.
        """
        choice = Choice(version=version, after=after, changed_from=changed_from)
        with self._call("fetch", version, timeout) as (call, left):
            attempt, may_fail = self._stage(call, choice, left, applies=True, lease=True)
            with attempt.staged:
                return self._apply(call, attempt, may_fail)

    def stage(
        self,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        lease: bool = False,
        timeout: float | None = None,
    ) -> StagedWeights:
        """Bring a version to this host without touching the target. It takes the arguments of `fetch`.

        An engine that can stage again gives `lease=True`, as to `reshard.Reader.stage`.
        """
        lease = flag("lease", lease)
        choice = Choice(version=version, after=after, changed_from=changed_from)
        with self._call("stage", version, timeout) as (call, left):
            return StagedWeights(self, self._stage(call, choice, left, applies=False, lease=lease)[0].staged)

    def close(self) -> None:
        """Release the staged versions, and end a wait in another thread."""
        self._free_name()
        self._listing.close()
        self._target.close()

    @contextmanager
    def _call(
        self, operation: str, version: object, timeout: float | None
    ) -> Iterator[tuple[Call, float | None]]:
        """One call's turn at the target. It gives the call's votes, and what is left of `timeout`."""
        name = f"{operation} of model {self._model!r} by {self.name!r}"
        # A rank that a signal took out of the call after its vote would stay behind the others.
        with self._turns.take(timeout) as left, deferred() if self._team.size > 1 else nullcontext():
            call = self._team.call(name, left, str(version))
            try:
                yield call, call.timeout
            finally:
                if call.is_in_doubt and operation != "stage":
                    # The other ranks may have applied the version.
                    self._target.version = None
                    self._listing.set(None)
                self._target.let_go()

    def _stage(
        self, call: Call, choice: Choice, timeout: float | None, *, applies: bool, lease: bool
    ) -> tuple[_Attempt, bool]:
        attempts: list[_Attempt] = []
        asked = None if choice["version"] is None else str(choice["version"])
        with ExitStack() as unless_returned:

            def attempt(preferred: int | None) -> _Vote:
                if attempts:
                    # A second look could be a collective call of the module's, which the others don't make.
                    look, earlier, _ = attempts[-1]
                    earlier.close()
                else:
                    look = self._target.look() if applies else self._target.look_to_stage()
                which, limit = self._store._select(self._model, **choice, timeout=timeout)
                deadline = Deadline(limit, 0)
                while True:
                    staged = self._target.stage(look, which, deadline, lease, preferred)
                    unless_returned.push(staged._leave_vote)
                    if found := self._prepare(look, staged, deadline, applies=applies):
                        attempts.append(found)
                        return self._vote(found, asked, applies=applies)
                    preferred = None

            may_fail = self._check(call, _replica.agree(call.agree, self._team.rank, attempt, _ballots))
            unless_returned.pop_all()
        return attempts[-1], may_fail

    def _prepare(self, look: Look, staged: Staged, deadline: Deadline, *, applies: bool) -> _Attempt | None:
        """Pull all else that the version needs. It is None if that can't be read, so another is wanted."""
        staged._native.give_way(True)
        try:
            self._target.check_version(look, staged, deadline.left())
            self._target.preload(staged, deadline.left())
            checked = self._target.check_tensors(look, staged, deadline.left()) if applies else None
        except NotFound as error:
            if not staged._native.moves_on(str(error), error.code):
                raise
            staged.close()
            return None
        staged._native.give_way(False)
        return _Attempt(look, staged, checked)

    def _vote(self, attempt: _Attempt, asked: str | None, *, applies: bool) -> _Vote:
        look, staged, checked = attempt
        keys = self._target.keys
        token = hash((tuple(keys.missing), tuple(keys.unexpected), bool(keys.read)))
        may_fail = look.may_fail or (checked is not None and checked.may_fail)
        base = self._target.base.parts if applies else None
        return _Vote(staged.version, asked, token, self._compared_keys, may_fail, base)

    def _check(self, call: Call, votes: list[_Vote]) -> bool:
        """Raise on all ranks unless their version fits. Tell if applying it may fail."""
        tokens = hash(tuple(vote.keys for vote in votes))
        if any(vote.compared_keys != tokens for vote in votes):
            keys = self._target.keys
            reports = call.agree(lambda: (keys.missing, keys.unexpected, bool(keys.read)))
            missing, unexpected, reads = zip(*reports, strict=True)
            # Pipeline stages hold different tensors, so a key is unexpected only if it is on every rank.
            everywhere = set(keys.unexpected).intersection(*unexpected)
            self.missing_keys = list(dict.fromkeys(name for names in missing for name in names))
            self.unexpected_keys = [name for name in keys.unexpected if name in everywhere]
            self._compared_keys, self._reads = tokens, any(reads)
        lists = (self.missing_keys, self.unexpected_keys)
        _keys.check(self._model, votes[0].version, *lists, strict=self._strict, reads=self._reads)
        if bases := [vote.base for vote in votes if vote.base is not None]:
            call.agree(lambda: self._target.base.check(bases, votes[0].version))
        return any(vote.may_fail for vote in votes)

    def _apply(self, call: Call, attempt: _Attempt, may_fail: bool) -> int:
        def write() -> None:
            self._listing.set(None)
            try:
                self._target.apply(*attempt, self._team.size > 1)
            finally:
                self._listing.set(self._target.version)

        def apply() -> None:
            finish(write)

        if may_fail:
            call.agree(
                apply, finishes=True, outcome="the ranks hold different weights until a fetch succeeds"
            )
        else:
            apply()
        return attempt.staged.version

    def _apply_later(self, call: Call, staged: Staged, timeout: float | None) -> int:
        """The target may have changed since `stage`, so the ranks vote again."""
        attempts: list[_Attempt] = []

        def check() -> _Vote:
            deadline = Deadline(timeout, TRANSFER_TIMEOUT)
            look = self._target.check(staged, deadline.left())
            checked = self._target.check_tensors(
                look, staged, deadline.left(), has_waited=True, is_alone=self._team.size == 1
            )
            attempts.append(_Attempt(look, staged, checked))
            return self._vote(attempts[0], None, applies=True)

        votes = call.agree(check)
        _replica.confirm([vote.version for vote in votes])
        return self._apply(call, attempts[0], self._check(call, votes))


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
        with self._subscriber._call("apply", self.version, timeout) as (call, left):
            return self._subscriber._apply_later(call, self._staged, left)

    def close(self) -> None:
        """Release the version."""
        self._staged.close()
