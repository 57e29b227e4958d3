"""After any updates through a map, all that SGLang's model can reach equals a cold start's."""

import contextlib
import multiprocessing
import operator
import subprocess
from concurrent.futures import ProcessPoolExecutor

import pytest
import torch
from conftest import COMMAND
from known import known_bug

import reshard
from reshard.torch import Publisher

from . import sglang_rank as rank
from .frozen import without
from .models import deepseek, falcon_h1, gpt_oss, llama, mixture, nudge, qwen3

pytestmark = [pytest.mark.xdist_group("sglang-live"), pytest.mark.filterwarnings("ignore")]


def stacked_experts(seed: int) -> torch.nn.Module:
    (model := gpt_oss(seed)).config.swiglu_limit = 7.0
    return model


CASES = {
    "a tied head": (llama, None),
    "experts": (mixture, None),
    "stacked experts": (stacked_experts, None),
    "absorbed attention": (deepseek, None),
    "a state space": (falcon_h1, None),
    "FP8 blocks": (deepseek, "fp8-block"),
    "FP8 rows": (qwen3, "fp8-channel"),
}


@pytest.fixture(scope="module")
def run(cluster):
    """Makes a call in the rank's process, since an engine's loaders change theirs for good."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        yield lambda *call: pool.submit(*call).result()


class Following:
    def __init__(self, run, publisher: Publisher, model: str, folder) -> None:
        self._run, self._publisher, self._model, self._folder = run, publisher, model, folder

    def publish(self) -> int:
        self.version = self._publisher.publish().wait(saved=False)
        return self.version

    def export(self):
        folder = self._folder / str(self.version)
        subprocess.run([*COMMAND, "export", self._model, folder], check=True, capture_output=True)
        return folder

    def stage(self) -> list:
        return self._run(rank.stage, self._model, self.publish())

    def step(self) -> str:
        """Return how the next update writes."""
        self._run(rank.load, self.stage())
        return self._run(rank.way)

    def is_exact(self) -> bool:
        assert self._run(rank.unlike_a_cold_start, self.export()) == []
        return self._run(rank.version) == self.version


@pytest.fixture
def following(run, store, model, tmp_path):
    publishers = []

    def following(trainer, quantize=None, on_gpu=False, is_empty=False) -> Following:
        publishers.append(Publisher(store, model, trainer, names="checkpoint", quantize=quantize))
        (engine := Following(run, publishers[-1], model, tmp_path)).publish()
        run(rank.boot, engine.export(), on_gpu)
        if is_empty:
            run(rank.lose_the_weights)
        staged, way = engine.stage(), "copies" if on_gpu else "in place"
        assert run(rank.way) == (way if is_empty else "reload")
        run(rank.load, staged)
        assert run(rank.way) == way
        return engine

    yield following
    for it in publishers:
        it.close()


def check_any_updates(following, family, quantize, on_gpu) -> None:
    engine = following(trainer := family(0).bfloat16(), quantize, on_gpu)
    trainer.load_state_dict(family(1).state_dict())
    engine.step()
    # Each of these changes half of the tensors, and the engine only stages the last.
    for half, go_on in enumerate((engine.step, engine.stage)):
        for at, it in enumerate(trainer.parameters()):
            it.requires_grad_(at % 2 == half)
        nudge(trainer, by=0.1)
        go_on()
    assert engine.step() != "reload" and engine.is_exact()


@pytest.mark.parametrize(("case", "on_gpu"), [*((it, False) for it in CASES), ("FP8 blocks", True)])
def test_any_updates_equal_a_cold_start(following, case, on_gpu):
    check_any_updates(following, *CASES[case], on_gpu)


@pytest.mark.parametrize(("case", "on_gpu"), [*((it, False) for it in CASES), ("experts", True)])
def test_an_engine_without_weights_learns_its_map_before_its_first_version(following, case, on_gpu):
    """SGLang's Falcon-H1 has parameters that no version fills."""
    family, quantize = CASES[case]
    assert following(family(0).bfloat16(), quantize, on_gpu, is_empty=True).is_exact()


@pytest.mark.parametrize("on_gpu", [False, True])
def test_a_weight_that_the_engine_has_replaced_ends_the_map(run, following, on_gpu):
    engine = following(trainer := llama(0).bfloat16(), on_gpu=on_gpu)
    run(rank.replace_a_weight)
    for _ in range(2):
        nudge(trainer, by=0.1)
        assert engine.step() == "reload" and engine.is_exact()


@pytest.mark.parametrize("on_gpu", [False, True])
def test_the_engines_own_update_voids_the_map_and_what_is_staged_through_it(run, following, on_gpu):
    engine = following(trainer := deepseek(0).bfloat16(), on_gpu=on_gpu)
    staged = engine.stage()
    run(rank.forget, True)
    if not on_gpu:
        with pytest.raises(reshard.Conflict, match="isn't staged"):
            run(rank.load, staged)
    assert engine.step() == "reload" and engine.is_exact()
    engine.step()
    nudge(trainer, by=0.1)
    assert engine.step() != "reload" and engine.is_exact()


