"""A version's MTP layers reach vLLM's draft model, on two ranks and in a server that speculates."""

import os
import re

import pytest
import requests

import reshard
from reshard.torch import Publisher

from . import drafted, live_rank, rank
from .server import serving
from .test_vllm_engine import pair

__all__ = ["pair"]

pytestmark = pytest.mark.xdist_group("vllm-drafts")

MTP = {"method": "mtp", "num_speculative_tokens": 1}
SHORT = {"max_model_len": 512}


class Following:
    def __init__(self, pair, store, model: str, folder) -> None:
        self._pair, self._store, self._model, self.folder = pair, store, model, folder

    def boot(self, family: str, *, on_gpu=False, spec=MTP, **options) -> None:
        drafted.tensors(family, 0, self.folder / "start")
        self.state = drafted.tensors(family, 1, self.folder / "cold")
        options |= SHORT | {"speculative_config": spec}
        self._pair.run(rank.boot, self.folder / "start", {"model": self._model}, **options)
        self._pair.run(live_rank.add_draft)
        if on_gpu:
            self._pair.run(live_rank.keep_buffers)

    def publish(self, chosen=lambda _: True, **options) -> int:
        state = {name: it for name, it in self.state.items() if chosen(name)}
        with Publisher(self._store, self._model, state, **options) as publisher:
            return publisher.publish().wait()

    def step(self, chosen=lambda _: True, **options) -> list[str]:
        """Return how the ranks' next update writes."""
        self._pair.run(rank.update, self.publish(chosen, **options))
        return [it for it, _ in self._pair.run(live_rank.way)]

    def wrong(self, state=None, **options) -> list[str]:
        cold = drafted.save(state or self.state, self.folder / "cold")
        found = self._pair.run(
            live_rank.unlike_a_cold_start_with_a_draft, cold, speculative_config=MTP, **SHORT | options
        )
        return [path for it in found for path in it]


@pytest.fixture
def engine(pair, store, model, tmp_path):
    return Following(pair, store, model, tmp_path)


@pytest.mark.parametrize(
    ("family", "options", "way"),
    [
        ("glm", {"load_format": "dummy"}, "in place"),
        ("deepseek", {"mode": "layerwise"}, "in place"),
        ("qwen3_next", {"on_gpu": True}, "copies"),
    ],
)
def test_target_and_draft_equal_a_cold_start_after_any_updates(engine, family, options, way):
    engine.boot(family, **options)
    assert engine.step() == [way] * 2
    for chosen in (drafted.is_drafts, lambda it: not drafted.is_drafts(it), lambda it: "norm" in it):
        drafted.nudge(engine.state, chosen)
        assert engine.step() == [way] * 2
    assert engine.wrong() == []


def test_a_draft_in_fp8_equals_a_cold_start(pair, store, model, tmp_path):
    options = SHORT | {"speculative_config": MTP}
    pair.run(rank.use_fp8_kernels)
    with drafted.quantising(store, model, tmp_path, "fp8-block") as step:
        pair.run(rank.boot, step()[1], {"model": model}, **options)
        pair.run(live_rank.add_draft)
        for _ in range(2):
            version, export = step()
            pair.run(rank.update, version)
    assert pair.run(live_rank.unlike_a_cold_start_with_a_draft, export, **options) == [[], []]
    assert pair.run(live_rank.unloaded_scales) == [[], []]
    tensors = store.info(model).tensors
    assert [tensors[f"model.layers.2.{it}.weight"].dtype for it in ("eh_proj", "self_attn.o_proj")] == [
        "bf16",
        "f8_e4m3",
    ]


