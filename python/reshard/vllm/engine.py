"""vLLM's load plan says which boxes a rank needs and where they go. This pulls just those."""

from __future__ import annotations

from dataclasses import dataclass, field

import torch
from vllm.distributed.weight_transfer.base import (
    ParamMeta,
    WeightTransferEngine,
    WeightTransferInitInfo,
    WeightTransferUpdateInfo,
)
from vllm.logger import init_logger
from vllm.model_executor.model_loader.reload import check_plannable, finish_reload, plan_loads, start_reload
from vllm.model_executor.model_loader.reload.direct import mark_loaded

import reshard
from reshard._arguments import natural
from reshard.torch import Part, Subscriber, iter_weights
from reshard.torch._dtypes import CASTABLE, dtype_of

# vLLM only shows the logs of names under its own.
logger = init_logger("vllm.reshard")


@dataclass
class InitInfo(WeightTransferInitInfo):
    """The model's name, the cluster's URL (by default `$RESHARD_URL`), and seconds per update."""

    model: str
    url: str | None = field(default=None, repr=False)
    timeout: float | None = None


@dataclass
class UpdateInfo(WeightTransferUpdateInfo):
    """A number and never "the latest", since the ranks don't confer and must all load the same version."""

    version: int


class _PlannedLoad:
    """One rank's load plan for one layout, as a subscriber's target."""

    def __init__(self, store: reshard.Store, name: str, model: torch.nn.Module, info: reshard.Info) -> None:
        self.layout, self._model = info.layout, model
        #: (live tensor, host tensor) where the store can't write directly: a split axis, or an unusual cast.
        self._copies: list[tuple[torch.Tensor, torch.Tensor]] = []
        #: Whole tensors for loaders that do more than copy.
        self._whole: dict[str, torch.Tensor] = {}
        metas = [ParamMeta(it.name, dtype_of(it), it.shape) for it in info.tensors.values()]
        plan = plan_loads(model, metas)
        parts: dict[str, list[Part]] = {}
        for meta in metas:
            destinations = plan.get_dest(meta.name)
            if destinations is None:
                self._whole[meta.name] = torch.empty(meta.shape, dtype=meta.dtype, device="cpu")
            else:
                parts[meta.name] = [self._part(meta, box, tensor) for box, tensor in destinations]
        writes = (write for entry in plan.entries.values() for write in entry.writes or ())
        self._written = {f"{write.module}.{write.tensor}".removeprefix(".") for write in writes}
        self.subscriber = Subscriber(store, name, {**parts, **self._whole}, strict=False, cast=True)

    def _part(self, meta: ParamMeta, box: tuple[tuple[int, int], ...], tensor: torch.Tensor) -> Part:
        size = tuple(stop - start for start, stop in box)
        castable = tensor.dtype == meta.dtype or {tensor.dtype, meta.dtype} <= set(CASTABLE)
        if tensor.shape != size or not castable:
            live, tensor = tensor, torch.empty(size, dtype=meta.dtype, device="cpu")
            self._copies.append((live, tensor))
        return Part(tensor, [start for start, _ in box], meta.shape)

    def run(self, version: int, timeout: float | None) -> None:
        self.subscriber.fetch(version, timeout=timeout)
        for live, host in self._copies:
            live.copy_(host.view(live.shape))
        for name in self._written:
            mark_loaded(self._model, name)
        if self._whole:
            # A loader may keep or change what it is given.
            self._model.load_weights((name, it.clone()) for name, it in self._whole.items())  # type: ignore[operator]


class Engine(WeightTransferEngine[InitInfo, UpdateInfo]):
    """Each `update_weights({"version": N})` loads all of that version."""

    init_info_cls = InitInfo
    update_info_cls = UpdateInfo
    supports_draft_weight_update = False

    _session: tuple[reshard.Store, InitInfo] | None = None
    _load: _PlannedLoad | None = None

    def init_transfer_engine(self, init_info: InitInfo) -> None:
        self.shutdown()
        self._session = reshard.connect(init_info.url), init_info

    def start_weight_update(self) -> None:
        self._connected()
        start_reload(self.model)

    @torch.no_grad()
    def receive_weights(self, update_info: UpdateInfo) -> None:
        store, init = self._connected()
        with store.hold(init.model, natural("version", update_info.version), timeout=init.timeout) as held:
            try:
                check_plannable(self.model)
            except RuntimeError as reason:
                logger.warning_once("reshard reads whole tensors on every rank: %s", str(reason))
                self.model.load_weights(iter_weights(store, init.model, held.version, timeout=init.timeout))
                return
            if self._load is None or self._load.layout != held.info.layout:
                self._drop_load()
                self._load = _PlannedLoad(store, init.model, self.model, held.info)
            self._load.run(held.version, init.timeout)

    def finish_weight_update(self) -> None:
        finish_reload(self.model, self.model_config, self.device)

    def shutdown(self) -> None:
        self._drop_load()
        session, self._session = self._session, None
        if session:
            session[0].close()

    def _connected(self) -> tuple[reshard.Store, InitInfo]:
        if self._session is None:
            raise reshard.InvalidArgument("call init_weight_transfer_engine with the model's name first")
        return self._session

    def _drop_load(self) -> None:
        load, self._load = self._load, None
        if load:
            load.subscriber.close()