def test_a_version_that_another_process_has_written_is_refused_before_a_second_write(run, following):
    engine = following(llama(0).bfloat16())
    run(rank.check_ready, staged := engine.stage())
    run(rank.load, staged)
    with pytest.raises(reshard.Conflict, match="isn't staged"):
        run(rank.check_ready, staged)


def test_no_map_is_learned_again_after_the_loader_has_decided_otherwise(run, store, model, tmp_path):
    (trainer := llama(0).bfloat16()).save_pretrained(tmp_path)
    run(rank.boot, tmp_path)
    run(rank.decide_by_a_value)
    with Publisher(store, model, trainer) as publisher, torch.no_grad():
        engine, reloads = Following(run, publisher, model, tmp_path), []
        for changes in (0, 0, 1, 0, 0):
            trainer.model.norm.weight[0] += changes
            reloads.append(int(engine.step() == "reload"))
            assert run(rank.decided) == trainer.model.norm.weight[0]
    assert reloads == [0, 0, 1, 1, 1]


def test_weights_that_were_overwritten_are_mended_or_leave_no_version(run, following):
    engine = following(trainer := llama(0).bfloat16())
    run(rank.scribble)
    assert engine.step() == "in place" and engine.is_exact()
    nudge(trainer, by=0.1)
    staged = engine.stage()
    run(rank.scribble)
    with pytest.raises(reshard.Unavailable):
        run(rank.load, staged)
    assert run(rank.version) is None
    assert engine.step() and engine.is_exact()


@known_bug("weight-overwritten-after-its-check-stays-wrong", AssertionError, "embed_tokens")
def test_a_weight_that_is_overwritten_after_its_check_is_mended_though_no_version_changes_it(run, following):
    engine = following(trainer := qwen3(0).bfloat16())
    trainer.model.embed_tokens.requires_grad_(False)
    nudge(trainer, by=0.1)
    staged = engine.stage()
    run(rank.scribble)
    run(rank.load, staged)
    assert engine.is_exact()


def test_a_head_that_is_stored_apart_is_compared_before_the_embedding_is_patched(run, store, model, tmp_path):
    llama(0).save_pretrained(tmp_path)
    run(rank.boot, tmp_path)
    trainer = llama(1, tie_word_embeddings=False).bfloat16()
    with Publisher(store, model, trainer) as publisher, torch.no_grad():
        engine = Following(run, publisher, model, tmp_path)
        for _ in range(3):
            nudge(trainer, by=0.1)
            trainer.lm_head.weight.copy_(trainer.model.embed_tokens.weight)
            assert engine.step() == "in place"
        trainer.model.embed_tokens.weight[-1, -1] += 1
        with pytest.raises(reshard.InvalidArgument, match="are tied in the engine"):
            engine.stage()
    assert run(rank.version) == 3


def test_sglangs_own_update_moves_each_version_counter(run, following):
    engine = following(llama(0).bfloat16())
    run(rank.forget)
    before = run(rank.version_counters)
    assert engine.step() == "reload"
    assert all(map(operator.gt, run(rank.version_counters), before))


@pytest.mark.parametrize("on_gpu", [False, True])
def test_a_tensor_that_each_update_makes_anew_keeps_its_address(run, store, model, tmp_path, on_gpu):
    (trainer := llama(0).bfloat16()).save_pretrained(tmp_path)
    run(rank.boot, tmp_path, on_gpu)
    run(rank.derive_a_limit)
    with Publisher(store, model, trainer) as publisher:
        engine = Following(run, publisher, model, tmp_path)
        for _ in range(2):
            nudge(trainer, share=1, by=0.1)
            assert engine.step() != "reload"
            assert run(rank.limit_in_graphs) == (trainer.model.norm.weight * 2).tolist()
    run(rank.derive_a_limit, True)
    run(rank.forget)
    with pytest.raises(reshard.InvalidArgument, match="another shape or dtype than its CUDA graphs read"):
        run(rank.load, run(rank.stage, model, engine.version))


def test_what_a_warm_up_has_derived_is_made_anew_where_graphs_read_it(run, store, model, tmp_path):
    (trainer := llama(0).bfloat16()).save_pretrained(tmp_path)
    run(rank.boot, tmp_path)
    run(rank.capture_a_graph)
    with Publisher(store, model, trainer) as publisher:
        for _ in range(2):
            nudge(trainer, share=1, by=0.1)
            assert Following(run, publisher, model, tmp_path).step() == "in place"
            assert run(rank.limit_in_graphs) == (trainer.model.norm.weight * 2).tolist()


