"""What the adapter adds to each rank's `Scheduler`, which handles a call between two steps."""

from __future__ import annotations

from collections.abc import Generator
from typing import Any

import msgspec
import torch.distributed as dist
from sglang.srt.managers import io_struct
from sglang.srt.runtime_context import get_exec, get_serving
from sglang.srt.utils.common import TypeBasedDispatcher

import reshard
from reshard._engines import first_tokens
from reshard._engines.errand import PATIENCE_S, Errand, Steps
from reshard._torch.ranks.team import describe

from ._calls import Outcome, Report, ReshardCall, ReshardReports
from ._fit import logger
from ._labels import tag_of
from ._rank import Rank

#: Each of the HTTP server's processes may still be asking for the outcome of a call.
OUTCOMES_KEPT = 8
#: SGLang's own requests that write to the weights, or give them another label.
OVERWRITING = (
    io_struct.BeginWeightUpdateReqInput,
    io_struct.UpdateWeightFromDiskReqInput,
    io_struct.UpdateWeightsFromIPCReqInput,
    io_struct.UpdateWeightVersionReqInput,
)


def attach(_: None, scheduler: Any) -> None:
    scheduler.reshard = Desk(scheduler)
    scheduler._request_dispatcher += TypeBasedDispatcher([(ReshardCall, scheduler.reshard.answer)])
    _watch_releases(scheduler)


def notice(scheduler: Any, request: Any) -> None:
    """Forget the version before SGLang changes the weights by itself."""
    if isinstance(request, OVERWRITING):
        scheduler.reshard.rank.forget_weights()
        if isinstance(request, io_struct.UpdateWeightFromDiskReqInput):
            scheduler.reshard.rank.kept.forget()
    elif isinstance(request, io_struct.ContinueGenerationReqInput):
        scheduler.reshard.rank.requests.dropped_tokens = 0
    elif isinstance(request, io_struct.CheckWeightsReqInput) and request.action == "reset_tensors":
        scheduler.reshard.rank.forget_weights(are_gone=True)


def _watch_releases(scheduler: Any) -> None:
    """SGLang may refuse a request to release the weights, or keep a copy of them."""
    saver = scheduler.weight_updater.memory_saver_adapter
    theirs = saver.pause

    def pause(tag: str) -> None:
        if tag == "weights":
            scheduler.reshard.rank.forget_weights(are_gone=not get_exec().features.enable_weights_cpu_backup)
        theirs(tag)

    saver.pause = pause


class Desk:
    """Runs a rank's calls a little at a time, and posts its reports in torch's rendezvous store."""

    def __init__(self, scheduler: Any) -> None:
        self.rank = Rank(scheduler)
        self._scheduler = scheduler
        self._board = dist.distributed_c10d._get_default_store()
        self._errand: Errand | None = None
        self._outcomes: dict[str, Outcome] = {}
        self._note: str | None = None
        self._posted = ""
        self._post()

    def answer(self, call: ReshardCall) -> ReshardReports | None:
        self._note = call.note or self._note
        if call.name is not None:
            self.rank.listing.rename(*call.name, is_followed=True)
        is_free = self._errand is None or self._errand.advance(0)
        if call.method is not None and is_free:
            self._errand = Errand(self._make(call.id, call.method, call.arguments))
            self._errand.advance(PATIENCE_S)
        elif call.method is not None:
            self._outcomes[call.id] = Outcome(error="a rank is still busy with an earlier update")
        self._post()
        if self._scheduler.ipc_channels.send_to_tokenizer.socket is None:
            return None
        posted = self._board.multi_get([f"reshard/{it}" for it in range(dist.get_world_size())])
        reports = tuple(msgspec.json.decode(it, type=Report) for it in posted)
        return ReshardReports(reports=reports, note=self._note, first_tokens=tuple(first_tokens.ages()))

    def _make(self, id: str, method: str, arguments: tuple[Any, ...]) -> Steps[None]:
        try:
            result = getattr(self.rank, method)(*arguments)
            self._outcomes[id] = Outcome((yield from result) if isinstance(result, Generator) else result)
        except Exception as error:
            if not isinstance(error, reshard.Error):
                logger.exception("reshard's %s failed", method)
            self._outcomes[id] = Outcome(error=describe(error))

    def _post(self) -> None:
        self.rank.check_pause()
        self._outcomes = dict(list(self._outcomes.items())[-OUTCOMES_KEPT:])
        report = Report(
            self.rank.listing.id, self.rank.reported, tag_of(get_serving().weight_version), self._outcomes
        )
        if (text := msgspec.json.encode(report).decode()) != self._posted:
            self._board.set(f"reshard/{dist.get_rank()}", text)
            self._posted = text
