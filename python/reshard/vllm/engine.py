"""The back end in each of vLLM's workers.

A thread brings each new version to host memory while the engine serves. `update_weights` makes sure that
every rank has the version and leaves the model alone, and `finish_weight_update` writes it. Whatever waits
for the cluster is an `Errand`, which the engine's core has run before it makes the call itself.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from typing import Any

import torch
import torch.distributed as dist
from vllm.config import set_current_vllm_config
from vllm.distributed.weight_transfer.base import (
    WeightTransferEngine,
)

import reshard
from reshard import _replica
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, natural
from reshard._engines.assuming import start_from
from reshard._engines.bell import ringing
from reshard._engines.drafts import Draft, DraftLoad
from reshard._engines.errand import Errand, Steps, aside
from reshard._engines.expected import forms_by_config
from reshard._engines.fingerprint import check_fingerprint, fingerprint_of
from reshard._engines.follower import Ahead, Follower
from reshard._engines.forms import Form, forms_in
from reshard._engines.listing import RankListing
from reshard._engines.live import Caches, LiveFollower
from reshard._engines.progress import show_at
from reshard._engines.sequence import ask_catalog
from reshard._engines.settings import Settings
from reshard._torch.tensors.kept import KeptParts
from reshard.serving import Update

from . import _fit, _frozen, _reload, _scores
from ._guard import refuse_an_unguarded_server
from ._infos import InitInfo, UpdateInfo
from ._load import Load
from ._log import logger
from ._ranks import exchange, of_all_ranks
from ._served_base import ServedBase
from ._streamed import spooled
from ._worker import extend_worker
from ._writing import Writing


class Engine(WeightTransferEngine[InitInfo, UpdateInfo]):
    """Each update with `{"version": N}` loads all of that version."""

    init_info_cls = InitInfo
    update_info_cls = UpdateInfo
    #: A draft gets its layers in the target's update, and has none of its own.
    supports_draft_weight_update = False

    #: The draft models that versions have layers for. vLLM gives a back end only the target.
    drafts: Sequence[Draft] = ()
    #: The engine's `weight_version`, or None while the model has the weights that it started with.
    label: str | None = None
    #: The model and the training step of the version that the label names.
    model_name: str | None = None
    step: int | None = None
    #: Whether vLLM has unmapped the model's memory, so that to touch it would end the process.
    is_asleep = False
    #: Gives the model back what a deep sleep has discarded, and no version has.
    on_waking: Callable[[], None] | None = None
    #: The waiting part of the next call, if the core has started it.
    errand: Errand | None = None
    _session: tuple[reshard.Store, InitInfo] | None = None
    _loaded: int | None = None
    #: That of the loaded version.
    _fingerprint: str | None = None
    _load: Load | None = None
    #: The version that `learn_ahead` is for.
    _ahead: reshard.Held | None = None
    #: Tensors that are known to be the model's: its checkpoint's, or else those of the first load.
    _known: dict[str, Form] | None = None
    #: The model's tensors by its checkpoint or else its config, and never by a version.
    _expected: dict[str, Form]
    _follower: Follower | None = None
    #: The version that `finish_weight_update` loads, and its hold if it has streamed tensors.
    _pending: tuple[reshard.Info, reshard.Held | None] | None = None
    #: That version's streamed tensors.
    _streamed: Iterable[tuple[str, torch.Tensor]] = ()

    #: Whether the open update has lost its version, because the engine was told to read another model.
    _was_dropped = False

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        refuse_an_unguarded_server()
        super().__init__(*arguments, **keywords)
        config = self.model_config
        self._settings = Settings(config.hf_config, config.model, config.revision)
        self.base, self._kept = ServedBase(self.vllm_config), KeptParts()
        self.writing = Writing(self.model, config, self.device)

    @property
    def torn(self) -> bool:
        """Whether a load has failed halfway, so that the model holds no version."""
        return self.writing.torn

    def note_warmed_up(self) -> None:
        """What the models make from now on is in no captured graph."""
        self.writing.caches = Caches(torch.nn.ModuleList([self.model, *(it.model for it in self.drafts)]))

    def init_transfer_engine(self, init_info: InitInfo) -> None:
        self._run(self.initialising(init_info))

    def start_weight_update(self) -> None:
        """It can't fail on one rank alone, so the ranks are always all in an update, or none is."""
        self._was_dropped = False

    def receive_weights(self, update_info: UpdateInfo) -> None:
        with contextlib.ExitStack() as unless_agreed:

            def receive() -> int:
                self._run(self.receiving(update_info))
                unless_agreed.callback(self._release)
                return update_info.version

            _replica.confirm(exchange(receive))
            unless_agreed.pop_all()

    @torch.no_grad()
    def finish_weight_update(self) -> None:
        if self._pending is None or (load := self._load) is None:
            if self._was_dropped or self._pending:
                self._release()
                raise reshard.Conflict(
                    "the engine was initialised anew or put to sleep during the update, so nothing was loaded"
                )
            if self.torn:
                raise reshard.InvalidArgument("the last load failed halfway, so this update needs a version")
            # vLLM would go on to accept the old label, which the caller means as the new model's number.
            if self._loaded is None and (self.label or "").isdigit():
                raise reshard.Conflict(
                    f"nothing was loaded, and the engine has been initialised anew since version "
                    f"{self.label}; call update_weights with a version first"
                )
            return
        self.listing.set(None)
        try:
            self._check_awake()
            _frozen.refuse_void(load.frozen, self.void)
            with self._kept.writing(
                self._connected()[1].model, self._pending[0], load.kept, self.model.state_dict
            ):
                self._write(load, self._pending[0])
            self.void.clear()
            _reload.settle_heads_bias(self.model)
            self.writing.torn, load.proven, self._loaded = False, True, self._pending[0].version
            self._fingerprint, self.step = fingerprint_of(self._pending[0]), self._pending[0].step
            self.label, init = str(self._loaded), self._connected()[1]
            self.model_name = init.model
            self.base.take(init.url, init.model, self._pending[0])
            self._known = self._known or load.forms
        finally:
            if self.torn:
                self.forget_weights(but_for=load.frozen)
            self.listing.set(self._loaded)
            self._release()

    def shutdown(self) -> None:
        self.errand = None
        self._detach()()

    def leave(self) -> None:
        """Be unlisted, and hold no version. The model stays known, since a front end may come back."""
        self.listing.hide(True)
        self._was_dropped |= self._pending is not None
        self._release()
        self._drop_load()()

    def initialising(self, init: InitInfo, *, is_followed: bool = False) -> Steps[None]:
        # This comes first, since what follows may fail on one rank alone.
        ranks = [it for _, it in sorted(of_all_ranks((dist.get_rank(), self.listing.id)))]
        self.listing.join(self.listing.ranks or ranks)
        self.listing.rename(init.name, is_followed=is_followed)
        if self._session is not None and self._session[1] == init:
            store = self._session[0]
        else:
            store = yield from aside(lambda: reshard.connect(init.url))
            yield from self.disconnecting()
            self.listing.read((store, init.model))
        self._session = store, replace(init, version=None)
        if self._follower:
            self._follower.ahead = init.ahead
        if init.version is None:
            return
        version = natural("version", init.version)
        info = yield from aside(lambda: store.info(init.model, version))
        # An update that was left open keeps its buffers, and a sleeping model is planned for in its update.
        if self._pending is None and not self.is_asleep:
            yield from self._prepare(info)
            yield from self._thaw()

    def receiving(self, update: UpdateInfo, *, loads: bool = True, is_confirmed: bool = False) -> Steps[None]:
        """It asks the catalog whether the version still exists, unless the caller just has."""
        self._was_dropped = False
        self._release()
        try:
            yield from self._receive(
                natural("version", update.version), update.model, update.fingerprint, is_confirmed
            )
            if loads and self._load and self._pending and (held := self._pending[1]):
                names, timeout = self._load.streamed, lambda: self._connected()[1].timeout
                self._streamed = yield from aside(lambda: spooled(held, names, timeout))
        except Exception:
            self._release()
            yield from self._thaw()
            raise

    def following(self, update: Update, *, loads: bool, bell: str | None = None) -> Steps[None]:
        """All that a version from `reshard follow` needs before `finish_weight_update`."""
        yield from self._joining(update)
        if bell is not None:
            yield from ringing(bell, self._stage_alike(update))
        wanted = UpdateInfo(update.version, update.model, update.fingerprint)
        yield from self.receiving(wanted, loads=loads, is_confirmed=True)

    def confirming(self, update: Update | None) -> Steps[None]:
        """Ask the catalog about a follower's version, or else about the one that a trainer has given."""
        store, init = self._connected()
        if wanted := update or (self._pending and self._pending[0]):
            yield from aside(lambda: ask_catalog(store, init.model, init.pin, wanted.version))

    def confirm(self, update: Update | None) -> None:
        self._run(self.confirming(update))

    def pending(self) -> list[str | int] | None:
        """The model, the number and the fingerprint of the version that `finish_weight_update` would load."""
        if self._pending is None or self._load is None or self.is_asleep:
            return None
        info = self._pending[0]
        return [self._connected()[1].model, info.version, fingerprint_of(info)]

    def planning_ahead(self, update: Update) -> Steps[None]:
        """An engine that has never had weights gets ready for `learn_ahead`."""
        self._ahead = None
        is_empty = self.label is None and self.void and update.assume is None
        if is_empty and not (self._load or self._pending or self.is_asleep):
            yield from self._joining(update)
            store = self._connected()[0]
            held = yield from aside(lambda: store.lease(update.model, update.version, timeout=update.timeout))
            yield from self._prepare(held.info)
            self._ahead = held

    @torch.no_grad()
    def learn_ahead(self, update: Update) -> None:
        """For all ranks at once, so that the first version goes straight into place."""
        # The staging meets any failure again.
        with contextlib.suppress(Exception):
            self._run(self.planning_ahead(update))
        held, self._ahead, load, follower = self._ahead, None, self._load, self._follower
        with held or contextlib.nullcontext(), set_current_vllm_config(self.vllm_config):
            if all(of_all_ranks(bool(held and load and load.may_learn and not load.frozen))):
                assert held is not None and load is not None
                self.writing.learn(load, held.info, ahead=held)
                self._follow_in_place(load, follower, held.info, is_written=False)

    def _joining(self, update: Update) -> Steps[None]:
        ahead: Ahead = "pull" if update.pin is None else "nothing"
        show_at(update.progress)
        yield from self.initialising(
            InitInfo(
                update.model,
                timeout=update.timeout,
                name=update.name,
                ahead=ahead,
                pin=update.pin,
                assume=update.assume,
                cluster=update.cluster,
            ),
            is_followed=True,
        )

    def _stage_alike(self, update: Update) -> Callable[[], int | None]:
        """A call for another thread, which stages a version that is like the last, and gives its bytes."""
        (store, init), load, follower = self._connected(), self._load, self._follower
        if self._pending or self.is_asleep or not (load and follower) or load.streamed:
            return lambda: None

        def bring() -> int | None:
            deadline = Deadline(init.timeout, TRANSFER_TIMEOUT)
            with store.lease(init.model, update.version, timeout=deadline.left()) as held:
                check_fingerprint(store, init.model, held.info, update.fingerprint)
                if not load.fits(held.info):
                    return None
                try:
                    follower.fetch(held.info, deadline, init.pin)
                finally:
                    follower.thaw()
                self._kept.check(init.model, held.info, load.kept)
                load.check(update.version, set(self.void), follower)
                self._settings.check(store, init.model, held.info, deadline.left())
            return follower.received_bytes()

        return bring

    def stage(self, update: Update) -> int:
        """Bring a version to the buffers, where it stays until the next call. Return the bytes pulled."""
        self._run(self.following(update, loads=False))
        self._release()
        return self._follower.received_bytes() if self._follower else 0

    def disconnecting(self) -> Steps[None]:
        yield from aside(self._detach())

    @functools.cached_property
    def listing(self) -> RankListing:
        """It has the version that the model holds, and not the buffers."""
        return RankListing()

    @functools.cached_property
    def void(self) -> set[str]:
        """The parameters that hold no model's weights, and that no version may leave out as frozen."""
        is_dummy = self.vllm_config.load_config.load_format == "dummy"
        return {name for name, _ in self.model.named_parameters() if is_dummy}

    def cluster(self) -> tuple[str | None, float | None]:
        """The URL and the timeout that the engine was given, if any."""
        return (self._session[1].url, self._session[1].timeout) if self._session else (None, None)

    def format(self) -> dict[str, object]:
        return _fit.served_format(self.model_config, self._known)

    def forget_weights(self, but_for: Collection[str] = ()) -> None:
        """For when the model gets weights that are no version's. The modules `but_for` keep theirs."""
        self.void.update(_frozen.outside(self.model, but_for))
        self._loaded, self.label, self.step = None, "unknown", None
        self.base.forget()
        self._kept.forget(but_for)
        self.listing.set(None)
        self.void_map()

    def void_map(self) -> None:
        """For before anything else changes the model's memory. The next update runs vLLM's own reload."""
        self.writing.was_disturbed = True
        if self._load is not None and self._load.is_in_place:
            self._drop_in_place()
        elif self._load is not None:
            self._load.map = None

    def served(self) -> list[str | int | None]:
        """The model, the number and the fingerprint of the version whose weights the engine has."""
        return [self._session[1].model if self._session else None, self._loaded, self._fingerprint]

    def progress(self, version: int) -> dict[str, str | int | None]:
        """The models that are read and planned for, the loaded version, and whether this one is coming."""
        return {
            "loaded": self._loaded,
            "model": self._session[1].model if self._session and self._load else None,
            "reads": self.served()[0],
            "staging": self._follower is not None and self._follower.is_pulling(version),
        }

    def _connected(self) -> tuple[reshard.Store, InitInfo]:
        if self._session is None:
            raise reshard.InvalidArgument("call init_weight_transfer_engine with the model's name first")
        return self._session

    def _run(self, steps: Steps[None]) -> None:
        """End the errand that the core has begun for this call, or else take these steps now."""
        errand, self.errand = self.errand, None
        (errand or Errand(steps)).finish()

    def _check_awake(self) -> None:
        if self.is_asleep:
            raise reshard.InvalidArgument(
                'the engine\'s weights are asleep; call wake_up(tags=["weights"]) before an update'
            )

    def _receive(
        self, version: int, model: str | None, fingerprint: str | None, is_confirmed: bool
    ) -> Steps[None]:
        store, init = self._connected()
        if model not in (None, init.model):
            raise reshard.Conflict(f"the update is of model {model!r}, but this engine reads {init.model!r}")
        self.listing.begin(version)
        self._check_awake()
        _reload.check_allowed(self.model)
        deadline, follower = Deadline(init.timeout, TRANSFER_TIMEOUT), self._follower
        staged = (yield from aside(lambda: follower.freeze(version))) if follower else None
        if staged is not None and (fingerprint is None or not is_confirmed):
            # The version may be gone by now.
            info = yield from aside(lambda: store.info(init.model, version, timeout=deadline.left()))
            fingerprint = fingerprint or fingerprint_of(info)
        if staged is not None and fingerprint != fingerprint_of(staged):
            yield from aside(self._drop_load())
        load = self._load
        if staged is not None and load is not None and load.fits(staged) and not load.streamed:
            if init.ahead == "fill" and follower and load.is_in_place:
                yield from aside(lambda: follower.check_again(deadline.left()))
            yield from self._check(load, staged)
            if not self._settings.has_passed(init.model, staged):
                yield from aside(lambda: self._settings.check(store, init.model, staged, deadline.left()))
            self._pending = staged, None
            return
        held = yield from aside(lambda: store.lease(init.model, version, timeout=deadline.left()))
        try:
            check_fingerprint(store, init.model, held.info, fingerprint)
            load = yield from self._prepare(held.info)
            if self._follower is not None:
                yield from aside(functools.partial(self._follower.fetch, held.info, deadline, init.pin))
            yield from self._check(load, held.info)
            yield from aside(lambda: self._settings.check(store, init.model, held.info, deadline.left()))
        except Exception:
            yield from aside(held.close)
            raise
        if not load.streamed:
            yield from aside(held.close)
        self._pending = held.info, held if load.streamed else None

    def _check(self, load: Load, info: reshard.Info) -> Steps[None]:
        self._kept.check(self._connected()[1].model, info, load.kept)
        check = functools.partial(load.check, info.version, set(self.void), self._follower)
        (yield from aside(check)) if load.compares_head else check()

    def _prepare(self, info: reshard.Info) -> Steps[Load]:
        """Have a load and a follower for versions with these tensors."""
        if self._load is not None and self._load.fits(info):
            return self._load
        store, init = self._connected()
        if self._known is None:
            self._known = forms_in(self.model_config.model, self.model_config.revision)
            self._expected = self._known or forms_by_config(self.model_config, logger)
        self._check_awake()
        _fit.check_forms(self.model, self.model_config, info, self._known, self._expected)
        with torch.no_grad():
            _reload.fit_heads_bias(self.model, self.model_config, info.tensors, self._known)
            _scores.fit_bias(self.model, info.tensors, self._known)
        yield from aside(self._drop_load())
        load = self._plan(info, self._known)
        if load.shards:
            reader = yield from aside(lambda: store._unlisted_reader(init.model, load.shards))
            self._follower = Follower(
                reader,
                info.version,
                init.ahead,
                logger,
                functools.partial(self._settings.look_ahead, store, init.model),
            )
            if init.assume is not None:
                checkpoint = self.model_config.model, self.model_config.revision
                yield from aside(functools.partial(start_from, reader, load.shards, init.assume, *checkpoint))
        self._load = load
        return load

    @torch.no_grad()
    def _plan(self, info: reshard.Info, known: dict[str, Form]) -> Load:
        # The engine may have gone to sleep since the last step.
        self._check_awake()
        _reload.check_allowed(self.model)
        _reload.keep_biases(self.model)
        with set_current_vllm_config(self.vllm_config):
            drafts, config = DraftLoad(self.drafts, info, logger), self.model_config
            return Load(self.model, config, self.device, info, known, self._expected, self.void, drafts)

    def _write(self, load: Load, info: reshard.Info) -> None:
        follower, known = self._follower, self._known or {}

        def plan() -> Load:
            self._drop_in_place()
            return self._plan(info, known)

        if load.map is not None:
            return self.writing.patch(load, follower, info.version, plan)
        with self.writing.room():
            self.writing.reload(load, info, self._streamed, self.void)
        self._follow_in_place(load, follower, info, is_written=True)

    def _follow_in_place(
        self, load: Load, old: Follower | None, info: reshard.Info, *, is_written: bool
    ) -> None:
        if old is not None and load.is_in_place:
            (store, init), shards = self._connected(), load.shards
            look = functools.partial(self._settings.look_ahead, store, init.model)
            open_reader = functools.partial(store._unlisted_reader, init.model, shards)
            self._follower = LiveFollower.after(old, open_reader, info, logger, look, is_written=is_written)

    def _drop_in_place(self) -> None:
        follower, self._follower, self._load = self._follower, None, None
        if follower is not None:
            follower.abandon(is_unmapped=self.device.type != "cpu")

    def _release(self) -> None:
        """Forget the pending version, and let the follower go on. That is idle, so nothing waits."""
        pending, self._pending, self._streamed = self._pending, None, ()
        if pending and pending[1]:
            pending[1].close()
        if pending and self._follower:
            self._follower.thaw()

    def _thaw(self) -> Steps[None]:
        if self._follower:
            yield from aside(self._follower.thaw)

    def _drop_load(self) -> Callable[[], None]:
        """Return the call that closes its readers, which may wait."""
        follower, self._follower, self._load = self._follower, None, None
        closing = contextlib.ExitStack()
        closing.callback(self._settings.files.close)
        if follower:
            closing.callback(follower.close)
        return closing.close

    def _detach(self) -> Callable[[], None]:
        """Forget the model that the engine reads, and return the call that closes the connection."""
        self._was_dropped |= self._pending is not None
        self._release()
        closing = contextlib.ExitStack()
        if self._session:
            closing.callback(self._session[0].close)
        closing.callback(self._drop_load())
        self._session = self._loaded = None
        self.listing.read(None)
        return closing.close


# vLLM imports this module only in workers that use this back end.
extend_worker()
