"""The trainer's side."""

from __future__ import annotations

import os
import secrets
from collections.abc import Callable, Hashable, Iterable
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from reshard import Commit, InvalidArgument, Store, Writer
from reshard._arguments import refuse, text
from reshard._closing import ClosingAfterCommits

from . import _names
from ._binding import Binding
from ._dtypes import CASTABLE
from ._modules import plain_state_dict
from ._state import Entry, Scan, State, resolve
from ._team import Team
from ._ties import agree_on_aliases


class _Agreed(NamedTuple):
    """What the ranks settled when they last made a Publisher for a model."""

    run: str
    aliases: dict[str, str]


# By process id and model. A new Publisher keeps the run's name, so that the ranks' steps are compared.
_agreed: dict[tuple[int, str], _Agreed] = {}


class Publisher(ClosingAfterCommits):
    """Publishes a module or a state dict. Every rank of `group` makes one, and they open together.

    After any failure, and to change the tensors' names, shapes or cuts, every rank makes a new one. Give
    `publish` a `step`, so that ranks which heard of the failure one step apart meet again.

    Args:
        store: From `reshard.connect`.
        name: The model's name.
        source: A module, a state dict, or a function that returns one. It is looked at on every publish.
        group: The ranks that hold the model between them. The default is all ranks, or this process if
            torch.distributed isn't initialised.
        store_as: A dtype to cast every f32, bf16 and f16 tensor to, or a function that gives a tensor's name
            a dtype or None.
        timeout: Seconds to wait for the other ranks.
    """

    def __init__(
        self,
        store: Store,
        name: str,
        source: State,
        *,
        group: dist.ProcessGroup | None = None,
        store_as: torch.dtype | Callable[[str], torch.dtype | None] | None = None,
        timeout: float | None = None,
    ) -> None:
        self._source, self._store_as = source, store_as
        self._binding: Binding | None = None
        team = Team(dist.group.WORLD if group is None and dist.is_initialized() else group)

        key = (os.getpid(), text("the model's name", name))
        last = _agreed.get(key)
        looks: list[tuple[Scan, dict[str, Entry]]] = []

        def prepare() -> str:
            if not (store_as is None or store_as in CASTABLE or callable(store_as)):
                raise refuse(
                    "store_as", "torch.float32, bfloat16 or float16, or a function of a name", store_as
                )
            scan = Scan.of(resolve(source))
            looks.append((scan, self._entries(scan)))
            return secrets.token_hex(8) if last is None else last.run

        if last is not None and store._native.writer_would_continue(name, team.rank, team.size):
            # Only this rank has had an error, for a skipped publish. The others are in no collective.
            run, self._aliases = prepare(), last.aliases
            scan, entries = looks.pop()
        else:
            run = team.agree(prepare, timeout)[0]
            scan, entries = looks.pop()
            self._aliases = agree_on_aliases(
                team, {it: self._memory(it, entry) for it, entry in entries.items()}
            )
        _agreed[key] = _Agreed(run, self._aliases)
        self._stored = [it for it in entries if it not in self._aliases]
        self._binding = binding = self._bind(scan, entries)
        self._placeholders = binding.placeholders()
        if binding.borrows and _may_copy(source):
            binding.let_go()
        self._writer: Writer = store.writer(
            name,
            binding.shards or self._placeholders,
            rank=team.rank,
            world_size=team.size,
            run=run,
            aliases=self._aliases,
            timeout=timeout,
        )

    def publish(
        self,
        *,
        step: int | None = None,
        version: int | None = None,
        meta: Any = None,
        pin: str | None = None,
        move_pin: bool = False,
        timeout: float | None = None,
    ) -> Commit:
        """Copy this rank's tensors and return; they may then change again. It makes no collective call.

        The arguments are those of `reshard.Writer.publish`.
        """
        if self._binding is None:
            raise InvalidArgument("the publisher is closed")
        try:
            scan = Scan.of(resolve(self._source))
            binding, lasts = self._follow(scan, self._binding)
            self._binding = binding
            binding.download(scan)
            shards = None if lasts else binding.shards
            if not lasts:
                binding.let_go()
        except BaseException as error:
            self._writer._fail_publish(error)
            raise
        return self._writer.publish(
            shards, step=step, version=version, meta=meta, pin=pin, move_pin=move_pin, timeout=timeout
        )

    def close(self, timeout: float | None = None) -> None:
        """Wait for the last commit, and end the group. It raises a failure that nobody has seen yet."""
        self._binding = None
        self._writer.close(timeout)

    def _follow(self, scan: Scan, old: Binding) -> tuple[Binding, bool]:
        """The binding for a scan, and whether the writer keeps its shards for the next publish.

        It keeps the caller's memory only once that has outlived a call by itself, and so is no copy.
        """
        same = scan.fingerprint == old.fingerprint
        if same and old.returned is None:
            return old, True
        lasts = same and all(storage() is not None for storage in old.returned or ())
        binding = self._bind(scan, self._entries(scan))
        _refuse_changes(binding.differences(old))
        if lasts or not binding.borrows:
            self._writer.rebind(binding.shards)
            return binding, True
        if old.returned is None:
            self._writer.rebind(self._placeholders)
        return binding, False

    def _entries(self, scan: Scan) -> dict[str, Entry]:
        """The entries that this rank speaks for, by their stored names. It also works out their dtypes."""
        entries = scan.entries()
        chosen: dict[str, Entry] = {}
        self._dtypes: dict[str, torch.dtype | None] = {}
        for key, name in _names.unwrapped(entries, scan.module).items():
            entry = entries[key]
            # An empty shard can't show whether it is tied, so the ranks with elements speak for the tensor.
            if any(local.cut.boxes or 0 in local.cut.shape for local in entry.locals):
                chosen[name] = entry
                self._dtypes[name] = self._stored_dtype(name, scan.tensors[entry.locals[0].position].dtype)
        return chosen

    def _memory(self, name: str, entry: Entry) -> Hashable:
        """Equal for names that can be stored as one tensor."""
        return (entry.memory, self._dtypes[name]) if any(local.cut.boxes for local in entry.locals) else name

    def _bind(self, scan: Scan, entries: dict[str, Entry]) -> Binding:
        _refuse_changes(entries.keys() ^ {*self._stored, *self._aliases})
        _refuse_changes(
            alias
            for alias, name in self._aliases.items()
            if self._memory(alias, entries[alias]) != self._memory(name, entries[name])
        )
        stored = {name: entries[name] for name in self._stored}
        return Binding(scan, stored, lambda name: {"store_as": self._dtypes[name]}, self._binding)

    def _stored_dtype(self, name: str, dtype: torch.dtype) -> torch.dtype | None:
        if callable(self._store_as):
            return self._store_as(name)
        return self._store_as if dtype in CASTABLE else None


def _may_copy(source: State) -> bool:
    """Whether looking at the source runs code that could make tensors."""
    if isinstance(source, torch.nn.Module):
        return plain_state_dict(source) is None
    return not isinstance(source, dict)


def _refuse_changes(names: Iterable[str]) -> None:
    """Opening again by itself could put this rank a step away from the others."""
    if (name := min(names, default=None)) is not None:
        raise InvalidArgument(
            f"tensor {name!r} was added, removed, untied, or given another shape, dtype or cut since the "
            "Publisher was made; make a new one on every rank"
        )
