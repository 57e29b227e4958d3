"""The trainer's side."""

from __future__ import annotations

import secrets
from collections.abc import Callable, Hashable
from typing import Any

import torch
import torch.distributed as dist

from reshard import Commit, InvalidArgument, Store, Writer
from reshard._arguments import refuse
from reshard._closing import ClosingAfterCommits

from ._binding import Binding
from ._dtypes import CASTABLE
from ._state import Entry, Scan, State
from ._team import Team, describe


class Publisher(ClosingAfterCommits):
    """Publishes a module or a state dict. Every rank of `group` makes one, and they open together.

    After any failure, and to change the tensors' names, shapes or cuts, every rank makes a new one.

    Args:
        store: From `reshard.connect`.
        name: The model's name.
        source: A module, a state dict, or a function that returns one. It is looked at on every publish.
        group: The ranks that hold the model between them. The default is all ranks, or this process if
            torch.distributed isn't initialised.
        store_as: A dtype to cast every f32, bf16 and f16 tensor to, or a function that gives a tensor's name
            a dtype or None.
        timeout: Seconds to wait for the other ranks' writers.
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

        def prepare() -> str:
            if not (store_as is None or store_as in CASTABLE or callable(store_as)):
                raise refuse(
                    "store_as", "torch.float32, bfloat16 or float16, or a function of a name", store_as
                )
            self._binding, self._aliases = self._bind(Scan(source))
            return secrets.token_hex(8)

        run = team.agree(prepare)[0]
        assert self._binding is not None
        self._writer: Writer = store.writer(
            name,
            self._binding.shards,
            rank=team.rank,
            world_size=team.size,
            run=run,
            aliases=self._aliases,
            timeout=timeout,
        )

    def publish(
        self,
        *,
        version: int | None = None,
        meta: Any = None,
        pin: str | None = None,
        timeout: float | None = None,
    ) -> Commit:
        """Copy this rank's tensors and return; they may then change again. It makes no collective call.

        The arguments are those of `reshard.Writer.publish`.
        """
        if self._binding is None:
            raise InvalidArgument("the publisher is closed")
        try:
            scan = Scan(self._source)
            if scan.fingerprint != self._binding.fingerprint:
                self._binding = self._rebind(scan, self._binding)
            self._binding.download(scan)
        except BaseException as error:
            self._writer.abandon(describe(error))
            raise
        return self._writer.publish(version=version, meta=meta, pin=pin, timeout=timeout)

    def close(self, timeout: float | None = None) -> None:
        """Wait for the last commit, and end the group. It raises a failure that nobody has seen yet."""
        self._binding = None
        self._writer.close(timeout)

    def _bind(self, scan: Scan) -> tuple[Binding, dict[str, str]]:
        stored: dict[str, Entry] = {}
        dtypes: dict[str, torch.dtype | None] = {}
        aliases: dict[str, str] = {}
        first_names: dict[Hashable, str] = {}
        for name, entry in scan.entries().items():
            holds_elements = any(local.cut.boxes for local in entry.locals)
            # An empty shard can't show whether it is tied, so the ranks with elements speak for the tensor.
            if not holds_elements and not any(0 in local.cut.shape for local in entry.locals):
                continue
            dtypes[name] = self._stored_dtype(name, scan.tensors[entry.locals[0].position].dtype)
            first = first_names.setdefault((entry.memory, dtypes[name]), name) if holds_elements else name
            if first == name:
                stored[name] = entry
            else:
                aliases[name] = first
        return Binding(scan, stored, lambda name: {"store_as": dtypes[name]}, self._binding), aliases

    def _rebind(self, scan: Scan, old: Binding) -> Binding:
        binding, aliases = self._bind(scan)
        changed = {name for name, _ in aliases.items() ^ self._aliases.items()} or binding.differences(old)
        if changed:
            # Opening again by itself could put this rank a step away from the others.
            raise InvalidArgument(
                f"tensor {min(changed)!r} was added, removed, moved in the order, tied, untied, or given "
                "another shape, dtype or cut since the Publisher was made; make a new one on every rank"
            )
        self._writer.rebind(binding.shards)
        return binding

    def _stored_dtype(self, name: str, dtype: torch.dtype) -> torch.dtype | None:
        if callable(self._store_as):
            return self._store_as(name)
        return self._store_as if dtype in CASTABLE else None
