"""What the back end adds to vLLM's `EngineCore`, which schedules requests and labels their answers.

The core makes each call to its workers between two steps. So only the core can let steps run while an update
waits for the cluster, and change the weights, the caches and the label with no step between them.
"""

from __future__ import annotations

import functools
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future
from typing import Any

from vllm.v1.engine import EngineCoreRequestType, core_client
from vllm.v1.engine.core import DPEngineCoreProc, EngineCore, EngineCoreProc

import reshard
from reshard._arguments import Deadline
from reshard._engines.least_step import Weights, weights_of
from reshard._engines.polling import pause_after
from reshard._engines.sequence import CATALOG_S, UNFINISHED
from reshard.serving import Update

from . import _running, _sequence
from ._front_ends import watch_front_ends
from ._labels import watch_outputs
from ._lockstep import DIFFERENT, Lockstep, Offer, Phase, digest
from ._patch import arguments_of, replace
from ._prefills import watch_prefills
from ._slots import slots_of

#: The workers' calls that may wait for the cluster.
ERRANDS = {
    "init_weight_transfer_engine",
    "update_weights",
    "shutdown_weight_transfer_engine",
    "reshard_learn",
    "reshard_stage",
    "reshard_confirm",
    "reshard_apply",
    "reshard_add_adapter",
    "reshard_prepare_adapter",
}
#: Those that load a version, and all that may change the weights.
LOADS = {"finish_weight_update", "reshard_apply"}
WRITES = {*LOADS, "reload_weights", "reset_weights"}
#: Those that run one at a time, in the order in which they came.
IN_TURN = {
    *ERRANDS,
    *WRITES,
    "start_weight_update",
    "reshard_unprepare_adapter",
    "reshard_hold",
    "reshard_release",
}
#: How long the core answers for its workers. Then it asks them again, so that a hung one is noticed.
REMEMBERS_S = 5.0
#: A load that has to wait looks this often, which asks no worker. Its front end hears after `HOLDS_S`.
LOOK_EVERY_S, HOLDS_S = 0.002, 0.25
#: How long an engine waits for the others' votes, once all are clear. They only have the catalog to ask.
VOTE_S = 3 * CATALOG_S
UNSTAGED = "the servers that share this one's experts haven't staged the version; update all of them at once"


@functools.cache
def extend_core() -> None:
    """Change the engines that use this back end. Any other behaves as before."""
    replace(EngineCore, "collective_rpc", _collective_rpc)
    replace(EngineCore, "pause_scheduler", lambda core, call: _updates(core).pause(call))
    replace(EngineCore, "sleep", lambda core, call: _updates(core).sleep(call))
    replace(EngineCore, "set_weight_version", _keep_label)
    replace(EngineCore, "is_inference_ready", lambda core, call: not _updates(core).is_mixed() and call())
    replace(DPEngineCoreProc, "_has_global_unfinished_reqs", lambda core, call: _group(core).end_step(call))
    replace(DPEngineCoreProc, "resume_scheduler", lambda core, call: _group(core).resume(call))
    replace(core_client.AsyncMPClient, "collective_rpc_async", _ask_every_engine)
    replace(core_client.SyncMPClient, "collective_rpc", _ask_the_engine)
    replace(EngineCore, "_attach_weight_version", _attach_tag)
    watch_outputs()


def _updates(core: Any) -> Updates:
    # A core loads its plugins within its constructor, which is too late to change that.
    if "_reshard_updates" not in vars(core):
        core._reshard_updates = Updates(core)
        if isinstance(core, EngineCoreProc):
            watch_front_ends(core.addresses.outputs, core._reshard_updates.note_front_ends)
    updates: Updates = core._reshard_updates
    return updates


def _collective_rpc(core: Any, call: functools.partial[Any]) -> Any:
    """With a connector, a core's constructor makes a call before it has a scheduler."""
    return _updates(core).collective_rpc(call) if hasattr(core, "scheduler") else call()


def _group(core: Any) -> Lockstep:
    group = _updates(core).group
    assert group is not None
    return group


def _keep_label(core: Any, call: functools.partial[None]) -> None:
    asked, label = arguments_of(call)["weight_version"], core.get_weight_version()
    if asked != label:
        raise reshard.Conflict(
            f"this engine's weights are version {label!r}, so it can't be labelled {asked!r}; reshard sets "
            "weight_version to the number that it loads, so give finish_weight_update that number or none"
        )


