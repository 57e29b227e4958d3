"""Which caches outside the model an engine may have. vLLM's connectors need GPUs, so none is started."""

import re
from types import SimpleNamespace
from unittest import mock

import pytest
from vllm.distributed.ec_transfer.ec_connector.cpu.connector import ECCPUConnector
from vllm.distributed.ec_transfer.ec_connector.example_connector import ECExampleConnector
from vllm.distributed.kv_transfer.kv_connector.v1.example_connector import ExampleConnector
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.distributed.kv_transfer.kv_connector.v1.nixl import NixlPullConnector, NixlPullConnectorScheduler
from vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector import OffloadingConnector
from vllm.v1.engine.core import EngineCore

import reshard
from reshard.vllm._core import Updates, extend_core
from reshard.vllm._running import keep, recompute


def made(kind, **members):
    vars(it := object.__new__(kind)).update(members)
    return it


def core_with(kv=None, encoder=None):
    scheduler = mock.MagicMock(ec_connector=encoder, aux_output_connector=None, running=[], requests={})
    scheduler.get_kv_connector.return_value = kv
    return mock.MagicMock(EngineCore, scheduler=scheduler, model_executor=mock.Mock(), batch_queue=None)


def offloading(**options):
    config = SimpleNamespace(kv_connector_extra_config=options)
    return made(OffloadingConnector, _kv_transfer_config=config, connector_scheduler=mock.Mock())


def of_another_package(name, answer=True):
    return made(type(name, (ExampleConnector,), {"reset_cache": lambda _: answer, "__module__": "theirs"}))


def for_encoders(kind, **options):
    config = SimpleNamespace(ec_transfer_config=SimpleNamespace(ec_connector_extra_config=options))
    return made(kind, _vllm_config=config)


@pytest.mark.parametrize("is_one_of_several", [False, True])
@pytest.mark.parametrize(
    "connector",
    [
        of_another_package("SharedStore"),
        of_another_package("NixlConnector"),
        offloading(spec_name="TieringOffloadingSpec"),
        offloading(spec_name="FSOffloadingSpec"),
    ],
)
def test_a_kv_connector_that_is_not_known_to_be_private_must_be_allowed(
    monkeypatch, connector, is_one_of_several
):
    several = made(MultiConnector, _connectors=[offloading(), made(NixlPullConnector), connector])
    core = core_with(several if is_one_of_several else connector)
    with pytest.raises(reshard.InvalidArgument, match="name no version") as refusal:
        recompute(core)
    assert not core.reset_prefix_cache.called
    monkeypatch.setenv("RESHARD_ALLOW", re.search(r"cache=\w+", str(refusal.value))[0])
    recompute(core)
    assert core.reset_encoder_cache.called


def test_an_allowed_kv_connector_must_still_confirm_that_it_has_dropped_its_cache(monkeypatch):
    monkeypatch.setenv("RESHARD_ALLOW", "cache=ExampleConnector cache=Silent")
    with pytest.raises(reshard.InvalidArgument, match="ExampleConnector has no reset_cache"):
        recompute(core_with(made(ExampleConnector)))
    with pytest.raises(reshard.Unavailable):
        recompute(core_with(of_another_package("Silent", None)))


@pytest.mark.parametrize("settle", [recompute, keep])
def test_an_encoders_connector_must_be_private_and_have_a_reset(settle):
    with pytest.raises(reshard.InvalidArgument, match="ECExampleConnector has no reset"):
        settle(core_with(encoder=for_encoders(ECExampleConnector)))
    with pytest.raises(reshard.InvalidArgument, match="cache=ECCPUConnector"):
        settle(core_with(encoder=for_encoders(ECCPUConnector, ec_enable_p2p=True)))
    settle(core := core_with(encoder=for_encoders(ECCPUConnector)))
    assert core.reset_encoder_cache.called


def test_a_core_may_call_its_workers_before_it_has_a_scheduler():
    extend_core()
    config = SimpleNamespace(weight_transfer_config=SimpleNamespace(backend="reshard"))
    core = made(EngineCore, vllm_config=config, model_executor=mock.Mock())
    assert core.collective_rpc("notify_kv_cache_ready") is core.model_executor.collective_rpc.return_value


class Server:
    """Its connector has NIXL's own way to tell a prompt that another server has computed."""

    def __init__(self, tag):
        matcher = made(NixlPullConnectorScheduler, _get_remote_prefill_token_count=lambda _: 100)
        self.connector = made(NixlPullConnector, connector_scheduler=matcher)
        core = core_with(self.connector)
        self.scheduler = core.scheduler
        self.scheduler._connector_finished = lambda _: (True, {"do_remote_prefill": True})
        self.updates = Updates(core)
        self.updates.tag = tag

    def prefill(self, loads=None):
        self.connector.get_num_new_matched_tokens(request := SimpleNamespace(kv_transfer_params={}), 0)
        self.updates.tag = loads or self.updates.tag
        return self.scheduler._connector_finished(request)[1]

    def taken_tokens(self, given):
        return self.connector.get_num_new_matched_tokens(SimpleNamespace(kv_transfer_params=given), 0)[0]


def test_a_decoder_takes_a_prompt_only_from_its_own_weights(monkeypatch):
    tags, unlabelled = [None, "1", "2"], {"do_remote_prefill": True}
    for own in tags:
        taken = [Server(own).taken_tokens(Server(it).prefill()) for it in tags]
        assert taken == [100 * (it == own) for it in tags]
    assert Server("2").taken_tokens(Server("1").prefill(loads="2")) == 0
    assert Server("2").taken_tokens(unlabelled) == 0
    monkeypatch.setenv("RESHARD_ALLOW", "prefill=unknown")
    assert [Server("2").taken_tokens(it) for it in (unlabelled, Server("1").prefill())] == [100, 0]
