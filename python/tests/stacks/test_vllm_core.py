"""When a core refuses to load. A stand-in takes the states that no engine on CPUs gets into."""

import contextlib
import functools
from unittest import mock

import pytest
from vllm.distributed.kv_transfer.kv_connector.v1.example_connector import ExampleConnector
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import RequestStatus

import reshard
from reshard.vllm._caches import clear_caches
from reshard.vllm._core import Updates
from reshard.vllm._running import Finishing, recompute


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


def connector(kind=ExampleConnector, **members):
    return object.__new__(type(kind.__name__, (kind,), members))


@pytest.mark.parametrize("is_one_of_several", [False, True])
@pytest.mark.parametrize(
    ("members", "outcome"),
    [
        ({}, pytest.raises(reshard.InvalidArgument, match="ExampleConnector has no reset_cache")),
        ({"reset_cache": lambda _: None}, pytest.raises(reshard.Unavailable)),
        ({"reset_cache": lambda _: True}, None),
    ],
)
def test_a_kv_connector_must_confirm_that_it_has_dropped_its_cache(members, outcome, is_one_of_several):
    core, it = mock.Mock(), connector(**members)
    several = connector(MultiConnector, _connectors=[connector(reset_cache=lambda _: True), it])
    core.scheduler.get_kv_connector.return_value = several if is_one_of_several else it
    with outcome or contextlib.nullcontext():
        clear_caches(core)
    assert core.reset_encoder_cache.called == (outcome is None)
