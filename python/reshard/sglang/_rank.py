"""One rank's part in an update: `plan` and `fetch` while it serves, then `clear` and `load` in a pause."""

from __future__ import annotations

import contextlib
import functools
import time
from collections.abc import Callable
from typing import Any

from sglang.srt.runtime_context import get_memory

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._engines import progress
from reshard._engines.assuming import start_from
from reshard._engines.bell import ringing
from reshard._engines.errand import Steps, aside
from reshard._engines.fingerprint import check_fingerprint, fingerprint_of
from reshard._engines.follower import Follower
from reshard._engines.listing import RankListing
from reshard._engines.live import Caches, LiveFollower
from reshard._engines.sequence import ask_catalog
from reshard._torch.tensors.kept import KeptParts
from reshard.serving import Update

from . import _constants
from ._draft import Draft, drafts_of, follow_the_head, models_of
from ._fit import Served, logger
from ._labels import forget_loads, note_load
from ._load import Load
from ._pauses import is_paused_by_user
from ._running import Requests

#: A load whose pause lasts this long may have lost its HTTP process, and only another load would end it.
ABANDONED_S = 30.0
OVERTAKEN = "another update has come between the steps of this one"


class Rank:
    """Only the scheduler's thread uses it.

    Attributes:
        reported: The model, the number and the fingerprint of its version. A load counts only once its pause
            has ended, so that a follower finishes one whose HTTP process has died.
        kept: What versions have done to the parts that others leave out as frozen.
    """

    def __init__(self, scheduler: Any) -> None:
        self.listing, self.requests = RankListing(), Requests(scheduler)
        self.reported: tuple[str, int, str] | None = None
        self._paused_at: float | None = None
        self._loaded: tuple[str, int, str] | None = None
        self._scheduler, self._served = scheduler, Served(scheduler.tp_worker.model_runner)
        self._models = models_of(scheduler)
        self._caches, self.kept = Caches(self._models), KeptParts()
        #: The model that the rank reads and the follower's cluster, with the connection.
        self._session: tuple[tuple[str, str | None], reshard.Store] | None = None
        self._load: Load | None = None
        self._follower: Follower | None = None
        #: What the last `plan` has found. Another rank may yet refuse it.
        self._planned: tuple[reshard.Info, Load] | None = None
        #: Whether the engine has changed its weights since the last load. If it always does, no map pays.
        self._was_disturbed = False
        #: The version that `learn_ahead` is for.
        self._ahead: reshard.Held | None = None
        #: The version that the follower has ready.
        self._staged: reshard.Info | None = None

    @functools.cached_property
    def _drafts(self) -> list[Draft]:
        return drafts_of(self._scheduler)

    def stage(self, fields: list[Any], bell: str) -> Steps[int | None]:
        """Bring a version that is like the last, and return the bytes pulled. Any other needs a `plan`."""
        update, session, load, follower = Update(*fields), self._session, self._load, self._follower
        found: list[reshard.Info] = []
        progress.show_at(update.progress)

        def bring() -> int | None:
            if not (session and load and follower) or session[0] != (update.model, update.cluster):
                return None
            if not self._goes_on(load, info := _describe(session[1], update)):
                return None
            self._staged = None
            found.append(info)
            return self._fill(session[1], follower, load, info, update)

        self.listing.rename(update.name, is_followed=True)
        pulled = yield from ringing(bell, bring)
        if found:
            (self._staged,) = found
        return pulled

    def plan(self, fields: list[Any], ranks: list[str]) -> Steps[str]:
        """Find this rank's boxes. Return a bit for each tensor that another rank must have a use for."""
        update, self._planned = Update(*fields), None
        store = yield from self._connect(update, ranks)
        info = yield from aside(lambda: _describe(store, update))
        if (load := self._load) is None or not self._goes_on(load, info):
            self._check_writable()
            if reason := self._served.obstacle():
                raise reshard.InvalidArgument(reason)
            load = Load(self._served, self._drafts, self._caches, info)
        self._planned = info, load
        return hex(load.spare)

    def prepare(self, fields: list[Any], spare: str) -> Steps[bool]:
        """Keep the plan, unless no rank uses some tensor. Return whether `learn_ahead` has anything to do."""
        update, self._ahead = Update(*fields), None
        store, info, load = self._plan_of(update)
        load.refuse_spare(int(spare, 16), info.version)
        if load is self._load:
            return False
        yield from self._drop_load()
        yield from aside(load.make_buffers)
        self._load = load
        if self._served.is_random and load.may_learn and update.assume is None:
            self._ahead = yield from aside(
                lambda: store.lease(update.model, info.version, timeout=update.timeout)
            )
        return self._ahead is not None

    def learn_ahead(self) -> None:
        """For an engine that has never had weights, so that its first version goes straight into place."""
        held, self._ahead = self._ahead, None
        with held or contextlib.nullcontext():
            if held and self._load and self._served.is_random and not self._was_disturbed:
                self._scheduler.wait_for_launched_forward()
                self._load.learn(held.info, held)

    def fetch(self, fields: list[Any]) -> Steps[int]:
        """Stage the version, and return the bytes pulled."""
        store, info, load = self._plan_of(update := Update(*fields))
        if load is not self._load:
            raise reshard.Conflict(OVERTAKEN)
        if self._follower is None and load.is_in_place:
            opens = functools.partial(store._unlisted_reader, update.model, load.shards)
            self._follower = LiveFollower(
                opens, info, "nothing", logger, self._look_ahead(), is_written=False
            )
        elif self._follower is None:
            shards = load.shards
            reader = yield from aside(lambda: store._unlisted_reader(update.model, shards))
            self._follower = Follower(reader, info.version, "nothing", logger, self._look_ahead())
            if (assume := update.assume) is not None:
                files = self._served.runner.model_config
                yield from aside(lambda: start_from(reader, shards, assume, files.model_path, files.revision))
        self._staged = None
        pulled = yield from aside(functools.partial(self._fill, store, self._follower, load, info, update))
        self._staged = info
        return pulled

    def _plan_of(self, update: Update) -> tuple[reshard.Store, reshard.Info, Load]:
        if self._planned is None or self._session is None or not _is(self._planned[0], update):
            raise reshard.Conflict(OVERTAKEN)
        return self._session[1], *self._planned

    def _fill(
        self, store: reshard.Store, follower: Follower, load: Load, info: reshard.Info, update: Update
    ) -> int:
        self.kept.check(update.model, info, load.kept)
        deadline = Deadline(update.timeout, TRANSFER_TIMEOUT)
        follower.ahead = "pull" if update.pin is None else "nothing"
        try:
            follower.fetch(info, deadline, update.pin)
        finally:
            follower.thaw()
        load.check(info.version, follower)
        self._served.settings.check(store, update.model, info, deadline.left())
        return follower.received_bytes()

    def hold(self, running: str) -> int:
        """Let none of the requests that a load waits for begin until `resume`. Return how many are left."""
        self._paused_at, self.requests.is_finishing = time.monotonic(), running == "finish"
        is_paused = is_paused_by_user(self._scheduler)
        if running != "finish":
            # A user's pause has already dealt with the requests, and a load adds none to it.
            return 0 if is_paused else len(self.requests.unresumable())
        if (awaited := self.requests.begun()) and is_paused:
            raise reshard.Conflict("the engine is paused, so its requests can't finish; continue it")
        return len(awaited)

    def confirm(self, fields: list[Any]) -> Steps[None]:
        if self._session is None:
            raise reshard.Conflict(OVERTAKEN)
        store, update = self._session[1], Update(*fields)
        yield from aside(lambda: ask_catalog(store, update.model, update.pin, update.version))

    def pause(self, _running: str) -> None:
        """SGLang's own request for that has come just before."""
        self._paused_at = time.monotonic()

    def resume(self) -> None:
        self.reported, self._paused_at, self.requests.is_finishing = self._loaded, None, False

    def check_pause(self) -> None:
        """Report no version once a pause seems abandoned, so that the follower loads one."""
        if self._paused_at is not None and time.monotonic() > self._paused_at + ABANDONED_S:
            self.reported = None

    def clear(self, fields: list[Any]) -> int:
        """This comes before the load, so that a failure leaves old caches only beside old weights.

        One rank of each engine returns the tokens whose KV cache the pause has dropped.
        """
        self._ready(update := Update(*fields))
        if update.running == "keep":
            self.requests.keep()
        else:
            self.requests.flush()
        dropped, self.requests.dropped_tokens = self.requests.dropped_tokens, 0
        return dropped if self._scheduler.ipc_channels.send_to_tokenizer.socket is not None else 0

    def load(self, fields: list[Any]) -> None:
        load, follower, info = self._ready(update := Update(*fields))
        self._list(None)
        self._scheduler.wait_for_launched_forward()
        with self.kept.writing(update.model, info, load.kept, self._served.runner.model.state_dict):
            self._write(load, follower, info)
        follow_the_head(self._scheduler)
        note_load(update.model, str(update.version), update.step)
        self._scheduler.record_weight_version_change(str(update.version))
        self._list((update.model, update.version, update.fingerprint))

    def forget_weights(self, *, are_gone: bool = False) -> None:
        """For when the model gets weights that are no version's."""
        self._served.is_void |= are_gone
        if are_gone:
            self.kept.forget()
        for it in self._models if are_gone else ():
            _constants.save(it)
        self._was_disturbed = True
        if self._load is not None and isinstance(self._follower, LiveFollower):
            self._drop_in_place()
        elif self._load is not None:
            self._load.map = None
        self.reported = None
        self._list(None)
        forget_loads()
        self._scheduler.record_weight_version_change("unknown")

    def _write(self, load: Load, follower: Follower, info: reshard.Info) -> None:
        was_disturbed, self._was_disturbed = self._was_disturbed, False
        if load.map is not None:
            load.patch(follower)
            if isinstance(follower, LiveFollower) and not load.is_in_place:
                self._drop_in_place()
            return
        if load.may_learn and not was_disturbed:
            load.reload_and_learn(info)
        else:
            load.reload()
        if load.is_in_place and self._session is not None:
            (model, _), store = self._session
            open_reader = functools.partial(store._unlisted_reader, model, load.shards)
            self._follower = LiveFollower.after(follower, open_reader, info, logger, self._look_ahead())
            self._follower.thaw()

    def _look_ahead(self) -> Callable[[reshard.Info], None]:
        assert self._session is not None
        (model, _), store = self._session
        return functools.partial(self._served.settings.look_ahead, store, model)

    def _drop_in_place(self) -> None:
        follower, self._follower, self._load, self._planned = self._follower, None, None, None
        if follower is not None:
            follower.abandon(is_unmapped=self._served.runner.device != "cpu")

    def _goes_on(self, load: Load, info: reshard.Info) -> bool:
        # A model that is removed and published again has other versions under the same numbers.
        staged = self._staged
        is_renumbered = (
            staged and staged.version == info.version and fingerprint_of(staged) != fingerprint_of(info)
        )
        return load.fits(info) and not is_renumbered

    def _ready(self, update: Update) -> tuple[Load, Follower, reshard.Info]:
        load, follower, staged = self._load, self._follower, self._staged
        # A write in place uses the staging up, and another process may have asked for that write.
        if not (load and follower and staged and _is(staged, update) and follower.has(update.version)):
            raise reshard.Conflict(f"version {update.version} isn't staged")
        self._check_writable()
        self._served.refuse_void(staged)
        return load, follower, staged

    def _check_writable(self) -> None:
        updater = self._scheduler.weight_updater
        if "weights" in updater.offload_tags:
            raise reshard.Unavailable("the engine has released its weights; call /resume_memory_occupation")
        if updater._session is not None:
            raise reshard.Conflict("one of SGLang's own updates is open; call /end_weight_update")
        if get_memory().enable_flexkv or get_memory().enable_unified_cache_external_linker:
            raise reshard.InvalidArgument(
                "a KV cache in FlexKV or behind an external linker outlives its weights; serve without it"
            )
        self.requests.check_storage()

    def _list(self, loaded: tuple[str, int, str] | None) -> None:
        self._loaded = loaded
        self.listing.set(None if loaded is None else loaded[1])

    def _connect(self, update: Update, ranks: list[str]) -> Steps[reshard.Store]:
        self.listing.join(ranks)
        self.listing.rename(update.name, is_followed=True)
        source = update.model, update.cluster
        if self._session is None or self._session[0] != source:
            store = yield from aside(reshard.connect)
            yield from self._drop_load()
            old, self._session = self._session, (source, store)
            self.reported = self._loaded = None
            self.listing.read((store, update.model))
            if old is not None:
                yield from aside(old[1].close)
        return self._session[1]

    def _drop_load(self) -> Steps[None]:
        follower, self._follower, self._load, self._staged = self._follower, None, None, None
        if follower is not None:
            yield from aside(follower.close)


def _describe(store: reshard.Store, update: Update) -> reshard.Info:
    with store.lease(update.model, update.version, timeout=update.timeout) as held:
        check_fingerprint(store, update.model, held.info, update.fingerprint)
        return held.info


def _is(info: reshard.Info, update: Update) -> bool:
    return (info.version, fingerprint_of(info)) == (update.version, update.fingerprint)
