"""The trainer's half of a sync: publishing a source on all ranks, whatever is then done with the version."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import torch.distributed as dist

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._engines.buffers import endings_of, meta_for
from reshard._torch.quantising.scheme import Served
from reshard._torch.ranks.team import Call, Team
from reshard._torch.tensors.state import refuse_state_dict
from reshard.torch import Publisher

from . import _questions
from ._renaming import with_checkpoints_names
from ._sources import module_of, publishable, whole_buffers

if TYPE_CHECKING:
    from .trainer import ReshardTrainerInitInfo

T = TypeVar("T")


class Files(NamedTuple):
    """Those that the versions get beside the model's own. They are read again if any rank's mark changes."""

    read: Callable[[], dict[str, bytes]]
    mark: Callable[[], object]


class Kept:
    """The one store of a trainer that outlives its `Publishing`s.

    A new store's first writer claims the model, and would take it back from a trainer that has replaced this.
    """

    _store: reshard.Store | None = None

    def connect(self, url: str | None) -> reshard.Store:
        if self._store is None:
            self._store = reshard.connect(url)
            self._store._is_one_trainer = True
        return self._store


class Publishing:
    """Every rank makes every call. A failure on any rank raises on all, and the next call starts afresh.

    Attributes:
        store: This rank's connection.
        openings: How many publishers it has made. Each may have other tensors.
        keywords_for: Given the source, those of the publisher's keywords that may change between syncs.
    """

    def __init__(
        self, init: ReshardTrainerInitInfo, source: Any, client: object = None, kept: Kept | None = None
    ) -> None:
        """The engines behind `client` are asked for their format, unless `init` gives `quantize`."""
        self._client, self._kept = client, kept
        self._init, self.source, self.openings = init, source, 0
        self._team = Team(dist.group.WORLD if init.group is None and dist.is_initialized() else init.group)
        self._publisher: Publisher | None = None
        self._meta: dict[str, list[str]] | None = None
        #: What each rank's `_own_buffers` gave when the publisher was made.
        self._buffers: list[tuple[set[str], set[str]]] = []
        self.keywords_for: Callable[[Any], dict[str, Any]] = lambda _: {}
        #: What that gave when the publisher was made.
        self._keywords: dict[str, Any] = {}
        self.files: Files | None = None
        self._marks: list[object] = []
        self._sends = 0
        self._last: reshard.Commit | None = None
        self.call("trainer_init", init.timeout).agree(self._connect)

    def close(self) -> None:
        self._drop_publisher()
        # This waits until the versions are saved. A loss is logged, and the engines have had that version.
        with contextlib.suppress(reshard.Lost):
            if self._kept is None:
                self.store.close()
            else:
                self.store._unfinished.finish(Deadline(None, TRANSFER_TIMEOUT))

    def call(self, operation: str, timeout: float | None = None, detail: int | None = None) -> Call:
        self._team.outwait_saves()
        return self._team.call(f"{operation} of model {self._init.model!r}", timeout, detail)

    def meet(self, operation: str, look: Callable[[], T]) -> list[T]:
        """Give up on a rank that is late. Later votes have no timeout, since they wait for others' work."""
        # The count keeps a late rank from taking the others' next send for its own.
        return self.call(operation, self._init.timeout, self._sends).agree(look)

    def _connect(self) -> None:
        if self._init.rank != self._team.rank:
            raise reshard.InvalidArgument(
                f"`rank` is {self._init.rank}, but this is rank {self._team.rank} of the process group"
            )
        refuse_state_dict(self.source)
        self.store = (self._kept or Kept()).connect(self._init.url)

    def commit(self, step: int | None) -> int:
        """Publish, and return the version's number once readers can have it."""
        self._sends, self._last = self._sends + 1, None
        try:
            # A publisher sees no change if a buffer becomes a parameter, or the reverse.
            looks = self.meet("send", lambda: (self._own_buffers(), self.files and self.files.mark()))
            now = [it for it, _ in looks], [it for _, it in looks], self.keywords_for(self.source)
            if now != (self._buffers, self._marks, self._keywords):
                self._drop_publisher()
                self._buffers, self._marks, self._keywords = now
            step = self._sends if step is None else step
            if (publisher := self._publisher) is not None:
                versions = self.call("publish").agree(lambda: self._publish_unless_changed(publisher, step))
                if versions[0] is not None:
                    return versions[0]
                self._drop_publisher()
            fresh = self._open()
            return self.call("publish").agree(lambda: self._publish(fresh, step))[0]
        except BaseException:
            self._last = None
            self._drop_publisher()
            raise

    def wait_until_saved(self) -> bool:
        """False if the last `commit` gave no version, or that version is lost."""

        def wait() -> bool:
            if self._last is not None:
                with contextlib.suppress(reshard.Lost):
                    self._last.wait(self._init.timeout)
                    return True
            return False

        return all(self.call("wait for saving").agree(wait))

    def _own_buffers(self) -> tuple[set[str], set[str]]:
        """The names of those that this rank has whole, and the endings that mark all."""
        module = module_of(self.source)
        return whole_buffers(self.source), set() if module is None else endings_of(module)

    def _publish(self, publisher: Publisher, step: int) -> int:
        timeout = self._init.timeout
        publisher._vouch()
        self._last = publisher.publish(step=step, meta=self._meta, timeout=timeout)
        return self._last.wait(timeout, saved=False)

    def _publish_unless_changed(self, publisher: Publisher, step: int) -> int | None:
        """None if a rank's tensors need a new publisher, as after the model was cast or sharded."""
        try:
            return self._publish(publisher, step)
        except reshard.Error as error:
            if error.code != "tensors_changed":
                raise
            return None

    def _open(self) -> Publisher:
        """The publisher holds votes of its own, so it is made only once all ranks are known to come."""
        init, sources = self._init, []
        self.openings += 1
        rank, buffers = self._team.rank, self._buffers
        self._meta = meta_for({it for _, endings in buffers for it in endings})
        of_others = {name for whole, _ in buffers[:rank] for name in whole}
        options = {**init.publisher, **self._keywords, "relaunch": True}

        def choose() -> dict[str, Any]:
            if self.files:
                options["files"] = self.files.read()
            if "names" not in options:
                options.update(with_checkpoints_names(self.source, options.get("store_as")))
            sources.append(publishable(self.source, rank, of_others, options.get("names") == "checkpoint"))
            if rank or "quantize" in options:
                return {}
            return _questions.served_format(self._client, init.timeout)

        if "quantize" in (served := self.call("first publish").agree(choose)[0]):
            options["quantize"] = Served(served["quantize"])

        def make() -> None:
            self._publisher = Publisher(
                self.store, init.model, sources[0], group=init.group, timeout=init.timeout, **options
            )

        # Opening the writer can still fail on some ranks alone.
        self.call("opening").agree(make)
        assert self._publisher is not None
        return self._publisher

    def _drop_publisher(self) -> None:
        publisher, self._publisher = self._publisher, None
        if publisher is not None:
            # Every commit has been waited for, so a failure here was raised already.
            with contextlib.suppress(reshard.Error):
                publisher.close(timeout=0)
