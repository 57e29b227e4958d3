"""After any updates through a map, all that vLLM's model can reach equals a cold start's."""

import own_model
import pytest
import torch

import reshard
from reshard.torch import Publisher

from . import live_rank, rank
from .models import deepseek, falcon_h1, gemma, gpt_oss, llama, mixture, nudge
from .test_fleet_loading import OPTIONS, dense, experts, export, ranks
from .test_vllm_engine import errors, pair

__all__ = ["export", "pair", "ranks"]

pytestmark = pytest.mark.xdist_group("vllm-live")

LINEAR = {f"{it}_proj.weight" for it in ("q", "k", "v", "o", "gate", "up", "down")}
#: A family, a format, the engine's options, and the tensors that keep buffers.
CASES = {
    "a tied head": (llama, None, {}, set()),
    "no head": (gemma, None, {"load_format": "dummy"}, set()),
    "padded experts": (lambda it: mixture(it, moe_intermediate_size=96), None, {}, set()),
    "shared out experts": (mixture, None, {"enable_expert_parallel": True}, set()),
    "stacked experts": (gpt_oss, None, {}, set()),
    "absorbed attention": (deepseek, None, {}, set()),
    "a state space": (falcon_h1, None, {}, {"mamba.A_log"}),
    "a pipeline": (experts, None, {"tensor_parallel_size": 1, "pipeline_parallel_size": 2}, set()),
    "slots for adapters": (dense, None, {"enable_lora": True, "mode": "auto"}, set()),
    "slots under other names": (
        lambda it: deepseek(it, first_k_dense_replace=2),
        None,
        {"enable_lora": True, "mode": "auto"},
        set(),
    ),
    "FP8 rows": (dense, "fp8-channel", {}, set()),
    "FP8 blocks": (deepseek, "fp8-block", {}, None),
    "FP8 online": (dense, None, {"quantization": "mxfp8", "mode": "auto"}, LINEAR),
}


@pytest.fixture
def following(ranks, store, model, export):
    """Starts an engine, and gives a call that publishes the trainer, updates, and returns what is wrong."""
    publishers = []

    def following(
        trainer,
        quantize=None,
        *,
        on_gpu=False,
        mode="direct",
        loader=None,
        ahead=False,
        free_bytes=None,
        **options,
    ):
        publishers.append(publisher := Publisher(store, model, trainer, **OPTIONS, quantize=quantize))
        start = export(publisher.publish().wait())
        ranks.run(live_rank.lay_out, start, options.get("pipeline_parallel_size", 1))
        options |= {"load_format": "dummy"} if ahead else {}
        ranks.run(rank.boot, start, {"model": model}, mode=mode, loader=loader, **options)
        options.pop("load_format", None)
        if options.get("enable_lora"):
            ranks.run(live_rank.add_slots)
        if on_gpu:
            ranks.run(live_rank.keep_buffers)
        if free_bytes is not None:
            ranks.run(rank.pretend_to_be_a_gpu, free_bytes)

        def step(version=None, *, compares=True):
            ranks.run(rank.update, version := version or publisher.publish().wait())
            wrong = ranks.run(live_rank.unlike_a_cold_start, export(version), **options) if compares else []
            return [path for it in wrong for path in it]

        step.publish = lambda: publisher.publish().wait()
        if ahead:
            ranks.run(live_rank.learn_ahead, model, 1)
        else:
            step(compares=False)
        return step

    yield following
    for it in publishers:
        it.close()


def ways(ranks) -> list[str]:
    return [it for it, _ in ranks.run(live_rank.way)]


@pytest.mark.parametrize(
    ("case", "on_gpu"),
    [*((it, False) for it in CASES), ("padded experts", True), ("FP8 blocks", True)],
    ids=lambda it: {True: "from buffers", False: "in place"}.get(it, it),
)
def test_any_updates_equal_a_cold_start(ranks, following, case, on_gpu):
    family, quantize, options, buffered = CASES[case]
    step = following(trainer := family(0), quantize, on_gpu=on_gpu, **options)
    trainer.load_state_dict(family(1).state_dict())
    step(compares=False)
    # Each of these changes half of the tensors, and the engine skips the last.
    for half, go_on in ((0, lambda: step(compares=False)), (1, step.publish)):
        for at, it in enumerate(trainer.parameters()):
            it.requires_grad_(at % 2 == half)
        nudge(trainer, by=0.1)
        go_on()
    assert step() == []
    found = ranks.run(live_rank.way)
    assert [it for it, _ in found] == ["copies" if on_gpu else "in place"] * 2
    assert on_gpu or buffered in (None, found[0][1] | found[1][1])


