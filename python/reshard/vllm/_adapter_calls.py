"""How a call that names a version of an adapter reaches the workers."""

from __future__ import annotations

import contextlib
import functools
from concurrent.futures import Future
from http import HTTPStatus
from typing import Any

from vllm.entrypoints.openai.models.serving import OpenAIServingModels, create_error_response
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.core import EngineCore
from vllm.v1.engine.core_client import InprocClient
from vllm.v1.engine.llm_engine import LLMEngine

from reshard._engines.access import REFUSAL
from reshard._torch.peft.adapter_files import is_version

from ._guard import is_called_by_a_stranger
from ._patch import arguments_of, replace
from ._slots import slots_of, with_failures
from ._unloading import Unloading


@functools.cache
def extend_adapter_calls() -> None:
    replace(EngineCore, "add_lora", _add_in_turn)
    replace(EngineCore, "add_request", _admit)
    replace(EngineCore, "abort_requests", _abort)
    InprocClient.get_output = with_failures(InprocClient.get_output)
    # vLLM would load a request's adapter in mid-step, where a wait stops the engine and a failure ends it.
    replace(LLMEngine, "add_lora", _add)
    replace(LLMEngine, "add_request", _add_first)
    replace(AsyncLLM, "add_lora", _add_async)
    replace(AsyncLLM, "add_request", _add_first_async)
    replace(OpenAIServingModels, "load_lora_adapter", _load_served)
    replace(OpenAIServingModels, "unload_lora_adapter", _unload_served)


def _add_in_turn(core: Any, call: functools.partial[Any]) -> Any:
    """The workers fetch the version as an errand, while the core serves."""
    request = arguments_of(call)["lora_request"]
    if not is_version(request.lora_path):
        return slots_of(core).add(call, request)
    answers = core.collective_rpc("reshard_add_adapter", args=(request,))
    if not isinstance(answers, Future):
        return True
    added: Future[bool] = Future()

    def end(answers: Future[Any]) -> None:
        try:
            answers.result()
            added.set_result(True)
        except Exception as error:
            added.set_exception(error)

    answers.add_done_callback(end)
    return added


def _admit(core: Any, call: functools.partial[None]) -> None:
    # Every request comes this way, and `arguments_of` is slow.
    slots_of(core).admit(call.args[1], call)


def _abort(core: Any, call: functools.partial[None]) -> None:
    slots_of(core).abort(call.args[1])
    call()


def _add(engine: Any, call: functools.partial[Any]) -> Any:
    result = call()
    _note_path(engine, arguments_of(call)["lora_request"])
    return result


async def _add_async(engine: Any, call: functools.partial[Any]) -> Any:
    request = arguments_of(call)["lora_request"]
    async with contextlib.AsyncExitStack() as stack:
        # No data-parallel engine swaps until all have fetched and checked the version.
        if is_version(request.lora_path) and len(engine.engine_core.core_engines) > 1:
            fields = [getattr(request, it) for it in request.__struct_fields__]
            stack.push_async_callback(engine.collective_rpc, "reshard_unprepare_adapter", args=(fields,))
            await engine.collective_rpc("reshard_prepare_adapter", args=(fields,))
        result = await call()
        _note_path(engine, request)
    return result


async def _load_served(models: Any, call: functools.partial[Any]) -> Any:
    """A request over HTTP names no version, so one that races with an update must not undo it."""
    request = arguments_of(call)["request"]
    if is_version(request.lora_path) and is_called_by_a_stranger():
        return create_error_response(REFUSAL, "PermissionDeniedError", HTTPStatus.FORBIDDEN)
    name = request.lora_name
    looked_up = models.lora_requests.get(name)
    result = await call()
    if looked_up and (new := models.lora_requests.get(name)) and new.lora_int_id == looked_up.lora_int_id:
        for field in new.__struct_fields__:
            setattr(looked_up, field, getattr(new, field))
        models.lora_requests[name] = looked_up
    return result


async def _unload_served(models: Any, call: functools.partial[Any]) -> Any:
    """vLLM only forgets the name, and tells no worker."""
    name = arguments_of(call)["request"].lora_name
    adapter = models.lora_requests.get(name)
    result = await call()
    if adapter and is_version(adapter.lora_path) and name not in models.lora_requests:
        _unloading(models.engine_client).begin(adapter.lora_int_id)
    return result


def _add_first(engine: Any, call: functools.partial[Any]) -> Any:
    if (request := _new_adapter(engine, call)) is not None:
        engine.add_lora(request)
    return call()


async def _add_first_async(engine: Any, call: functools.partial[Any]) -> Any:
    if (adapter := _adapter(engine, call)) is None:
        return await call()
    with _unloading(engine).admitting(adapter.lora_int_id):
        if _new_adapter(engine, call) is not None:
            await engine.add_lora(adapter)
        return await call()


def _adapter(engine: Any, call: functools.partial[Any]) -> Any:
    """The request's, if that is a version."""
    request = engine.vllm_config.lora_config and arguments_of(call).get("lora_request")
    return request if request is not None and is_version(request.lora_path) else None


def _new_adapter(engine: Any, call: functools.partial[Any]) -> Any:
    request = _adapter(engine, call)
    return (
        None if request is None or _paths(engine).get(request.lora_int_id) == request.lora_path else request
    )


def _unloading(engine: Any) -> Unloading:
    if "_reshard_unloading" not in vars(engine):
        engine._reshard_unloading = Unloading(engine, _paths(engine))
    unloading: Unloading = engine._reshard_unloading
    return unloading


def _note_path(engine: Any, request: Any) -> None:
    _paths(engine)[request.lora_int_id] = request.lora_path


def _paths(engine: Any) -> dict[int, str]:
    """The path of the adapter that each id has now."""
    paths: dict[int, str] = vars(engine).setdefault("_reshard_adapters", {})
    return paths
