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
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any

from vllm.v1.core.sched.interface import PauseState
from vllm.v1.engine import EngineCoreRequestType, core_client
from vllm.v1.engine.core import EngineCore, EngineCoreProc

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._engines.least_step import Weights, weights_of
from reshard._engines.polling import pause_after
from reshard.serving import Update

from . import _running
from ._caches import clear_caches
from ._front_ends import watch_front_ends
from ._labels import watch_outputs
from ._patch import arguments_of, replace

#: The workers' calls that may wait for the cluster.
ERRANDS = {
    "init_weight_transfer_engine",
    "update_weights",
    "shutdown_weight_transfer_engine",
    "reshard_learn",
    "reshard_stage",
    "reshard_apply",
    "reshard_add_adapter",
    "reshard_prepare_adapter",
}
#: Those that load a version, and all that may change the weights.
LOADS = {"finish_weight_update", "reshard_apply"}
WRITES = {*LOADS, "reload_weights", "reset_weights"}
#: Those that run one at a time, in the order in which they came.
IN_TURN = {*ERRANDS, *WRITES, "start_weight_update", "reshard_unprepare_adapter"}
#: How long the core answers for its workers. Then it asks them again, so that a hung one is noticed.
REMEMBERS_S = 5.0


@functools.cache
def extend_core() -> None:
    """Change the engines that use this back end. Any other behaves as before."""
    replace(EngineCore, "collective_rpc", lambda core, call: _updates(core).collective_rpc(call))
    replace(EngineCore, "pause_scheduler", lambda core, call: _updates(core).pause(call))
    replace(EngineCore, "sleep", lambda core, call: _updates(core).sleep(call))
    replace(EngineCore, "set_weight_version", _keep_label)
    replace(core_client.AsyncMPClient, "collective_rpc_async", _ask_every_engine)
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
    if not (isinstance(given["method"], str) and given["method"].startswith("reshard_")):
        return await call()
    return await _ask_all(client, given["method"], given["timeout"], given["args"], given["kwargs"])


async def _join_ranks(client: Any) -> None:
    """Have the server listed as one reader. Its data-parallel engines may know nothing of each other."""
    if vars(client).get("_reshard_joined") != (engines := list(client.core_engines)):
        await _ask_all(client, "reshard_join", None, [await _ask_all(client, "reshard_rank")])
        client._reshard_joined = engines


