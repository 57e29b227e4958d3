"""A real SGLang follows a trainer back to the weights that it started with, in each kind of parallelism."""

import pytest

from reshard.torch import Publisher

from . import running
from .assuming import check_assuming
from .models import llama, mixture, nudge, save
from .sglang_server import has_fallen_back, serving

PROMPT = [5, 17, 400, 23, 999]
#: A model, how many copies of it the ranks have, and the server's options.
LAYOUTS = {
    "tensors": (mixture, 1, ["--tp-size=2"]),
    # SGLang keeps a head on every stage.
    "pipeline": (
        lambda seed: llama(seed, tie_word_embeddings=False),
        1.15,
        ["--pp-size=2", "--chunked-prefill-size=8"],
    ),
    "data": (llama, 2, ["--dp-size=2", "--tokenizer-worker-num=2"]),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_rank_pulls_its_own_part_and_gets_the_weights_of_a_cold_start(
    store, model, tmp_path, capfd, layout
):
    make, copies, options = LAYOUTS[layout]
    save(last := make(0).bfloat16(), tmp_path)
    nudge(trainer := make(0).bfloat16(), by=0.3)
    with (
        serving(tmp_path, "--disable-radix-cache", *options) as server,
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        store.follow(model, server.url, name="replica") as follower,
    ):
        cold_start, answer = server.checksums(), server.answer(PROMPT)
        follower.wait(publisher.publish().wait(), timeout=240)
        size = copies * store.info(model).nbytes
        assert 0.99 * size < follower.status().last_update.received_bytes < 1.1 * size
        assert server.checksums() != cold_start and server.answers_as(trainer, PROMPT)
        assert not server.answers_as(last, PROMPT)

        trainer.load_state_dict(last.state_dict())
        with server.under_load() as versions:
            follower.wait(publisher.publish().wait(), timeout=240)
        assert follower.status().last_update.received_bytes < size / 10
        assert versions == {"1", "2"} and store.wait_applied(model, 2, count=1) == ["replica"]
        assert (server.checksums(), server.answer(PROMPT)) == (cold_start, answer)

        follower.close()
        check_assuming(store, f"{model}-next", server, trainer, size / 10)
        if layout == "pipeline":
            running.check_a_load_in_mid_prefill(server, store, f"{model}-kept", make(0).bfloat16())
            running.check_loads_after_prefills(server, store, f"{model}-short", make(0).bfloat16())
    assert not has_fallen_back(capfd)
