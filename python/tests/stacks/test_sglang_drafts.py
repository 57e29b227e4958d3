"""A version's MTP layers reach SGLang's draft model, in one rank and in a server that speculates."""

import os
from pathlib import Path

import pytest
import torch

import reshard
from reshard.torch import Publisher

from . import drafted
from . import sglang_rank as rank
from .sglang_server import has_fallen_back, serving
from .test_sglang_live import run

__all__ = ["run"]

pytestmark = [pytest.mark.xdist_group("sglang-drafts"), pytest.mark.filterwarnings("ignore")]


class Following:
    def __init__(self, run, store, model: str, folder: Path) -> None:
        self._run, self._store, self._model, self._folder = run, store, model, folder

    def boot(self, family: str, on_gpu=False, **draft) -> None:
        drafted.tensors(family, 0, start := self._folder / "start")
        self.state = drafted.tensors(family, 1, self._folder / "cold")
        self._run(rank.boot, start, on_gpu, {"folder": start} | draft)

    def step(self, chosen=lambda _: True, **options) -> str:
        """Return how the next update writes."""
        state = {name: it for name, it in self.state.items() if chosen(name)}
        with Publisher(self._store, self._model, state, **options) as publisher:
            self._run(rank.load, self._run(rank.stage, self._model, publisher.publish().wait()))
        return self._run(rank.way)

    def wrong(self, state=None) -> list[str]:
        return self._run(rank.unlike_a_cold_start, drafted.save(state or self.state, self._folder / "cold"))


@pytest.fixture
def engine(run, store, model, tmp_path):
    return Following(run, store, model, tmp_path)


@pytest.mark.parametrize(
    ("family", "options"),
    [
        ("glm", {"hot_tokens": torch.arange(3, 900, 7)}),
        ("deepseek", {"shares_embedding": False}),
        ("qwen3_next", {"on_gpu": True}),
    ],
)
def test_target_and_draft_equal_a_cold_start_after_any_updates(engine, family, options):
    engine.boot(family, **options)
    assert engine.step() != "reload"
    for chosen in (drafted.is_drafts, lambda it: not drafted.is_drafts(it), lambda it: "norm" in it):
        drafted.nudge(engine.state, chosen)
        assert engine.step() != "reload"
    assert engine.wrong() == []


def test_a_drafts_copy_of_a_frozen_embedding_stays(engine):
    engine.boot("deepseek", shares_embedding=False)
    engine.step()
    for _ in range(2):
        drafted.nudge(engine.state, drafted.is_trained)
        assert engine.step(drafted.is_trained, frozen=[drafted.FROZEN]) == "in place"
    assert engine.wrong() == []


@pytest.mark.parametrize("preset", ["fp8-block", "fp8-channel"])
def test_a_draft_in_fp8_equals_a_cold_start(run, store, model, tmp_path, preset):
    with drafted.quantising(store, model, tmp_path, preset) as step:
        run(rank.boot, start := step()[1], False, {"folder": start})
        for _ in range(2):
            version, export = step()
            run(rank.load, run(rank.stage, model, version))
    assert run(rank.way) == "in place" and run(rank.unlike_a_cold_start, export) == []
    assert run(rank.unloaded_scales) == []


def test_a_draft_is_loaded_without_a_map_too(run, engine):
    engine.boot("deepseek")
    engine.step()
    run(rank.replace_a_weight)
    drafted.nudge(engine.state)
    assert engine.step() == "reload" and engine.wrong() == []


def test_a_version_has_all_of_the_drafts_layers_or_none(engine):
    engine.boot("deepseek")
    engine.step()
    kept = {name: it.clone() for name, it in engine.state.items() if drafted.is_drafts(name)}
    for _ in range(2):
        drafted.nudge(engine.state)
        assert engine.step(lambda it: not drafted.is_drafts(it)) == "in place"
    for left_out in ("enorm", "layers.2.mlp.experts.1."):
        with pytest.raises(reshard.InvalidArgument, match="doesn't fit the engine's draft model"):
            engine.step(lambda it, left_out=left_out: left_out not in it)
    assert engine.wrong(engine.state | kept) == []


def test_a_draft_from_another_checkpoint_keeps_its_own_weights(engine, tmp_path):
    own = drafted.tensors("glm", 2, tmp_path / "other")
    engine.boot("glm", folder=tmp_path / "other")
    for _ in range(2):
        drafted.nudge(engine.state)
        assert engine.step() == "in place"
    assert (
        engine.wrong(engine.state | {name: it for name, it in own.items() if drafted.is_drafts(name)}) == []
    )


def test_a_server_accepts_as_many_of_the_drafts_tokens_as_a_cold_start(
    store, model, tmp_path, monkeypatch, capfd
):
    def ask() -> tuple[list[int], float]:
        sampling = {"max_new_tokens": 7, "temperature": 0, "ignore_eos": True}
        answer = server.post("generate", input_ids=drafted.PROMPT, sampling_params=sampling)
        return answer["output_ids"], answer["meta_info"]["spec_accept_rate"]

    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("speculating")), prepend=os.pathsep)
    monkeypatch.setenv("TRITON_INTERPRET", "1")
    first, state = drafted.fitted(0, tmp_path / "start"), drafted.fitted(1, tmp_path / "other")
    options = ["--speculative-algorithm=EAGLE", "--speculative-num-steps=1", "--speculative-eagle-topk=1"]
    options += [
        "--speculative-num-draft-tokens=2",
        "--attention-backend=triton",
        "--disable-overlap-schedule",
    ]
    with (
        serving(tmp_path / "start", *options, "--skip-server-warmup") as server,
        Publisher(store, model, state) as publisher,
    ):
        cold, checksums = ask(), server.checksums()
        assert any(it.startswith("draft.") for it in checksums[0])
        with store.follow(model, server.url) as follower:
            follower.wait(publisher.publish().wait())
            tokens, share = ask()
            assert tokens != cold[0] and share == cold[1] == 1
            for name, it in first.items():
                state[name].copy_(it)
            follower.wait(publisher.publish().wait())
            assert ask() == cold and server.checksums() == checksums
    assert not has_fallen_back(capfd)