@pytest.mark.parametrize("is_released", [False, True], ids=["refused", "released"])
@pytest.mark.parametrize("has_backup", [False, True], ids=["no backup", "backup"])
def test_frozen_parts_are_refused_only_once_their_memory_is_lost(
    run, store, model, tmp_path, is_released, has_backup
):
    (trainer := falcon_h1(0).bfloat16()).save_pretrained(tmp_path)
    run(rank.boot, tmp_path)
    trained = {name: it for name, it in trainer.state_dict().items() if "embed_tokens" not in name}
    with Publisher(store, model, trained, frozen=["model.embed_tokens"]) as publisher:
        (engine := Following(run, publisher, model, tmp_path)).step()
        run(rank.release, is_released, has_backup)
        assert run(rank.version) == (None if is_released else 1)
        if is_released and not has_backup:
            with pytest.raises(reshard.InvalidArgument, match="has no weights there"):
                engine.step()
        else:
            engine.step()
    with Publisher(store, whole := f"{model}-whole", trainer, names="checkpoint") as publisher:
        (engine := Following(run, publisher, whole, tmp_path)).step()
        assert engine.is_exact()


def test_a_rollback_never_keeps_a_later_versions_frozen_part(run, store, model, tmp_path):
    (start := llama(0, tie_word_embeddings=False).bfloat16()).save_pretrained(tmp_path)
    run(rank.boot, tmp_path)

    def load(version):
        run(rank.load, run(rank.stage, model, version))

    def publish(trainer):
        with Publisher(store, model, trainer, names="checkpoint") as publisher:
            return publisher.publish().wait()

    load(frozen := without(store, model, restoring := publish(start), ["model.embed_tokens"]))
    load(publish(llama(1, tie_word_embeddings=False).bfloat16()))
    with pytest.raises(reshard.InvalidArgument, match="out as frozen, but version 3 has put other values"):
        load(frozen)
    load(restoring)
    load(frozen)
    assert run(rank.unlike_a_cold_start, tmp_path) == []


@pytest.mark.parametrize("from_the_store", [False, True])
def test_an_engine_without_a_checkpoint_tells_its_own_tensors_from_a_versions(
    run, store, model, tmp_path, from_the_store
):
    (trainer := falcon_h1(0).bfloat16()).config.architectures = ["FalconH1ForCausalLM"]
    trainer.config.save_pretrained(tmp_path)
    run(rank.boot, tmp_path, False, None, from_the_store)
    whole = trainer.state_dict()

    def step(tensors):
        with Publisher(store, model, tensors, relaunch=True) as publisher:
            Following(run, publisher, model, tmp_path).step()

    with pytest.raises(reshard.InvalidArgument, match=r"no tensor for the engine's 'model.final_layernorm"):
        step({name: it for name, it in whole.items() if "final_layernorm" not in name})
    with (
        contextlib.nullcontext()
        if from_the_store
        else pytest.raises(reshard.InvalidArgument, match="no place")
    ):
        step(whole | {"unused.bias": torch.ones(2)})


def test_an_engine_that_has_packed_its_weights_for_marlin_says_so(run, store, model, tmp_path):
    with Publisher(store, model, qwen3(0).bfloat16(), names="checkpoint", quantize="fp8-block") as publisher:
        (engine := Following(run, publisher, model, tmp_path)).publish()
        run(rank.boot_with_marlin, engine.export())
        with pytest.raises(reshard.InvalidArgument, match="for Marlin"):
            engine.stage()


@known_bug("sglang-refuses-every-fp8-version-on-ampere", reshard.InvalidArgument, "for Marlin")
def test_an_engine_that_has_packed_its_weights_for_marlin_takes_a_version(run, store, model, tmp_path):
    with Publisher(store, model, qwen3(0).bfloat16(), names="checkpoint", quantize="fp8-block") as publisher:
        (engine := Following(run, publisher, model, tmp_path)).publish()
        run(rank.boot_with_marlin, engine.export())
        engine.stage()


@pytest.mark.parametrize(("family", "on_gpu"), [(qwen3, False), (llama, True)])
def test_scales_that_blackwell_packs_stay_at_their_addresses(run, following, family, on_gpu):
    """This comes last, since the pretence stays."""
    run(rank.pretend_to_be_blackwell)
    make = qwen3 if family is qwen3 else lambda seed: llama(seed, num_key_value_heads=2)
    check_any_updates(following, make, "fp8-block", on_gpu)
    assert run(rank.has_packed_scales) and run(rank.has_its_first_addresses)


def test_planning_leaves_what_a_loader_derives_as_it_was(run, store, model, tmp_path):
    """On Blackwell, a rehearsal's scales are 1, and DeepSeek's loader works out its attention with them."""
    run(rank.pretend_to_be_blackwell)
    with Publisher(store, model, deepseek(0), names="checkpoint", quantize="fp8-block") as publisher:
        (engine := Following(run, publisher, model, tmp_path)).publish()
        assert run(rank.changed_by_a_plan_on_cuda, engine.export(), model) == []
