"""When a core refuses to load. A stand-in takes the states that no engine on CPUs gets into."""

import functools
from unittest import mock

import pytest
from vllm.v1.engine.core import DPEngineCoreProc

import reshard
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
    core.is_scheduler_paused.return_value, core.reset_prefix_cache.return_value = is_paused, resets
    core.model_executor.collective_rpc.return_value, core._weight_version = ["2"], "1"
    loads = []
    call = functools.partial(
        lambda method, args=(), kwargs=None: loads.append(method), "finish_weight_update"
    )
    error = Updates(core).collective_rpc(call).exception()
    assert isinstance(error, refusal or type(None))
    assert (len(loads), core._weight_version) == ((0, "1") if refusal else (1, "2"))