async def _ask_all(client: Any, *question: Any) -> list[Any]:
    engines = await client.call_utility_all_async("collective_rpc", *question)
    return [worker for workers in engines for worker in workers]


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
        self._paused_with_caches = False
        #: What the next load does with running requests, and for how long it may wait for them.
        self._running: tuple[str, float | None] = "recompute", None
        self._finishing = _running.Finishing(core)
        #: What the HTTP server has been told by its follower.
        self._note: str | None = None
        #: The workers' versions, if they were asked since their last update.
        self._loaded: list[Any] | None = None
        self._answered_at = 0.0
        #: The arguments of the last `reshard_rename`, which comes once a second, unless an update has since.
        self._named: list[Any] | None = None
        #: The paths that each adapter's name has had, ending with its present one, and their fingerprints.
        self._adapter_paths: dict[str, dict[str, set[str | None]]] = {}
        #: The calls that haven't ended, each with the future that the caller waits for.
        self._calls: deque[tuple[Iterator[float], Future[Any]]] = deque()
        self._wake: threading.Timer | None = None
        #: A core in its caller's process makes no step during a call, so its calls just wait.
        self._has_loop = isinstance(core, EngineCoreProc)
        if self._has_loop:
            handle = core._handle_client_request
            core._handle_client_request = lambda kind, it: it() if type(it) is _Chore else handle(kind, it)

    def note_front_ends(self, has_any: bool) -> None:
        """Have the workers leave the model's readers, or return, after any call that is under way."""

        def telling() -> Iterator[float]:
            self._loaded = self._named = None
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
            if not self._loaded or time.monotonic() >= self._answered_at + REMEMBERS_S:
                self._loaded, self._answered_at = call(), time.monotonic()
            return self._loaded
        if method == "reshard_rename":
            if self._named != list(given["args"]):
                call()
                self._named = list(given["args"])
            return []
        if method == "reshard_pause":
            return self._pause_for_a_load(*given["args"])
        if method == "reshard_running":
            return [_running.unfinished(self._core.scheduler)]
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
        self._finishing.note_callers_pause()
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

    def _pause_for_a_load(self, running: str, timeout: float) -> Any:
        """Unlike a caller's pause, it turns no request away, and leaves the caches to the load."""
        paused = self._core.pause_scheduler("wait" if running == "finish" else "keep", clear_cache=False)
        self._paused_with_caches = False
        if paused is None:
            return []
        answer: Future[list[Any]] = Future()

        def stop_waiting() -> None:
            # A second pause could miss the engines' vote on the first, and hang them.
            if not paused.done():
                self._core.scheduler.set_pause_state(PauseState.PAUSED_ALL)

        limit = threading.Timer(min(timeout, threading.TIMEOUT_MAX), self._between_steps, [stop_waiting])
        limit.daemon = True
        limit.start()
        paused.add_done_callback(lambda _: limit.cancel())
        paused.add_done_callback(
            lambda it: answer.set_exception(it.exception()) if it.exception() else answer.set_result([])
        )
        return answer

    def _note_running(self, method: str, arguments: tuple[Any, ...]) -> None:
        if method == "reshard_apply":
            update = Update(*arguments[0])
            self._running = update.running, update.timeout
        elif method == "update_weights":
            # The workers refuse anything else that a caller may have sent.
            match arguments:
                case [{"running": running} | [{"running": running}, *_]]:
                    self._running = running, None
                case _:
                    self._running = "recompute", None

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
        if method in ERRANDS:
            start, ready = time.monotonic(), self._ask("reshard_begin", method, *arguments)
            while not all(ready):
                yield pause_after(start)
                ready = self._ask("reshard_advance")
        if method in LOADS and self._running[0] == "finish":
            yield from self._finishing.wait(Deadline(self._running[1], TRANSFER_TIMEOUT))
        future.set_result(self._make(method, call))

    def _make(self, method: str, call: functools.partial[Any]) -> Any:
        self._loaded = self._named = None
        if method == "reshard_add_adapter":
            return self._add_adapter(call, *arguments_of(call)["args"])
        if method not in WRITES:
            return call()
        recomputed = self._settle_requests() if method in LOADS else None
        try:
            answers = call()
        finally:
            self._relabel(has_old_caches=recomputed is None)
        return [recomputed or 0] if method == "reshard_apply" else answers

    def _settle_requests(self) -> int | None:
        """Return how many tokens of running requests are computed again, or None if all caches stay."""
        is_paused = self._core.is_scheduler_paused()
        # Only engines that share a mixture's experts run together, and each loads at a step of its own.
        if self._has_loop and self._core.engines_running and not is_paused:
            raise reshard.Conflict(
                "data-parallel engines that share experts would mix two versions if they loaded while "
                "they run; pause the server for the update, as with /pause?mode=keep"
            )
        if self._running[0] == "keep":
            return _running.keep(self._core)
        return None if is_paused and self._paused_with_caches else _running.recompute(self._core)

    def _add_adapter(self, call: functools.partial[Any], request: Any) -> Any:
        """The prefix cache goes by name and path. A request that outlives a swap spoils the old path's.

        In another cluster, the same path is another version.
        """
        paths, path = self._adapter_paths.setdefault(request.lora_name, {}), request.lora_path
        staged = set(self._ask("reshard_staged_adapter"))
        is_present = list(paths.items())[-1:] == [(path, staged)] and None not in staged
        if path in paths and not is_present:
            clear_caches(self._core)
        answers = call()
        paths.pop(path, None)
        paths[path] = staged
        return answers

    def _relabel(self, *, has_old_caches: bool = True) -> None:
        self._loaded = None
        tags = set(self._ask("reshard_label"))
        if tags != {None}:
            weights = weights_of(tags.pop()) if len(tags) == 1 else Weights("unknown")
            if has_old_caches:
                weights = weights.reusing(weights_of(self.tag or "default"))
            self._core._weight_version, self.tag = weights.label, weights.tag()

    def _ask(self, method: str, *arguments: Any) -> list[Any]:
        answers: list[Any] = self._core.model_executor.collective_rpc(method, args=arguments)
        return answers