def test_the_last_stage_of_a_pipeline_loads_the_draft(pair, engine, tmp_path):
    drafted.tensors("glm", 0, tmp_path / "any")
    pair.run(live_rank.lay_out, tmp_path / "any", 2)
    try:
        engine.boot("qwen3_next", **(stages := {"tensor_parallel_size": 1, "pipeline_parallel_size": 2}))
        for _ in range(2):
            drafted.nudge(engine.state)
            assert engine.step() == ["in place"] * 2
        assert engine.wrong(**stages) == []
        # The draft has a copy of the embedding there.
        for _ in range(2):
            drafted.nudge(engine.state, drafted.is_trained)
            assert engine.step(drafted.is_trained, frozen=[drafted.FROZEN]) == ["in place"] * 2
        assert engine.wrong(**stages) == []
    finally:
        pair.run(live_rank.lay_out, tmp_path / "any", 1)


def test_a_draft_is_loaded_without_a_map_too(pair, engine):
    engine.boot("deepseek")
    engine.step()
    pair.run(live_rank.replace_a_weight, 1)
    drafted.nudge(engine.state)
    assert engine.step() == ["in place", "reload"] and engine.wrong() == []


def test_a_version_has_all_of_the_drafts_layers_or_none(pair, engine):
    engine.boot("deepseek")
    engine.step()
    kept = {name: it.clone() for name, it in engine.state.items() if drafted.is_drafts(name)}
    for _ in range(2):
        drafted.nudge(engine.state)
        assert engine.step(lambda it: not drafted.is_drafts(it)) == ["in place"] * 2
    version = engine.publish(lambda it: "enorm" not in it)
    for it in pair.start(rank.update, version):
        assert re.search("doesn't fit the engine's draft model.*enorm", str(it.exception()))
    assert engine.wrong(engine.state | kept) == []


def test_a_draft_that_has_no_weights_needs_its_layers(engine):
    engine.boot("glm", load_format="dummy")
    with pytest.raises(reshard.InvalidArgument, match="no weights since its dummy start"):
        engine.step(lambda it: not drafted.is_drafts(it))


def test_a_draft_from_another_checkpoint_keeps_its_own_weights(engine, tmp_path):
    own = drafted.tensors("glm", 2, tmp_path / "other")
    engine.boot("glm", spec=MTP | {"model": str(tmp_path / "other")})
    for _ in range(2):
        drafted.nudge(engine.state)
        assert engine.step() == ["in place"] * 2
    assert (
        engine.wrong(engine.state | {name: it for name, it in own.items() if drafted.is_drafts(name)}) == []
    )


def test_a_server_accepts_as_many_of_the_drafts_tokens_as_a_cold_start(store, model, tmp_path, monkeypatch):
    def counts() -> list[float]:
        text = requests.get(f"{server.url}/metrics").text
        found = (
            re.search(rf"spec_decode_num_{it}_tokens_total{{.*}} (.*)", text) for it in ("draft", "accepted")
        )
        return [float(it[1]) for it in found]

    def ask() -> tuple[str, float]:
        before, options = counts(), {"max_tokens": 7, "temperature": 0, "ignore_eos": True}
        (choice,) = server.post("v1/completions", prompt=drafted.PROMPT, **options)["choices"]
        guessed, accepted = (now - old for now, old in zip(counts(), before, strict=True))
        return choice["text"], accepted / guessed

    monkeypatch.setenv("PYTHONPATH", str(drafted.triton_in(tmp_path / "path")), prepend=os.pathsep)
    monkeypatch.setenv("TRITON_INTERPRET", "1")
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")
    first, state = drafted.fitted(0, tmp_path / "start"), drafted.fitted(1, tmp_path / "other")
    options = ["--speculative-config.method=mtp", "--speculative-config.num_speculative_tokens=1"]
    options += ["--max-num-seqs=2", "--no-enable-prefix-caching"]
    with serving(tmp_path / "start", *options) as server, Publisher(store, model, state) as publisher:
        cold = ask()
        with store.follow(model, server.url) as follower:
            follower.wait(publisher.publish().wait())
            text, share = ask()
            assert text != cold[0] and share == cold[1] == 1
            for name, it in first.items():
                state[name].copy_(it)
            follower.wait(publisher.publish().wait())
            assert ask() == cold
