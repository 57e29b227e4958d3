"""When a core refuses to load. A stand-in takes the states that no engine on CPUs gets into."""

import functools
from concurrent.futures import Future
from unittest import mock

import pytest
from vllm.lora.request import LoRARequest
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import RequestStatus

import reshard
from reshard.vllm._core import Updates
from reshard.vllm._running import Finishing, recompute
from reshard.vllm._slots import Slots


@pytest.mark.parametrize(("resets", "refusal"), [(True, None), (False, reshard.Unavailable)])
def test_a_load_that_would_keep_old_caches_is_refused(resets, refusal):
    core = mock.Mock(EngineCoreProc, model_executor=mock.Mock())
    core.scheduler = mock.Mock(get_kv_connector=lambda: None, running=[], requests={})
    core.reset_prefix_cache.return_value = resets
    core.model_executor.collective_rpc.return_value, core._weight_version = ["2"], "1"
    loads = []
    call = functools.partial(
        lambda method, args=(), kwargs=None: loads.append(method), "finish_weight_update"
    )
    error = Updates(core).collective_rpc(call).exception()
    assert isinstance(error, refusal or type(None))
    assert (len(loads), core._weight_version) == ((0, "1") if refusal else (1, "2"))


@pytest.mark.parametrize("running", ["recompute", "keep"])
def test_only_a_kv_cache_that_a_load_has_emptied_is_lent_to_it(running):
    core = mock.Mock(EngineCoreProc, model_executor=mock.Mock(), _weight_version="1")
    core.scheduler, calls = mock.Mock(get_kv_connector=lambda: None, running=[], requests={}), []
    core.model_executor.collective_rpc = lambda method, args: calls.append((method, *args)) or ["2"]
    (updates := Updates(core))._running = running
    with mock.patch("reshard.vllm._running.keep", return_value=None):
        updates._make("finish_weight_update", lambda: calls.append("load"))
    lent = [("reshard_lend", True), "load", ("reshard_lend", False)]
    assert calls[:-1] == (["load"] if running == "keep" else lent)


def test_finishing_waits_for_a_preempted_request_and_starts_no_other():
    scheduler = object.__new__(Scheduler)
    new, preempted = (
        mock.Mock(status=status, num_output_tokens=tokens, num_computed_tokens=0)
        for status, tokens in ((RequestStatus.WAITING, 0), (RequestStatus.PREEMPTED, 3))
    )
    scheduler.running, scheduler.requests = [], {"new": new, "preempted": preempted}
    scheduler._pause_state, finishing = PauseState.UNPAUSED, Finishing(scheduler)

    def may_start() -> list[bool]:
        return [scheduler._handle_blocked_waiting_request(it) for it in (new, preempted)]

    assert finishing.hold() and may_start() == [False, True]
    del scheduler.requests["preempted"]
    assert not finishing.hold()
    finishing.release()
    assert may_start() == [True, True]


def test_a_load_drops_the_token_that_is_under_way_for_a_request_which_vllm_has_preempted():
    requests = {it: mock.Mock(drop_stale_output=False, num_stale_output_tokens=it) for it in (0, 1)}
    recompute(mock.Mock(scheduler=mock.Mock(get_kv_connector=lambda: None, running=[], requests=requests)))
    assert [it.drop_stale_output for it in requests.values()] == [False, True]


def test_an_idle_core_answers_for_its_workers_only_for_a_while():
    updates, asked = Updates(mock.Mock()), []

    def ask(method):
        asked.append(now)
        return [("policy", 1)]

    with mock.patch("reshard.vllm._core.time", monotonic=lambda: now):
        for second in (100, 101, 110, 111):
            now = second
            assert updates.collective_rpc(functools.partial(ask, "reshard_loaded")) == [("policy", 1)]
    assert asked == [100, 110]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_requests_wait_for_one_comparison_of_their_adapter(is_replaced):
    core, admitted = mock.Mock(EngineCoreProc, model_executor=mock.Mock()), []
    core.add_lora.return_value, core.model_executor.collective_rpc.return_value = Future(), ["fingerprint"]
    slots, old = Slots(core), LoRARequest("tutor", 1, "reshard:tutor@1")
    for name in ("first", "aborted", "last"):
        request = mock.Mock(request_id=name, lora_request=old, abort_immediately=False)
        slots.admit(request, functools.partial(admitted.append, name))
    slots.abort(["aborted"])
    if is_replaced:
        slots.add(lambda: True, LoRARequest("tutor", 1, "reshard:tutor@2"))
    assert core.add_lora.call_count == 1 and not admitted
    core.add_lora.return_value.set_exception(reshard.InvalidArgument("another base"))
    failed = [it.args[0][0] for it in core._send_finish_outputs_to_client.call_args_list]
    assert (admitted, failed) == ((["first", "last"], []) if is_replaced else ([], ["first", "last"]))
