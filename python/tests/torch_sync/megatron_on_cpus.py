"""Real megatron-core on CPUs. The stand-ins here answer only its questions about CUDA and compilers."""

import contextlib
import warnings
import zlib
from collections.abc import Iterator

import pytest
import torch
import torch.distributed as dist
import torch.nn.functional as F


@contextlib.contextmanager
def megatron(**parallelism) -> Iterator[None]:
    """Megatron's process groups, over all the ranks."""
    with pytest.MonkeyPatch.context() as patch, warnings.catch_warnings():
        warnings.simplefilter("ignore")
        patch.setattr(torch.jit, "script", lambda function: function, raising=False)
        with pytest.MonkeyPatch.context() as importing:
            importing.setattr(torch, "compile", lambda function=None, **_: function or (lambda it: it))
            from megatron.core import parallel_state, tensor_parallel
            from megatron.core.models.gpt import gpt_layer_specs  # noqa: F401
            from megatron.core.transformer.moe import grouped_gemm_util, moe_utils

        patch.setattr(torch.cuda, "current_device", lambda: "cpu")
        patch.setattr(torch.cuda, "Stream", lambda **_: None)
        patch.setattr(torch.Tensor, "cuda", lambda tensor: tensor)
        patch.setattr(
            tensor_parallel.random.CudaRNGStatesTracker, "fork", lambda *_: contextlib.nullcontext()
        )
        patch.setattr(grouped_gemm_util, "assert_grouped_gemm_is_available", lambda: None)
        patch.setattr(moe_utils, "te_general_gemm", None, raising=False)
        groups = dist.distributed_c10d._world.pg_map
        earlier = set(groups)
        parallel_state.initialize_model_parallel(create_gloo_process_groups=False, **parallelism)
        try:
            yield
        finally:
            parallel_state.destroy_model_parallel()
        # Megatron only forgets its groups, which keep a hundred sockets and fifty threads in each rank.
        dist.barrier()
        for group in set(groups) - earlier:
            dist.destroy_process_group(group)


def chunks_like(config, padded_vocabulary: int, **settings) -> list:
    """This rank's chunks of a model with the architecture of a transformers config."""
    from megatron.core import parallel_state as state
    from megatron.core.models.gpt import GPTModel
    from megatron.core.models.gpt.gpt_layer_specs import get_gpt_decoder_block_spec
    from megatron.core.transformer import TransformerConfig

    has_experts, stages = (
        hasattr(config, "num_experts"),
        state.get_virtual_pipeline_model_parallel_world_size(),
    )
    experts = has_experts and {
        "num_moe_experts": config.num_experts,
        "moe_ffn_hidden_size": config.moe_intermediate_size,
        "moe_router_topk": config.num_experts_per_tok,
        "moe_layer_freq": [int(at not in config.mlp_only_layers) for at in range(config.num_hidden_layers)],
        "qk_layernorm": True,
    }
    given = {
        "num_layers": config.num_hidden_layers,
        "hidden_size": config.hidden_size,
        "ffn_hidden_size": config.intermediate_size,
        "num_attention_heads": config.num_attention_heads,
        "num_query_groups": config.num_key_value_heads,
        "kv_channels": config.head_dim,
        "layernorm_epsilon": config.rms_norm_eps,
        "normalization": "RMSNorm",
        "gated_linear_unit": True,
        "activation_func": F.silu,
        "add_bias_linear": False,
        "add_qkv_bias": config.model_type == "qwen2",
        "use_cpu_initialization": True,
        "pipeline_dtype": torch.float32,
        "tensor_model_parallel_size": state.get_tensor_model_parallel_world_size(),
        "pipeline_model_parallel_size": state.get_pipeline_model_parallel_world_size(),
        "virtual_pipeline_model_parallel_size": stages,
        "expert_model_parallel_size": state.get_expert_model_parallel_world_size(),
        "expert_tensor_parallel_size": state.get_expert_tensor_parallel_world_size(),
    }
    ours = TransformerConfig(**given | (experts or {}) | settings)
    return [
        GPTModel(
            ours,
            get_gpt_decoder_block_spec(ours, False, normalization=ours.normalization, vp_stage=stage),
            padded_vocabulary,
            max_sequence_length=64,
            pre_process=state.is_pipeline_first_stage(ignore_virtual=False, vp_stage=stage),
            post_process=state.is_pipeline_last_stage(ignore_virtual=False, vp_stage=stage),
            parallel_output=False,
            share_embeddings_and_output_weights=config.tie_word_embeddings,
            position_embedding_type="rope",
            vp_stage=stage,
        ).eval()
        for stage in (range(stages) if stages else [None])
    ]


def randomise(chunks: list, seed: int) -> None:
    """Give each shard values of its own, and its replicas the same."""
    for chunk in chunks:
        for key, sharded in chunk.sharded_state_dict(metadata={"non_homogeneous_layers": True}).items():
            if "_extra_state" not in key:
                first = sharded.build() if hasattr(sharded, "build") else sharded
                while isinstance(first, list | dict):
                    first = next(iter(first.values() if isinstance(first, dict) else first))
                place = repr((seed, first.key, first.global_offset)).encode()
                generator = torch.Generator().manual_seed(zlib.crc32(place))
                sharded.data.detach().normal_(std=0.3, generator=generator)


@torch.no_grad()
def forward(chunks: list, tokens: torch.Tensor) -> torch.Tensor | None:
    """Megatron's own logits, on the ranks of the last stage."""
    from megatron.core import parallel_state as state

    length = tokens.shape[1]
    future = torch.ones(1, 1, length, length, dtype=torch.bool).triu(1)
    for chunk in chunks:
        if not chunk.pre_process:
            hidden = torch.empty(length, 1, chunk.config.hidden_size)
            dist.recv(hidden, state.get_pipeline_model_parallel_prev_rank())
            chunk.set_input_tensor(hidden)
        output = chunk(tokens, torch.arange(length)[None], future)
        if chunk.post_process:
            return output
        dist.send(output.contiguous(), state.get_pipeline_model_parallel_next_rank())
    return None
