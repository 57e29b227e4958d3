"""A real `vllm serve` of a model of text and images, with two data-parallel engines behind its address."""

import base64
import io

import pytest
import requests
from conftest import listed
from PIL import Image

from reshard.vllm import _questions

from . import running, trainers
from .models import llava
from .server import serving

pytestmark = pytest.mark.xdist_group("vllm-data-parallel")


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    llava(0, folder := tmp_path_factory.mktemp("llava"))
    with pytest.MonkeyPatch.context() as patch:
        # Any value lets the engines share a NUMA node. A 1 would also bind them to shared cores.
        patch.setenv("VLLM_CPU_SIM_MULTI_NUMA", "0")
        with serving(folder, "--data-parallel-size", "2", "--api-server-count", "1") as server:
            yield server


def post_to(server, engine: int, path: str, **body):
    reply = requests.post(f"{server.url}/{path}", json=body, headers={"X-data-parallel-rank": str(engine)})
    assert reply.ok, reply.text
    return reply.json()


def answers(server) -> list:
    """What each engine makes of an image."""
    Image.linear_gradient("L").convert("RGB").save(file := io.BytesIO(), "png")
    image = {"url": f"data:image/png;base64,{base64.b64encode(file.getvalue()).decode()}"}
    asked = {"messages": [{"role": "user", "content": [{"type": "image_url", "image_url": image}]}]}
    asked |= {"max_tokens": 1, "temperature": 0, "logprobs": True, "top_logprobs": 5}
    return [post_to(server, it, "v1/chat/completions", **asked)["choices"][0]["logprobs"] for it in (0, 1)]


def test_every_engine_takes_a_version_and_forgets_the_images_it_has_seen(server, model, tmp_path):
    before = answers(server)
    engine = trainers.engine(0, server.url, model, llava(1, tmp_path))
    version = engine.send_weights()
    workers, after = _questions.progress(engine.client, version), answers(server)
    engine.shutdown()
    assert len({it["engine"] for it in workers}) == 2 and {it["loaded"] for it in workers} == {version}
    server.post("reset_prefix_cache")
    server.post("reset_encoder_cache")
    assert before[0] != after[0] == after[1] and answers(server) == after


def test_an_idle_engine_does_not_load_while_the_other_finishes_a_request(server, store, model, tmp_path):
    running.check_a_rollback_while_requests_finish(server, store, model, llava(1, tmp_path))
    for engine in (0, 1):
        answer = post_to(
            server, engine, "v1/completions", prompt=[5], max_tokens=1, return_weight_versions=True
        )
        assert [it["version"] for it in answer["choices"][0]["weight_versions"]] == ["1"]


def test_workers_whose_server_was_only_cut_off_return_with_their_version(server, store, model, tmp_path):
    engine = trainers.engine(0, server.url, model, llava(1, tmp_path))
    (name,) = store.wait_applied(model, version := engine.send_weights(), count=1)
    server.post_signed("collective_rpc", method="reshard_leave")
    listed(store, model, {})
    server.post_signed("collective_rpc", method="reshard_return")
    listed(store, model, {name: version})
    server.post("start_weight_update")
    server.post("update_weights", update_info={"version": version})
    server.post("finish_weight_update")
    engine.shutdown()


def test_workers_that_outlive_their_server_leave_the_list_of_readers(server, store, model, tmp_path):
    """It ends the server, so it must stay the last."""
    engine = trainers.engine(0, server.url, model, llava(1, tmp_path))
    assert store.wait_applied(model, engine.send_weights(), count=1)
    engine.shutdown()
    server.kill_its_first_process()
    listed(store, model, {})