@pytest.mark.parametrize(
    ("case", "on_gpu"),
    [*((it, False) for it in CASES if it != "no head"), ("padded experts", True)],
    ids=lambda it: {True: "from buffers", False: "in place"}.get(it, it),
)
def test_an_engine_without_weights_learns_its_map_before_its_first_version(ranks, following, case, on_gpu):
    family, quantize, options, _ = CASES[case]
    step = following(family(0), quantize, on_gpu=on_gpu, ahead=True, **options)
    assert (before := ways(ranks)) == ["copies" if on_gpu else "in place"] * 2
    assert step(1) == [] and ways(ranks) == before


@pytest.mark.parametrize(
    ("loader", "way"), [(live_rank.deciding, "in place"), (live_rank.on_a_thread, "reload")]
)
def test_noise_alone_gives_no_map_that_a_version_would_not(ranks, following, loader, way):
    step = following(llama(0), loader=loader, ahead=True)
    assert ways(ranks) == [way] * 2
    assert step(1) == [] and ways(ranks) == [way] * 2


@pytest.mark.parametrize(
    ("case", "ahead", "free_bytes"), [("padded experts", False, 1 << 40), ("FP8 blocks", True, 0)]
)
def test_a_gpu_is_patched_where_it_computes_once_that_is_switched_on(
    ranks, following, case, ahead, free_bytes
):
    family, quantize, _, _ = CASES[case]
    step = following(trainer := family(0), quantize, on_gpu=True, ahead=ahead, free_bytes=free_bytes)
    for _ in range(2):
        nudge(trainer, by=0.1)
        assert step() == []
    assert ways(ranks) == ["in place"] * 2 and ranks.run(rank.has_patched_on_the_device) == [True] * 2


def test_a_loader_that_cannot_be_followed_runs_in_each_update(ranks, following):
    step = following(trainer := llama(0), loader=live_rank.on_a_thread)
    nudge(trainer, by=0.1)
    assert step() == [] and ways(ranks) == ["reload"] * 2


@pytest.mark.parametrize("on_gpu", [False, True])
def test_a_version_that_the_loader_would_decide_otherwise_for_is_left_to_it(ranks, following, on_gpu):
    step = following(trainer := llama(0), loader=live_rank.deciding, on_gpu=on_gpu)
    trainer.model.norm.requires_grad_(False)
    nudge(trainer, by=0.1)
    step(compares=False)
    assert "reload" not in ways(ranks)
    found = []
    for changes in (1, 0, 0):
        trainer.model.norm.weight[0] += changes
        nudge(trainer, by=0.1)
        assert step() == []
        found.append(ways(ranks).count("reload"))
    assert found == [2, 2, 2]


@pytest.mark.parametrize("on_gpu", [False, True])
def test_a_rank_whose_weight_was_replaced_reloads_alone(ranks, following, on_gpu):
    step = following(trainer := llama(0), on_gpu=on_gpu)
    ranks.run(live_rank.replace_a_weight, 1)
    usual = "copies" if on_gpu else "in place"
    for _ in range(2):
        nudge(trainer, by=0.1)
        assert step() == [] and ways(ranks) == [usual, "reload"]


@pytest.mark.parametrize("on_gpu", [False, True])
def test_a_rank_that_has_gained_a_flag_reloads_once_and_learns_alone(ranks, following, on_gpu):
    step = following(trainer := llama(0), on_gpu=on_gpu)
    ranks.run(live_rank.set_a_flag, 1)
    usual = "copies" if on_gpu else "in place"
    for way in ("reload", usual, usual):
        nudge(trainer, by=0.1)
        assert step() == [] and ways(ranks) == [usual, way]


@pytest.mark.parametrize(("level", "on_gpu"), [(1, False), (2, False), (2, True)])
def test_a_sleep_voids_the_map_until_two_updates_have_none_between_them(ranks, following, level, on_gpu):
    step = following(trainer := llama(0), on_gpu=on_gpu)
    ranks.run(live_rank.sleep_and_wake, level)
    assert step() == [] and ways(ranks) == ["reload"] * 2
    step(compares=False)
    nudge(trainer, by=0.1)
    assert step() == [] and "reload" not in ways(ranks)


def test_the_scales_of_the_kv_cache_outlast_a_loss_of_the_weights(ranks, following):
    """This format has them as parameters, which no version writes."""
    step = following(dense(0), "fp8-channel")
    ranks.run(live_rank.sleep_and_wake, 2)
    assert step() == []
    ranks.run(live_rank.reset_weights)
    assert step() == []


