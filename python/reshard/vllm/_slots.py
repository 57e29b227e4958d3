"""What a core knows of its workers' adapters: which fit the base, and whose cached prefixes are sound.

A load never waits for an adapter's sake. The next request for each has it compared with the new base.
"""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from vllm.outputs import RequestError
from vllm.v1.engine import EngineCoreOutput, FinishReason
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import RequestStatus

from reshard._torch.peft.adapter_files import is_version

from ._caches import clear_caches
from ._running import recompute_for_adapter

REPLACED = "the base model was replaced during the request, and its adapter may not fit; send it again"


class Slots:
    """For the core's own thread."""

    def __init__(self, core: Any) -> None:
        self._core = core
        #: The `LoRARequest` that has last filled each id.
        self._added: dict[int, Any] = {}
        #: The ids of the versions that are known to fit the base.
        self._fitting: set[int] = set()
        #: By name and path, as the prefix cache goes, the fingerprints of what has computed those prefixes.
        self._cached: dict[tuple[str, str], set[str | None] | None] = {}
        #: By adapter's id, the requests that wait for its comparison, each with the call that admits it.
        self._waiting: dict[int, list[tuple[Any, Callable[[], None]]]] = {}
        #: The failures that a core in its caller's process has yet to return.
        self.unsent: list[EngineCoreOutput] = []

    def add(self, call: Callable[[], Any], adapter: Any) -> Any:
        """In another cluster, the same path is another version. A folder's files are vLLM's concern."""
        number, key = adapter.lora_int_id, _key(adapter)
        is_ours = is_version(adapter.lora_path)
        staged = set(self._ask("reshard_staged_adapter")) if is_ours else set()
        is_sound = self._cached.get(key) == staged and None not in staged
        if key in self._cached and not is_sound:
            clear_caches(self._core)
        result, old = call(), self._added.get(number)
        if old is not None and not (is_sound and _key(old) == key):
            recompute_for_adapter(self._core, number)
            # A request that has looked its adapter up before the swap caches under the old path.
            self._cached[_key(old)] = None
        self._added[number], self._cached[key] = adapter, staged
        if is_ours:
            self._fitting.add(number)
        return result

    def note_weights(self) -> None:
        """For after any call that may have changed the base, and before the next step."""
        if not self._fitting:
            return
        self._fitting = set.intersection(*map(set, self._ask("reshard_fitting_adapters")))
        scheduler = self._core.scheduler
        stale = [name for name, it in scheduler.requests.items() if self._needs_check(it.lora_request)]
        for request in scheduler.finish_requests(stale, RequestStatus.FINISHED_ERROR):
            self._fail(request, RequestError("base_replaced", REPLACED, retryable=True))

    def admit(self, request: Any, call: Callable[[], None]) -> None:
        if request.abort_immediately or not self._needs_check(request.lora_request):
            return call()
        number = request.lora_request.lora_int_id
        waiting = self._waiting.get(number)
        self._waiting.setdefault(number, []).append((request, call))
        if waiting is not None:
            return
        adapter = copy.copy(self._added.get(number, request.lora_request))
        adapter.load_inplace = False
        try:
            added = self._core.add_lora(adapter)
        except Exception as error:
            return self._settle(number, error)
        if isinstance(added, Future):
            return added.add_done_callback(lambda it: self._settle(number, it.exception()))
        self._settle(number, None)

    def abort(self, names: list[str]) -> None:
        for waiting in self._waiting.values():
            waiting[:] = (it for it in waiting if it[0].request_id not in names)

    def _needs_check(self, adapter: Any) -> bool:
        if adapter is None or adapter.lora_int_id in self._fitting or not is_version(adapter.lora_path):
            return False
        return is_version(self._added.get(adapter.lora_int_id, adapter).lora_path)

    def _settle(self, number: int, error: BaseException | None) -> None:
        for request, admit in self._waiting.pop(number):
            # The comparison also fails if a newer version has taken the slot before its turn.
            if error is None or number in self._fitting:
                admit()
            else:
                self._fail(request, RequestError("validation_error", str(error)))

    def _fail(self, request: Any, error: RequestError) -> None:
        name, reason = request.request_id, FinishReason.ERROR
        if isinstance(self._core, EngineCoreProc):
            self._core._send_finish_outputs_to_client([name], request.client_index, reason, error)
        else:
            self.unsent.append(EngineCoreOutput(name, [], finish_reason=reason, error=error))

    def _ask(self, method: str) -> list[Any]:
        answers: list[Any] = self._core.model_executor.collective_rpc(method)
        return answers


def slots_of(core: Any) -> Slots:
    if "_reshard_slots" not in vars(core):
        core._reshard_slots = Slots(core)
    slots: Slots = core._reshard_slots
    return slots


def with_failures(get_output: Callable[[Any], Any]) -> Callable[[Any], Any]:
    """For the client of a core in its caller's process."""

    @functools.wraps(get_output)
    def ours(client: Any) -> Any:
        step = get_output(client)
        if (slots := vars(client.engine_core).get("_reshard_slots")) is not None:
            step.outputs, slots.unsent = [*step.outputs, *slots.unsent], []
        return step

    return ours


def _key(adapter: Any) -> tuple[str, str]:
    return adapter.lora_name, adapter.lora_path