def _attach_tag(core: Any, call: functools.partial[None]) -> None:
    """The front end takes the label out of the tag again."""
    call()
    if (updates := vars(core).get("_reshard_updates")) is not None and updates.tag is not None:
        for outputs in call.args[1].values():
            outputs.weight_version = updates.tag


async def _ask_every_engine(client: Any, call: functools.partial[Any]) -> Any:
    """vLLM's front end would ask all its data-parallel engines, and return only the first's answers."""
    given = arguments_of(call)
    if given["method"] in ("init_weight_transfer_engine", "reshard_learn", "reshard_stage"):
        await _join_ranks(client)
    if given["method"] == "finish_weight_update":
        return await _sequence.finish_update(
            lambda method, *it: _ask_all(client, method, given["timeout"], it)
        )
    if not (isinstance(given["method"], str) and given["method"].startswith("reshard_")):
        return await call()
    return await _ask_all(client, given["method"], given["timeout"], given["args"], given["kwargs"])


def _ask_the_engine(client: Any, call: functools.partial[Any]) -> Any:
    if (given := arguments_of(call))["method"] != "finish_weight_update":
        return call()
    return _sequence.finish_update_blocking(
        lambda method, *it: call.func(client, method, given["timeout"], it)
    )


async def _join_ranks(client: Any) -> None:
    """Have the server listed as one reader. Its data-parallel engines may know nothing of each other."""
    if vars(client).get("_reshard_joined") != (engines := list(client.core_engines)):
        await _ask_all(client, "reshard_join", None, [await _ask_all(client, "reshard_rank")])
        client._reshard_joined = engines


async def _ask_all(client: Any, *question: Any) -> list[Any]:
    engines = await client.call_utility_all_async("collective_rpc", *question)
    return [worker for workers in engines for worker in workers]


def _offer(model: str, version: int, fingerprint: str) -> Offer:
    return Offer(version, digest((model, version, fingerprint)), Phase.STAGED)


class _Chore(functools.partial[None]):
    """An input of the core that comes from no front end."""


