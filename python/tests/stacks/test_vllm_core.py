"""When a core refuses to load. A stand-in takes the states that no engine on CPUs gets into."""

import contextlib
import functools
from unittest import mock

import pytest
from vllm.distributed.kv_transfer.kv_connector.v1.example_connector import ExampleConnector
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.v1.engine.core import DPEngineCoreProc

import reshard
from reshard.vllm._caches import clear_caches
from reshard.vllm._core import Updates


@pytest.mark.parametrize(
    ("is_running", "is_paused", "resets", "refusal"),
    [
        (True, False, True, reshard.Conflict),
        (True, True, True, None),
        (False, False, True, None),
        (False, False, False, reshard.Unavailable),
    ],
)
def test_a_load_that_would_mix_versions_is_refused(is_running, is_paused, resets, refusal):
    core = mock.Mock(DPEngineCoreProc, engines_running=is_running, model_executor=mock.Mock())
    core.scheduler = mock.Mock(get_kv_connector=lambda: None, running=[])
    core.is_scheduler_paused.return_value, core.reset_prefix_cache.return_value = is_paused, resets
    core.model_executor.collective_rpc.return_value, core._weight_version = ["2"], "1"
    loads = []
    call = functools.partial(
        lambda method, args=(), kwargs=None: loads.append(method), "finish_weight_update"
    )
    error = Updates(core).collective_rpc(call).exception()
    assert isinstance(error, refusal or type(None))
    assert (len(loads), core._weight_version) == ((0, "1") if refusal else (1, "2"))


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