@pytest.mark.parametrize("on_gpu", [False, True])
def test_all_weights_are_written_again_after_another_has_called_the_loader(ranks, following, on_gpu):
    step = following(llama(0), on_gpu=on_gpu)
    ranks.run(live_rank.load_past_reshard)
    assert step() == [] and ways(ranks) == ["reload"] * 2
    for _ in range(2):
        step(compares=False)
        assert "reload" not in ways(ranks)


@pytest.mark.parametrize(("case", "on_gpu"), [("padded experts", True), ("absorbed attention", False)])
def test_an_update_that_changes_nothing_mends_all_that_other_code_has_written(ranks, following, case, on_gpu):
    step = following(CASES[case][0](0), on_gpu=on_gpu)
    version = step.publish()
    ranks.run(rank.wait_until_staged, version)
    ranks.run(live_rank.scribble_on_all)
    assert step(version) == [] and "reload" not in ways(ranks)


@pytest.mark.parametrize(
    ("cache", "loader", "way"),
    [
        (live_rank.cache, live_rank.dropping, "in place"),
        (own_model.forward, own_model.load_weights, "reload"),
        (live_rank.cache, None, "in place"),
    ],
)
def test_a_cache_that_is_made_between_updates_is_dropped(ranks, following, cache, loader, way):
    step = following(trainer := llama(0), loader=loader)
    for _ in range(3):
        assert all(ranks.run(cache))
        nudge(trainer, by=0.1)
        step(compares=False)
    assert ways(ranks) == [way] * 2


def test_a_trainer_is_told_of_an_update_that_has_ended_the_map(ranks, following, model):
    step = following(llama(0))
    ranks.run(live_rank.set_a_flag, 0, 1)
    step(version := step.publish(), compares=False)
    told = [(it["reads"], it["loaded"]) for it in ranks.run(live_rank.progress, version)]
    assert ways(ranks) == ["reload"] * 2 and told == [(model, version)] * 2


@pytest.mark.parametrize(("family", "computes"), [(llama, False), (falcon_h1, True)])
def test_a_reload_and_a_replay_borrow_the_kv_cache_and_plain_copies_do_not(
    ranks, following, family, computes
):
    step = following(family(0), on_gpu=True)
    ranks.run(live_rank.lend_a_full_devices_cache)
    step(compares=False)
    assert ranks.run(live_rank.loans) == [computes] * 2
    ranks.run(live_rank.set_a_flag, 0, 1)
    for count in (1, 2):
        step(compares=False)
        assert ranks.run(live_rank.loans) == [computes + count] * 2


def test_a_sleep_within_an_update_ends_it(ranks, following):
    step = following(llama(0))
    ranks.run(rank.receive, step.publish())
    ranks.run(live_rank.sleep_and_wake, 2)
    assert [type(it.exception()) for it in ranks.start(rank.finish)] == [reshard.Conflict] * 2
    assert step() == []


def test_weights_that_were_overwritten_are_mended_or_leave_no_version(ranks, following):
    step = following(trainer := llama(0))
    ranks.run(live_rank.scribble, 0)
    assert step() == [] and ways(ranks) == ["in place"] * 2

    nudge(trainer, by=0.1)
    ranks.run(rank.receive, step.publish())
    ranks.run(live_rank.scribble, 1)
    assert [type(it.exception()) for it in ranks.start(rank.finish)] == [reshard.Unavailable] * 2
    assert ranks.run(live_rank.served) == [(False, None)] * 2
    assert step() == []


def test_a_head_that_is_stored_apart_is_compared_before_the_embedding_is_patched(
    ranks, store, model, tmp_path
):
    llama(0).save_pretrained(tmp_path / "start")
    ranks.run(live_rank.lay_out, tmp_path / "start", 1)
    ranks.run(rank.boot, tmp_path / "start", {"model": model})
    trainer = llama(1, tie_word_embeddings=False).bfloat16()
    with Publisher(store, model, trainer) as publisher, torch.no_grad():
        for _ in range(3):
            nudge(trainer, by=0.1)
            trainer.lm_head.weight.copy_(trainer.model.embed_tokens.weight)
            ranks.run(rank.update, version := publisher.publish().wait())
        old = ranks.run(rank.weights)
        trainer.model.embed_tokens.weight[-1, -1] += 1
        assert errors(ranks, publisher.publish().wait()) == [reshard.Unavailable, reshard.InvalidArgument]
    assert ranks.run(rank.weights) == old and ways(ranks) == ["in place"] * 2
    assert ranks.run(live_rank.served) == [(True, version)] * 2
