"""A rank's part in its replica's one line among a model's readers."""

from __future__ import annotations

import hashlib

import reshard
from reshard import _native
from reshard._fleet import group_name


class RankListing:
    """None of its calls waits.

    Attributes:
        id: What tells the rank from every other.
        ranks: The ids of all the server's ranks, in all its data-parallel engines.
    """

    def __init__(self) -> None:
        self.id = group_name()
        self.ranks: list[str] = []
        self._name: str | None = None
        self._is_followed = self._is_hidden = False
        self._model: tuple[reshard.Store, str] | None = None
        self._version: int | None = None
        self._native: _native.Listing | None = None
        self._listed_as: object = None

    def join(self, ranks: list[str]) -> None:
        self.ranks = list(ranks)
        self._relist()

    def rename(self, name: str | None, *, is_followed: bool) -> None:
        self._name, self._is_followed = name, is_followed
        self._relist()

    def read(self, model: tuple[reshard.Store, str] | None) -> None:
        """Be listed for another model or cluster, or for none, with no version."""
        self._model, self._version = model, None
        self._relist()

    def hide(self, is_hidden: bool) -> None:
        """A hidden rank isn't listed, but keeps its model and version."""
        self._is_hidden = is_hidden
        self._relist()

    def set(self, version: int | None) -> None:
        self._version = version
        if self._native is not None:
            self._native.set(version)

    def begin(self, version: int) -> None:
        """Tell the model's timeline that the rank has been asked for a version."""
        if self._native is not None:
            self._native.begin(version, False)

    def _relist(self) -> None:
        wanted = self._model, self._name, self._is_followed, self.ranks, self._is_hidden
        if wanted == self._listed_as:
            return
        self._native = self._listed_as = None
        if self._model is not None and self.ranks and not self._is_hidden:
            (store, model), ranks = self._model, self.ranks
            # Two replicas may have one name.
            group = int.from_bytes(hashlib.blake2b(ranks[0].encode(), digest_size=8).digest())
            place = ranks.index(self.id), len(ranks)
            self._native = store._listing(model, self._name or ranks[0], *place, 0, group, self._is_followed)
            self._native.set(self._version)
        self._listed_as = wanted
