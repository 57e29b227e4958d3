"""A real `vllm serve` of a mixture of experts follows a trainer, with pipeline and expert parallelism."""

from pathlib import Path

import pytest
import requests

from reshard.torch import Publisher

from . import running, trainers
from .assuming import check_assuming
from .models import mixture, nudge, save
from .server import serving

PROMPT = [5, 17, 400, 23, 999]
LAYOUTS = {
    "pipeline": ["--pipeline-parallel-size", "2"],
    # Each engine has half of the experts, and the HTTP server has two processes.
    "experts": [
        "--data-parallel-size=2",
        "--enable-expert-parallel",
        "--worker-extension-cls=stacks.shared_experts.Extension",
    ],
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_rank_pulls_its_own_part_and_gets_the_weights_of_a_cold_start(
    store, model, tmp_path, monkeypatch, layout
):
    # Any value lets the engines share a NUMA node.
    monkeypatch.setenv("VLLM_CPU_SIM_MULTI_NUMA", "0")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=":")
    save(last := mixture(0).bfloat16(), tmp_path)
    nudge(trainer := mixture(0).bfloat16(), by=0.3)
    with (
        serving(tmp_path, *LAYOUTS[layout]) as server,
        Publisher(store, model, trainer, names="checkpoint") as publisher,
    ):
        cold_start, answer = server.checksums(), server.answer(PROMPT)
        with store.follow(model, server.url) as follower:
            follower.wait(publisher.publish().wait(), timeout=240)
            size = store.info(model).nbytes
            assert 0.99 * size < follower.status().last_update.received_bytes < 1.7 * size
            assert server.checksums() != cold_start and server.answers_as(trainer, PROMPT)
            assert not server.answers_as(last, PROMPT)

            trainer.load_state_dict(last.state_dict())
            with server.under_load() as versions:
                follower.wait(publisher.publish().wait(), timeout=240)
            assert follower.status().last_update.received_bytes < size / 5
        assert versions == {"1", "2"}
        assert (server.checksums(), server.answer(PROMPT)) == (cold_start, answer)

        check_assuming(store, f"{model}-next", server, trainer, size / 5)
        if layout == "experts":
            check_finishing(server, store, f"{model}-finished", trainer)
            running.check_a_rollback_while_requests_finish(server, store, f"{model}-undone", trainer)
            check_a_trainers_update_under_load(server, f"{model}-sent", trainer)


def check_finishing(server, store, model, trainer) -> None:
    """One engine has a request that can't finish in time. The other must not load alone."""
    body = {"prompt": PROMPT, "max_tokens": 500, "ignore_eos": True, "stream": True}
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        with store.follow(model, server.url) as follower:
            follower.wait(publisher.publish().wait())
        nudge(trainer)
        info = store.info(model, publisher.publish().wait())
    update = {"model": model, "version": 2, "run": info.run, "time_ms": round(info.time * 1000)}
    update |= {"pin": None, "name": None, "running": "finish"}
    before = server.checksums()

    def refusal(timeout: float) -> str:
        with pytest.raises(requests.HTTPError) as raised:
            server.post("reshard/apply", **update, timeout=timeout)
        assert server.checksums() == before
        return raised.value.response.text

    with requests.post(f"{server.url}/v1/completions", json=body, stream=True) as answer:
        next(lines := answer.iter_lines())
        server.post("pause?mode=keep")
        assert "the engine is paused" in refusal(600)
        server.post("resume")
        assert any(lines)
    with store.follow(model, server.url, running="finish") as follower:
        follower.wait(2)
    assert server.versions_of_an_answer() == ["2"]


def check_a_trainers_update_under_load(server, model, trainer) -> None:
    """Nobody pauses the engines, and a request runs on one of them."""
    engine = trainers.engine(0, server.url, model, trainer)
    nudge(trainer, by=0.3)
    engine.stage_weights()
    body = {"prompt": PROMPT, "max_tokens": 500, "ignore_eos": True, "stream": True}
    with requests.post(f"{server.url}/v1/completions", json=body, stream=True) as answer:
        next(lines := answer.iter_lines())
        version = engine.send_weights()
        lines.close()
    engine.shutdown()
    assert server.versions_of_an_answer() == [str(version)] and server.answers_as(trainer, PROMPT)
