"""What a real SGLang can load on CPUs but can't compute with, so that only its weights are compared."""

import subprocess

from conftest import COMMAND

from reshard.torch import Publisher

from .frozen import without
from .models import deepseek, nudge, qwen3, save
from .sglang_server import has_fallen_back, serving


def test_fp8_weights_equal_a_cold_starts_and_a_frozen_part_stays(store, model, tmp_path, capfd):
    save(trainer := qwen3(0).bfloat16(), tmp_path)
    files = {it.name: it.read_bytes() for it in tmp_path.glob("tokenizer*")}
    options = {"names": "checkpoint", "quantize": "fp8-block"}
    with Publisher(store, model, trainer, files=files, **options) as publisher:
        first = publisher.publish(pin="first").wait()
    subprocess.check_call([*COMMAND, "export", model, tmp_path / "fp8"])
    nudge(trainer, share=1, by=0.3)
    with Publisher(store, model, trainer, **options) as publisher:
        whole = publisher.publish().wait()
    second = without(store, model, whole, ["model.layers.0"])

    with serving(tmp_path / "fp8", "--skip-server-warmup") as server:
        (cold_start,) = server.checksums()
        follower = store.follow(model, server.url)
        follower.wait(second, timeout=240)
        kept = {name for name, it in server.checksums()[0].items() if it == cold_start[name]}
        assert kept and kept == {name for name in cold_start if name.startswith("model.layers.0.")}
        follower.wait(store.revert(model, first), timeout=240)
        assert server.checksums() == [cold_start]
    assert not has_fallen_back(capfd)


def test_each_expert_parallel_rank_of_deepseek_pulls_its_own_experts(store, model, tmp_path, capfd):
    save(trainer := deepseek(0).bfloat16(), tmp_path)
    nudge(trainer, share=1, by=0.3)
    with (
        serving(tmp_path, "--skip-server-warmup", "--tp-size=2", "--ep-size=2") as server,
        Publisher(store, model, trainer, names="checkpoint") as publisher,
    ):
        cold_start, follower = server.checksums(), store.follow(model, server.url)
        follower.wait(publisher.publish().wait(), timeout=240)
        assert follower.status().last_update.received_bytes < 1.1 * store.info(model).nbytes
        assert all(new != old for new, old in zip(server.checksums(), cold_start, strict=True))
        trainer.load_state_dict(deepseek(0).state_dict())
        follower.wait(publisher.publish().wait(), timeout=240)
        assert server.checksums() == cold_start
    assert not has_fallen_back(capfd)