class Updates:
    """One core's part in its workers' updates. Only `note_front_ends` is for another thread."""

    def __init__(self, core: Any) -> None:
        self._core = core
        #: It tells this engine from any other, and from itself after a restart.
        self._id = uuid.uuid4().hex
        #: That of the engine's weights, once they aren't those that it started with.
        self.tag: str | None = None
        watch_prefills(core.scheduler, lambda: self.tag)
        self._paused_with_caches = False
        #: What the next load does with running requests.
        self._running = "recompute"
        self._finishing = _running.Finishing(core.scheduler)
        #: What the present hold is for.
        self._held: Offer | None = None
        #: Only engines that share a mixture's experts have this kind of core.
        self.group = (
            Lockstep(core, self._load_with_group, self._go_on) if isinstance(core, DPEngineCoreProc) else None
        )
        #: The load that this engine votes for, and its outcome.
        self._vote: tuple[Callable[[], Any], Future[Any]] | None = None
        #: What the HTTP server has been told by its follower.
        self._note: str | None = None
        #: The workers' versions, if they were asked since their last update.
        self._loaded: list[Any] | None = None
        self._answered_at = 0.0
        #: The arguments of the last `reshard_rename`, which comes once a second, unless an update has since.
        self._named: list[Any] | None = None
        #: The calls that haven't ended, each with the future that the caller waits for.
        self._calls: deque[tuple[Iterator[float], Future[Any]]] = deque()
        self._wake: threading.Timer | None = None
        #: A core in its caller's process makes no step during a call, so its calls just wait.
        self._has_loop = isinstance(core, EngineCoreProc)
        if self._has_loop:
            core._handle_client_request = functools.partial(self._handle, core._handle_client_request)

    def is_mixed(self) -> bool:
        return self.group is not None and self.group.is_mixed

    def _handle(self, theirs: Callable[[Any, Any], None], kind: Any, given: Any) -> None:
        if type(given) is _Chore:
            given()
        elif kind == EngineCoreRequestType.ADD and self.is_mixed():
            self._core._send_error_outputs_to_client([given[0].request_id], given[0].client_index)
        else:
            theirs(kind, given)

    def note_front_ends(self, has_any: bool) -> None:
        """Have the workers leave the model's readers, or return, after any call that is under way."""

        def telling() -> Iterator[float]:
            self._loaded = self._named = None
            self._release()
            self._ask("reshard_return" if has_any else "reshard_leave")
            yield from ()

        self._between_steps(lambda: self._queue(telling(), Future()))

    def collective_rpc(self, call: functools.partial[Any]) -> Any:
        given = arguments_of(call)
        method = given["method"] if isinstance(given["method"], str) else None
        if method == "reshard_engine":
            return [{"engine": self._id}]
        if method == "reshard_tag":
            return [self.tag or self._core.get_weight_version()]
        if method == "reshard_staging":
            return [{**it, "engine": self._id} for it in call()]
        if method == "reshard_note":
            (self._note,) = given["args"] or (self._note,)
            return [self._note]
        if method == "reshard_loaded":
            if self.is_mixed():
                return [None]
            if not self._loaded or time.monotonic() >= self._answered_at + REMEMBERS_S:
                self._loaded, self._answered_at = call(), time.monotonic()
            return self._loaded
        if method == "reshard_rename":
            if self._named != list(given["args"]):
                call()
                self._named = list(given["args"])
            return []
        if method not in IN_TURN:
            return call()
        arguments = *given["args"], *(given["kwargs"] or {}).values()
        if not self._has_loop:
            self._note_running(method, arguments)
            return self._make(method, call)
        future: Future[Any] = Future()
        self._queue(self._in_turn(method, arguments, call, future), future)
        return future

    def pause(self, call: functools.partial[Any]) -> Any:
        result = call()
        self._paused_with_caches = not arguments_of(call)["clear_cache"]
        return result

    def sleep(self, call: functools.partial[Any]) -> Any:
        """A deep sleep drops the weights, and a light one is a pause that nobody has asked to keep caches."""
        asleep = call()
        self._paused_with_caches = False
        if isinstance(asleep, Future):
            asleep.add_done_callback(lambda _: self._relabel())
        else:
            self._relabel()
        return asleep

    def _note_running(self, method: str, arguments: tuple[Any, ...]) -> None:
        if method in ("reshard_hold", "reshard_apply") and arguments[0] is not None:
            self._running = Update(*arguments[0]).running
        elif method == "update_weights":
            # The workers refuse anything else that a caller may have sent.
            match arguments:
                case [{"running": running} | [{"running": running}, *_]]:
                    self._running = running
                case _:
                    self._running = "recompute"

    def _between_steps(self, chore: Callable[[], None]) -> None:
        # The core handles this type of input between steps, and some others within one.
        self._core.input_queue.put((EngineCoreRequestType.UTILITY, _Chore(chore)))

    def _queue(self, pauses: Iterator[float], future: Future[Any]) -> None:
        self._calls.append((pauses, future))
        self._go_on()

    def _go_on(self) -> None:
        """Make the calls that are ready, and have the core's loop come back for the rest."""
        if self._wake is not None:
            self._wake.cancel()
        while self._calls:
            pauses, future = self._calls[0]
            try:
                pause = next(pauses, None)
            except Exception as error:
                pause = None
                future.set_exception(error)
            if pause is not None:
                self._wake = threading.Timer(pause, self._between_steps, [self._go_on])
                self._wake.daemon = True
                self._wake.start()
                return
            self._calls.popleft()

    def _in_turn(
        self, method: str, arguments: tuple[Any, ...], call: functools.partial[Any], future: Future[Any]
    ) -> Iterator[float]:
        """Yield the seconds to serve for, until the workers need nothing more of the cluster for the call."""
        self._note_running(method, arguments)
        if method == "reshard_hold":
            return future.set_result([(yield from self._holding(*arguments))])
        if method == "reshard_release":
            self._release()
            return future.set_result([])
        if method in ERRANDS:
            start, ready = time.monotonic(), self._ask("reshard_begin", method, *arguments)
            while not all(ready):
                yield pause_after(start)
                ready = self._ask("reshard_advance")
        make = functools.partial(self._make, method, call)
        future.set_result((yield from self._loading(make)) if method in LOADS else make())

    def _holding(self, fields: list[Any] | None) -> Generator[float, None, str | int | None]:
        """Return what the load waits for, or the later version that other servers wait with."""
        if fields is not None:
            update = Update(*fields)
            offer: Offer | None = _offer(update.model, update.version, update.fingerprint)
        else:
            offer = self._held or (self._pending() if self.group or self._running == "finish" else None)
        # The front end must learn of any wait, so the first answer comes at once.
        deadline, self._held = Deadline(HOLDS_S if offer == self._held else 0, 0), offer
        while (
            isinstance(obstacle := offer and self._obstacle(offer, fields is None), str) and deadline.left()
        ):
            yield LOOK_EVERY_S * (10 if self.group and self.group.is_stopped() else 1)
        return obstacle

    def _obstacle(self, offer: Offer, is_trainers: bool) -> str | int | None:
        is_finishing = self._running == "finish"
        # A trainer may update its paused servers one by one.
        if (group := self.group) is None or (is_trainers and group.is_stopped()):
            return UNFINISHED if is_finishing and self._finishing.hold() else None
        group.offer(offer)
        if not group.have_reached(Phase.STAGED):
            # New requests don't wait for a server that may never come.
            self._finishing.release()
            latest = max(it.version for it in group.offers or [offer])
            return latest if latest > offer.version else UNSTAGED
        if is_finishing and self._finishing.hold():
            return UNFINISHED
        group.offer(offer._replace(phase=Phase.CLEAR))
        return None if group.have_reached(Phase.CLEAR) else UNFINISHED

    def _pending(self) -> Offer | None:
        """The version that all workers would load now."""
        first, *others = self._ask("reshard_pending")
        return _offer(*first) if first and all(it == first for it in others) else None

    def _loading(self, load: Callable[[], Any]) -> Generator[float, None, Any]:
        try:
            if self._running == "finish" and self._finishing.hold():
                raise reshard.Conflict("another update has come between the steps of this one")
            # With no version the call only fails, or changes nothing.
            if (group := self.group) is None or (offer := self._pending()) is None:
                return load()
            self._vote, deadline = (load, outcome := Future[Any]()), Deadline(VOTE_S, 0)
            while not outcome.done():
                if group.is_stopped():
                    return load()
                group.offer(offer._replace(phase=Phase.VOTING))
                if not (deadline.left() and (group.offers is None or group.have_reached(Phase.CLEAR))):
                    raise reshard.Conflict(
                        "an engine that shares this one's experts can't load the version, so all keep theirs"
                    )
                yield LOOK_EVERY_S
            if outcome.exception() is None and group.is_mixed:
                raise reshard.Unavailable(f"{DIFFERENT}, since one has failed to load the version")
            return outcome.result()
        finally:
            self._release()

    def _load_with_group(self) -> None:
        assert self._vote is not None
        load, outcome = self._vote
        try:
            outcome.set_result(load())
        except Exception as error:
            outcome.set_exception(error)

    def _release(self) -> None:
        self._held = self._vote = None
        self._finishing.release()
        if self.group is not None:
            self.group.offer(Offer())

    def _make(self, method: str, call: functools.partial[Any]) -> Any:
        self._loaded = self._named = None
        if method == "reshard_add_adapter":
            return slots_of(self._core).add(call, *arguments_of(call)["args"])
        if method not in WRITES:
            return call()
        recomputed = self._settle_requests() if method in LOADS else None
        # By default vLLM's KV cache takes all of a GPU, and a load may need more than is left.
        caches = self._core.model_executor.vllm_config.cache_config
        if lends := recomputed is not None and caches.enable_extensible_kv_cache:
            self._ask("reshard_lend", True)
        try:
            answers = call()
        finally:
            if lends:
                self._ask("reshard_lend", False)
            self._relabel(has_old_caches=recomputed is None)
        return [recomputed or 0] if method == "reshard_apply" else answers

    def _settle_requests(self) -> int | None:
        """Return how many tokens of running requests are computed again, or None if all caches stay."""
        if self._running == "keep":
            return _running.keep(self._core)
        keeps_caches = self._paused_with_caches and self._core.is_scheduler_paused()
        return None if keeps_caches else _running.recompute(self._core)

    def _relabel(self, *, has_old_caches: bool = True) -> None:
        self._loaded = None
        slots_of(self._core).note_weights()
        tags = set(self._ask("reshard_label"))
        if tags != {None}:
            weights = weights_of(tags.pop()) if len(tags) == 1 else Weights("unknown")
            if has_old_caches:
                weights = weights.reusing(weights_of(self.tag or "default"))
            self._core._weight_version, self.tag = weights.label, weights.tag()
            if self.group is not None:
                served = self._ask("reshard_loaded")[0] if weights.label.isdigit() else None
                self.group.note_weights(digest((weights.label, served)))

    def _ask(self, method: str, *arguments: Any) -> list[Any]:
        answers: list[Any] = self._core.model_executor.collective_rpc(method, args=arguments)
        return answers
