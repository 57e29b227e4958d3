"""What the back end adds to vLLM's `Worker`."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable
from typing import Any, TypeVar

from vllm.lora.request import LoRARequest
from vllm.v1.executor.abstract import Executor
from vllm.v1.executor.multiproc_executor import MultiprocExecutor
from vllm.v1.worker.extensible_kv_cache import kv_cache_lent_for_weight_update
from vllm.v1.worker.gpu_worker import Worker

import reshard
from reshard._engines.errand import PATIENCE_S, Errand
from reshard._engines.least_step import Weights
from reshard.serving import Update

from . import _cache_scales, _reload
from ._adapters import adapters_of, staged_fingerprint
from ._draft import drafts_of
from ._log import logger
from ._patch import arguments_of, replace
from ._ranks import of_all_ranks

T = TypeVar("T")


def extend_worker() -> None:
    """Change the workers that use this back end. Any other behaves as before."""
    # vLLM would call an engine unready after any failed update, though most of ours change nothing.
    replace(Worker, "has_incomplete_weight_update", lambda worker, _: worker.weight_transfer_engine.torn)
    for name in (
        "init_weight_transfer_engine",
        "shutdown_weight_transfer_engine",
        "start_weight_update",
        "start_draft_weight_update",
        "finish_weight_update",
    ):
        replace(Worker, name, _failing_last)
    replace(Worker, "update_weights", functools.partial(_failing_last, fails_on_all=True))
    replace(Worker, "initialize_from_config", _find_drafts)
    replace(Worker, "compile_or_warm_up_model", _warm_up)
    replace(Worker, "remove_lora", _remove_adapter)
    replace(Worker, "reload_weights", _reloading)
    replace(Worker, "reset_weights", _resetting)
    replace(Worker, "sleep", _sleep)
    replace(Worker, "wake_up", _wake_up)
    Worker.reshard_add_adapter = _add_adapter
    Worker.reshard_staged_adapter = staged_fingerprint
    Worker.reshard_fitting_adapters = lambda worker: adapters_of(worker).fitting()
    Worker.reshard_prepare_adapter = _prepare_adapter
    Worker.reshard_unprepare_adapter = lambda worker, it: adapters_of(worker).unprepare(LoRARequest(*it))
    Worker.reshard_format = lambda worker: worker.weight_transfer_engine.format()
    Worker.reshard_begin = _begin
    Worker.reshard_advance = _advance
    Worker.reshard_lend = _lend
    Worker.reshard_label = _label
    Worker.reshard_staging = _staging
    Worker.reshard_dtype = _dtype
    Worker.reshard_loaded = lambda worker: worker.weight_transfer_engine.served()
    Worker.reshard_rank = lambda worker: worker.weight_transfer_engine.listing.id
    Worker.reshard_join = lambda worker, ranks: worker.weight_transfer_engine.listing.join(ranks)
    Worker.reshard_leave = lambda worker: worker.weight_transfer_engine.leave()
    Worker.reshard_return = lambda worker: worker.weight_transfer_engine.listing.hide(False)
    Worker.reshard_rename = _rename
    Worker.reshard_learn = _learn
    Worker.reshard_stage = _stage
    Worker.reshard_pending = lambda worker: worker.weight_transfer_engine.pending()
    Worker.reshard_confirm = _confirm
    Worker.reshard_apply = _apply


def _failing_last(worker: Worker, call: Callable[[], T], *, fails_on_all: bool = False) -> T | None:
    """Make a call, and raise any rank's failure on the last rank alone.

    Before 0.36, vLLM's `MultiprocExecutor`, of which Ray's is a subclass, stops reading its workers' replies
    at the first failure. It would take the rest for the replies to the next call, until it is restarted.
    """
    ranks = worker.parallel_config.world_size
    if ranks == 1 or not issubclass(Executor.get_class(worker.vllm_config), MultiprocExecutor):
        return call()
    result = failure = None
    try:
        result = call()
    except Exception as error:
        logger.exception("a call to reshard's back end failed")
        failure = f"rank {worker.rank}: {error!r}"
    failures = [failure] if fails_on_all else of_all_ranks(failure)
    if any(failures) and worker.rank == ranks - 1:
        raise reshard.Error(next(filter(None, failures)))
    return result


def _find_drafts(worker: Worker, call: Callable[[], T]) -> T:
    """This is the first call after the models are loaded."""
    worker.weight_transfer_engine.drafts = drafts_of(worker.model_runner)
    return call()


def _warm_up(worker: Worker, call: Callable[[], T]) -> T:
    result = call()
    worker.weight_transfer_engine.note_warmed_up()
    return result


def _overwriting(worker: Worker, call: Callable[[], T]) -> T:
    worker.weight_transfer_engine.forget_weights()
    return call()


def _resetting(worker: Worker, call: Callable[[], None]) -> None:
    restore = _cache_scales.saved(worker.weight_transfer_engine.model)
    _overwriting(worker, call)
    restore()


def _reloading(worker: Worker, call: functools.partial[T]) -> T:
    with (engine := worker.weight_transfer_engine).writing.caches.dropped():
        result = _overwriting(worker, call)
    engine.void.clear()
    engine.base.take_from_vllm(is_checkpoint=arguments_of(call)["weights_iterator"] is None)
    return result


def _add_adapter(worker: Worker, request: Any) -> bool | None:
    return _failing_last(worker, lambda: adapters_of(worker).add(request), fails_on_all=True)


def _prepare_adapter(worker: Worker, fields: list[Any]) -> None:
    _failing_last(worker, lambda: adapters_of(worker).prepare(LoRARequest(*fields)), fails_on_all=True)


def _remove_adapter(worker: Worker, call: functools.partial[bool]) -> bool:
    removed = call()
    adapters_of(worker).forget(arguments_of(call)["lora_id"])
    return removed


def _sleep(worker: Worker, call: functools.partial[None]) -> None:
    engine, is_deep = worker.weight_transfer_engine, arguments_of(call)["level"] > 1
    if is_deep and not engine.is_asleep:
        engine.on_waking = _cache_scales.saved(engine.model, *(it.model for it in engine.drafts))
    engine.is_asleep = True
    engine.void_map()
    if is_deep:
        engine.forget_weights(but_for=_reload.preserved(engine.model, engine.model_config))
    call()


def _wake_up(worker: Worker, call: functools.partial[None]) -> None:
    call()
    if (tags := arguments_of(call)["tags"]) is None or "weights" in tags:
        engine = worker.weight_transfer_engine
        if engine.on_waking is not None:
            engine.on_waking()
        engine.is_asleep, engine.on_waking = False, None


def _begin(worker: Worker, method: str, *arguments: Any) -> bool:
    """Start the errand of a call that the core makes once that has ended. The call raises its failure."""
    engine, is_updating = worker.weight_transfer_engine, worker._weight_update_active
    engine.errand = None
    # Arguments that are wrong, and calls out of order, get no errand: vLLM refuses them in the call itself.
    with contextlib.suppress(TypeError, ValueError, IndexError):
        if method == "init_weight_transfer_engine":
            engine.errand = Errand(engine.initialising(engine.parse_init_info(*arguments)))
        elif method == "reshard_add_adapter" and worker.vllm_config.lora_config is not None:
            engine.errand = Errand(adapters_of(worker).fetching(*arguments))
        elif method == "reshard_prepare_adapter":
            engine.errand = Errand(adapters_of(worker).fetching(LoRARequest(*arguments[0])))
        elif method == "update_weights" and is_updating:
            engine.errand = Errand(engine.receiving(engine.parse_update_info(_own(worker, *arguments))))
        elif method == "shutdown_weight_transfer_engine" and not is_updating:
            engine.errand = Errand(engine.disconnecting())
        elif method == "reshard_learn":
            engine.errand = Errand(engine.planning_ahead(Update(*arguments[0])))
        elif method == "reshard_stage":
            engine.errand = Errand(engine.following(Update(*arguments[0]), loads=False, bell=arguments[1]))
        elif method == "reshard_confirm":
            engine.errand = Errand(engine.confirming(arguments[0] and Update(*arguments[0])))
        elif method == "reshard_apply":
            engine.errand = Errand(engine.following(Update(*arguments[0]), loads=True))
    return _advance(worker)


def _own(worker: Worker, update_info: Any) -> Any:
    """vLLM also takes a list, with an entry for each worker of each data-parallel engine."""
    config = worker.parallel_config
    if isinstance(update_info, list):
        return update_info[config.data_parallel_index * config.world_size + worker.rank]
    return update_info


def _advance(worker: Worker) -> bool:
    errand = worker.weight_transfer_engine.errand
    return errand is None or errand.advance(PATIENCE_S)


def _lend(worker: Worker, is_empty: bool) -> None:
    """Whether the KV cache holds nothing to keep, so that a load may have its memory."""
    engine, cache = worker.weight_transfer_engine, getattr(worker.model_runner, "extensible_kv_cache", None)
    loan = functools.partial(kv_cache_lent_for_weight_update, reclaimable=True, fail_if_short=False)
    engine.writing.room = functools.partial(loan, cache if is_empty else None, engine.model)


def _label(worker: Worker) -> str | None:
    engine = worker.weight_transfer_engine
    return engine.label and Weights(engine.label, engine.step, engine.step, model=engine.model_name).tag()


def _rename(worker: Worker, name: str | None) -> None:
    worker.weight_transfer_engine.listing.rename(name, is_followed=True)


def _learn(worker: Worker, update: list[Any]) -> None:
    _failing_last(worker, lambda: worker.weight_transfer_engine.learn_ahead(Update(*update)))


def _stage(worker: Worker, update: list[Any], _bell: str) -> int | None:
    """It opens no update of vLLM's, in which the engine might have to do without its KV cache."""
    return _failing_last(worker, lambda: int(worker.weight_transfer_engine.stage(Update(*update))))


def _confirm(worker: Worker, fields: list[Any] | None) -> None:
    _failing_last(worker, lambda: worker.weight_transfer_engine.confirm(fields and Update(*fields)))


def _apply(worker: Worker, fields: list[Any]) -> None:
    """vLLM's three calls of an update, as one, so that a follower which dies can't leave the update open."""

    def apply() -> None:
        # The replacements would hide a failure from every rank but the last, and the others would go on.
        def call(name: str, *arguments: Any) -> None:
            getattr(type(worker), name).__wrapped__(worker, *arguments)

        if not worker._weight_update_active:
            call("start_weight_update")
        call("update_weights", {"version": Update(*fields).version})
        call("finish_weight_update")

    _failing_last(worker, apply)


def _staging(worker: Worker, version: int | str) -> Any:
    """For `collective_rpc`, which over HTTP takes only strings, and returns only dicts and lists intact."""
    engine = worker.weight_transfer_engine
    rank = {"rank": engine.listing.id}
    return _failing_last(worker, lambda: engine.progress(int(version)) | rank, fails_on_all=True)


def _dtype(worker: Worker) -> dict[str, str]:
    """For `collective_rpc` too."""
    return {"dtype": str(worker.model_config.dtype).removeprefix("torch.")}
