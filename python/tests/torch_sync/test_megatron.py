"""From Megatron's ranks to a transformers model, which must compute Megatron's own logits."""

import dataclasses
from unittest import mock

import pytest
import torch
import transformers
from torch.distributed.tensor.debug import CommDebugMode

import reshard
from reshard.torch import Publisher, Subscriber, iter_weights

from .families import SIZES, TOKENS, assert_same, logits, saved, stored
from .megatron_on_cpus import chunks_like, forward, megatron, randomise

PADDED_VOCABULARY = 128
MOE = {"num_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 12, "norm_topk_prob": True}
MODELS = {
    "llama": ("llama", {}),
    "tied qwen2": ("qwen2", {"tie_word_embeddings": True}),
    "qwen3_moe": ("qwen3_moe", MOE | {"mlp_only_layers": [1]}),
}
PARALLELISM = {
    "tp": "tensor_model_parallel_size",
    "pp": "pipeline_model_parallel_size",
    "vp": "virtual_pipeline_model_parallel_size",
    "ep": "expert_model_parallel_size",
    "etp": "expert_tensor_parallel_size",
}


def config_of(kind: str):
    family, settings = MODELS[kind]
    return transformers.AutoConfig.for_model(
        family, **SIZES | {"num_hidden_layers": 4, "head_dim": 6} | settings
    )


def parallel(sizes: dict[str, int]):
    return megatron(**{PARALLELISM[name]: size for name, size in sizes.items()})


def train(store, model: str, kind: str, sizes: dict[str, int]) -> list[torch.Tensor | None]:
    with parallel(sizes):
        config, outputs = config_of(kind), []
        randomise(chunks := chunks_like(config, PADDED_VOCABULARY), 0)
        with Publisher(
            store, model, reshard.megatron.source(chunks, vocab_size=config.vocab_size)
        ) as publisher:
            for step in (1, 2):
                # Offloading gives the parameters new memory.
                for parameter in (it for chunk in chunks for it in chunk.parameters()):
                    parameter.data = parameter.data.clone()
                randomise(chunks, step)
                with CommDebugMode() as collectives:
                    publisher.publish(step=step).wait()
                assert collectives.get_total_counts() == 0
                outputs.append(forward(chunks, TOKENS))
    return outputs


@pytest.mark.parametrize(
    ("kind", "sizes"),
    [
        ("llama", {"tp": 2, "pp": 2, "vp": 2}),
        ("llama", {"tp": 4}),
        ("tied qwen2", {"tp": 2, "pp": 4}),
        ("tied qwen2", {}),
        ("qwen3_moe", {"tp": 2, "pp": 2, "ep": 2}),
        ("qwen3_moe", {"tp": 2, "pp": 2, "ep": 4, "etp": 1}),
        ("qwen3_moe", {"ep": 8}),
    ],
    ids=str,
)
def test_transformers_computes_megatrons_logits(ranks, store, model, tmp_path, kind, sizes):
    outputs = ranks.run(train, model, kind, sizes)[-1]
    worker = transformers.AutoModelForCausalLM.from_config(config_of(kind)).eval()
    with Subscriber(store, model, worker, names="checkpoint") as subscriber:
        for version, expected in enumerate(outputs, 1):
            subscriber.fetch(version)
            torch.testing.assert_close(
                logits(worker), expected[..., : SIZES["vocab_size"]], rtol=0, atol=1e-5
            )
    assert_same(stored(store, model), saved(worker, tmp_path))


def publish_both_kinds_of_experts(store, model: str) -> None:
    with parallel({"tp": 2, "ep": 2}):
        from megatron.core.dist_checkpointing.mapping import ShardedTensorFactory, apply_factories

        (grouped,) = chunks_like(
            config_of("qwen3_moe"), 52, moe_grouped_gemm=True, moe_use_legacy_grouped_gemm=True
        )
        (sequential,) = chunks_like(config_of("qwen3_moe"), 52)
        randomise([grouped], 1)
        # Megatron's own cutting says which of the one's values the other's shards should have.
        ours, theirs = (it.sharded_state_dict() for it in (grouped, sequential))
        assert isinstance(ours["decoder.layers.0.mlp.experts.weight1"], ShardedTensorFactory)
        for state in (ours, theirs):
            apply_factories(state)
        values = dict(shards_in(ours))
        for place, tensor in shards_in(theirs):
            tensor.copy_(values[place])
        for chunk in (grouped, sequential):
            with Publisher(store, model, reshard.megatron.source(chunk)) as publisher:
                publisher.publish(step=0).wait()


def shards_in(state):
    from megatron.core.dist_checkpointing.dict_utils import nested_values

    for shard in (it for it in nested_values(state) if "_extra_state" not in it.key):
        offset, data = shard.global_offset, shard.data.detach()
        for at, expert in enumerate(data if data.ndim == 3 else [data]):
            yield (shard.key, offset[0] + at, *offset[1:]), expert


def test_grouped_experts_are_published_as_separate_ones_are(ranks, store, model):
    ranks.run(publish_both_kinds_of_experts, model)
    assert_same(*(dict(iter_weights(store, model, version)) for version in (1, 2)))


def refusals(store, model: str) -> None:
    with parallel({"pp": 2}):
        config = config_of("qwen3_moe")
        cases = {
            "have gated_linear_unit=True": chunks_like(config, 52, gated_linear_unit=False),
            "have rotary_interleaved=False": chunks_like(config, 52, rotary_interleaved=True),
            "shared_experts.*has no name": chunks_like(config, 52, moe_shared_expert_intermediate_size=4),
            "must be a GPTModel": torch.nn.Linear(2, 2),
        }
        (interleaved,), (forked,) = chunks_like(config, 52), chunks_like(config, 52)
        interleaved.config.moe_mlp_glu_interleave_size = 2
        fork = dataclasses.make_dataclass("Fork", [("swaps", bool, False)], bases=(type(forked.config),))
        forked.config.__class__, forked.config.swaps = fork, True
        cases |= {"moe_mlp_glu_interleave_size=None": interleaved, "setting swaps is not": forked}
        with (
            mock.patch("megatron.core.__version__", "0.21.0"),
            pytest.raises(reshard.InvalidArgument, match=r"this is 0\.21\.0"),
        ):
            Publisher(store, model, reshard.megatron.source(chunks_like(config, 52)))
        for message, chunks in cases.items():
            with pytest.raises(reshard.InvalidArgument, match=message):
                Publisher(store, model, reshard.megatron.source(chunks))
        with pytest.raises(reshard.InvalidArgument, match="the model has 52 rows"):
            Publisher(store, model, reshard.megatron.source(chunks_like(config, 52), vocab_size=53))


def test_other_architectures_are_refused(ranks, store, model):
    ranks.run(refusals, model)
    assert store.latest(model) is None
