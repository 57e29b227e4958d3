"""The back end in each of vLLM's workers.

A thread brings each new version to host memory while the engine serves. `update_weights` makes sure that
every rank has the version and leaves the model alone, and `finish_weight_update` copies it in.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import torch
import torch.distributed as dist
from vllm.config import set_current_vllm_config
from vllm.distributed.weight_transfer.base import (
    WeightTransferEngine,
    WeightTransferInitInfo,
    WeightTransferUpdateInfo,
)
from vllm.model_executor.model_loader.reload import start_reload

import reshard
from reshard import _native
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, natural
from reshard._fleet import group_name
from reshard.torch._team import describe
from reshard.torch._weights import BATCH_BYTES, whole_tensors

from . import _fit, _packing, _reload
from ._follower import Follower
from ._load import Load
from ._stamp import stamp_of
from ._worker import extend_worker, of_all_ranks


@dataclass
class InitInfo(WeightTransferInitInfo):
    """Giving the same model and URL again keeps the connection and the staged weights.

    Attributes:
        model: The model's name.
        url: The cluster's URL. The default is the worker's `$RESHARD_URL`.
        timeout: The seconds that an update may wait for its version.
        version: Start to stage versions with this one's tensors now, and not only after the first update.
    """

    model: str
    url: str | None = field(default=None, repr=False)
    timeout: float | None = field(default=None, compare=False)
    version: int | None = field(default=None, compare=False)


@dataclass
class UpdateInfo(WeightTransferUpdateInfo):
    """A number and never "the latest", since replicas don't confer and must all load the same version.

    With `model`, the update fails if the engine has meanwhile been told to read another. With `stamp`,
    which a trainer's engine gives, it fails if the workers have another version of that number.
    """

    version: int
    model: str | None = None
    stamp: str | None = None


class Engine(WeightTransferEngine[InitInfo, UpdateInfo]):
    """Each update with `{"version": N}` loads all of that version."""

    init_info_cls = InitInfo
    update_info_cls = UpdateInfo
    supports_draft_weight_update = False

    #: Whether a load has failed halfway, so that the model holds no version.
    torn = False
    _session: tuple[reshard.Store, InitInfo] | None = None
    #: The replica is listed as one reader, with the version that the model holds, and not the buffers.
    _listing: _native.Listing | None = None
    _loaded: int | None = None
    _load: Load | None = None
    #: Tensors that are known to be the model's: its checkpoint's, or else those of the first load.
    _known: dict[str, _fit.Form] | None = None
    _follower: Follower | None = None
    #: The version that `finish_weight_update` loads, and its hold unless it was staged already.
    _pending: tuple[int, reshard.Held | None] | None = None

    #: Whether the open update has lost its version, because the engine was told to read another model.
    _was_dropped = False

    def init_transfer_engine(self, init_info: InitInfo) -> None:
        # This comes first, since what follows may fail on one rank alone.
        names = dict(sorted(of_all_ranks((dist.get_rank(), group_name()))))
        if self._session is not None and self._session[1] == init_info:
            store = self._session[0]
        else:
            store = reshard.connect(init_info.url)
            rank = list(names).index(dist.get_rank())
            name = names[min(names)] if len(names) > 1 else None
            listing = store._listing(init_info.model, name, rank, len(names))
            self.shutdown()
            self._listing = listing
        self._session = store, replace(init_info, version=None)
        # An update that was left open keeps its buffers until it is finished.
        if init_info.version is not None and self._pending is None:
            self._prepare(store.info(init_info.model, natural("version", init_info.version)))
            self._release()

    def start_weight_update(self) -> None:
        """It can't fail on one rank alone, so the ranks are always all in an update, or none is."""
        self._was_dropped = False

    def receive_weights(self, update_info: UpdateInfo) -> None:
        self._was_dropped = False
        self._release()
        try:
            self._receive(natural("version", update_info.version), update_info.model, update_info.stamp)
        except BaseException as error:
            self._release()
            of_all_ranks(describe(error))
            raise
        outcomes: set[int | str] = set(of_all_ranks(update_info.version))
        if len(outcomes) > 1:
            self._release()
            if failure := next((it for it in outcomes if isinstance(it, str)), None):
                raise reshard.Unavailable(f"another rank failed, so all keep their weights: {failure}")
            raise reshard.InvalidArgument(f"the ranks were given different versions: {sorted(outcomes)}")

    @torch.no_grad()
    def finish_weight_update(self) -> None:
        if self._pending is None or self._load is None:
            if self._was_dropped:
                raise reshard.Conflict(
                    "the engine was initialised anew during the update, so nothing was loaded"
                )
            if self.torn:
                raise reshard.InvalidArgument("the last load failed halfway, so this update needs a version")
            return
        self._list(None)
        try:
            with _reload.abandoned_on_failure(self.model), _packing.experts_packed(self.model):
                self._write(self._load, self._pending[1])
                _reload.finish(self.model, self.model_config, self.device)
            _reload.settle_heads_bias(self.model)
            self.torn, self._load.proven, self._loaded = False, True, self._pending[0]
            self._known = self._known or self._load.forms
        finally:
            self._list(None if self.torn else self._loaded)
            self._release()

    def shutdown(self) -> None:
        self._was_dropped |= self._pending is not None
        self._release()
        self._drop_load()
        session, self._session, self._listing, self._loaded = self._session, None, None, None
        if session:
            session[0].close()

    def progress(self, version: int) -> dict[str, str | int | None]:
        """The model that is planned for, the version that is loaded, and whether this one is on its way."""
        return {
            "loaded": None if self.torn else self._loaded,
            "model": self._session[1].model if self._session and self._load else None,
            "staging": self._follower is not None and self._follower.is_pulling(version),
        }

    def _connected(self) -> tuple[reshard.Store, InitInfo]:
        if self._session is None:
            raise reshard.InvalidArgument("call init_weight_transfer_engine with the model's name first")
        return self._session

    def _receive(self, version: int, model: str | None, stamp: str | None) -> None:
        store, init = self._connected()
        if model not in (None, init.model):
            raise reshard.Conflict(f"the update is of model {model!r}, but this engine reads {init.model!r}")
        staged = self._follower.freeze(version) if self._follower else None
        if staged is not None and stamp not in (None, stamp_of(staged)):
            self._drop_load()
        load = self._load
        if staged is not None and load is not None and load.fits(staged) and not load.streamed:
            load.check(version)
            self._pending = version, None
            return
        deadline = Deadline(init.timeout, TRANSFER_TIMEOUT)
        held = store.lease(init.model, version, timeout=deadline.left())
        with contextlib.ExitStack() as unless_kept:
            unless_kept.enter_context(held)
            if stamp not in (None, stamp_of(held.info)):
                raise reshard.Conflict(
                    f"version {version} of model {init.model!r} in {store!r} is not the one that the trainer "
                    "has published; start vLLM with the trainer's cluster in $RESHARD_URL"
                )
            load = self._prepare(held.info)
            if self._follower is not None:
                self._follower.fetch(held.info, deadline)
            load.check(version)
            self._pending = version, held
            unless_kept.pop_all()

    @torch.no_grad()
    def _prepare(self, info: reshard.Info) -> Load:
        """Have a load and a follower for versions with these tensors."""
        if self._load is not None and self._load.fits(info):
            return self._load
        store, init = self._connected()
        if self._known is None:
            self._known = _fit.forms_at_start(self.model_config)
        _fit.check_forms(self.model, self.model_config, info, self._known)
        _reload.fit_heads_bias(self.model, self.model_config, info.tensors, self._known)
        self._drop_load()
        _reload.keep_biases(self.model)
        with set_current_vllm_config(self.vllm_config):
            load = Load(self.model, self.model_config, self.device, info, self._known)
        if load.shards:
            self._follower = Follower(store._unlisted_reader(init.model, load.shards), info.version)
        self._load = load
        return load

    def _write(self, load: Load, held: reshard.Held | None) -> None:
        # Only a load can show that these tensors are the model's, so the first is made to be taken back.
        guarded = not load.proven and _reload.is_direct(self.model)
        self.torn = self.torn or not guarded
        with contextlib.ExitStack() as undo, _on_all_ranks():
            if guarded:
                undo.enter_context(_reload.undone(self.model, only_on_failure=True))
            start_reload(self.model)
            # A version with streamed tensors is always held.
            keep, timeout = load.streamed.__contains__, self._connected()[1].timeout
            loaded = load.write(() if held is None else whole_tensors(held, keep, BATCH_BYTES, timeout))
            if not load.proven:
                _reload.check_complete(self.model, self.model_config, loaded, self._known or ())
            _reload.keep_ties(self.model)
        self.torn = True

    def _list(self, version: int | None) -> None:
        if self._listing is not None:
            self._listing.set(version)

    def _release(self) -> None:
        """Forget the pending version, and let the follower go on."""
        pending, self._pending = self._pending, None
        if pending and pending[1]:
            pending[1].close()
        if self._follower:
            self._follower.thaw()

    def _drop_load(self) -> None:
        follower, self._follower, self._load = self._follower, None, None
        if follower:
            follower.close()


@contextlib.contextmanager
def _on_all_ranks() -> Iterator[None]:
    """Fail on every rank if the block fails on one. A version may fit one pipeline stage and not the next."""
    try:
        yield
    except BaseException as error:
        of_all_ranks(describe(error))
        raise
    outcomes: list[str | None] = of_all_ranks(None)
    if failure := next((it for it in outcomes if it is not None), None):
        raise reshard.Unavailable(f"another rank failed to load the version: {failure}")


# vLLM imports this module only in workers that use this back end.
extend_worker(Engine)
