"""Small models of real families, built by Bridge's own providers."""

import contextlib
import zlib
from collections.abc import Iterator

import bridge_on_cpus  # noqa: F401
import torch
import torch.distributed as dist
import transformers
from megatron.bridge import AutoBridge
from megatron.core import parallel_state
from megatron.core.process_groups_config import ProcessGroupCollection

SIZES = {
    "vocab_size": 100,
    "hidden_size": 32,
    "intermediate_size": 64,
    "num_hidden_layers": 4,
    "num_attention_heads": 8,
    "max_position_embeddings": 64,
    "tie_word_embeddings": False,
    "dtype": "bfloat16",
}
MIXTURE = {"moe_intermediate_size": 32, "num_experts_per_tok": 2}
ROUTED = MIXTURE | {
    "n_routed_experts": 8,
    "n_shared_experts": 1,
    "first_k_dense_replace": 1,
    "n_group": 2,
    "topk_group": 1,
    "num_nextn_predict_layers": 1,
}
FAMILIES = {
    "Llama": {"num_key_value_heads": 2, "head_dim": 8},
    "Qwen2": {"num_key_value_heads": 4},
    "Qwen3Moe": MIXTURE | {"num_experts": 8, "num_key_value_heads": 2, "head_dim": 8, "norm_topk_prob": True},
    "GptOss": {"num_key_value_heads": 4, "head_dim": 8, "num_local_experts": 8, "num_experts_per_tok": 2},
    "DeepseekV3": ROUTED
    | {"num_key_value_heads": 8, "q_lora_rank": 24, "kv_lora_rank": 16, "v_head_dim": 12}
    | {"qk_rope_head_dim": 8, "qk_nope_head_dim": 16, "topk_method": "noaux_tc", "scoring_func": "sigmoid"},
    "Glm4Moe": ROUTED
    | {"num_key_value_heads": 4, "head_dim": 16, "attention_bias": True, "use_qk_norm": True},
    "Qwen3Next": MIXTURE
    | {"num_experts": 8, "num_key_value_heads": 2, "head_dim": 16, "shared_expert_intermediate_size": 16}
    | {"linear_key_head_dim": 8, "linear_value_head_dim": 12, "linear_num_key_heads": 4}
    | {"linear_num_value_heads": 8, "num_nextn_predict_layers": 1},
}
PARALLELISM = {
    "tp": "tensor_model_parallel_size",
    "pp": "pipeline_model_parallel_size",
    "vp": "virtual_pipeline_model_parallel_size",
    "ep": "expert_model_parallel_size",
    "etp": "expert_tensor_parallel_size",
}

_sizes: dict[str, int] = {}


def config_of(family: str, **changes):
    settings = SIZES | FAMILIES[family] | changes
    return getattr(transformers, f"{family}Config")(**settings, architectures=[f"{family}ForCausalLM"])


def bridge_of(family: str, **changes):
    return AutoBridge.from_hf_config(config_of(family, **changes))


@contextlib.contextmanager
def parallel(**sizes: int) -> Iterator[None]:
    """Megatron's process groups, over all the ranks."""
    groups = dist.distributed_c10d._world.pg_map
    earlier = set(groups)
    _sizes.clear()
    _sizes.update({PARALLELISM[name]: size for name, size in ({"etp": 1} | sizes).items()})
    parallel_state.initialize_model_parallel(create_gloo_process_groups=False, **_sizes)
    yield
    parallel_state.destroy_model_parallel()
    # Megatron only forgets its groups, which keep a hundred sockets and fifty threads in each rank.
    dist.barrier()
    for group in set(groups) - earlier:
        dist.destroy_process_group(group)


def for_cpus(config, own_settings, settings: dict) -> None:
    """Turn the fused kernels off."""
    fused = [name for name, it in vars(own_settings).items() if name.endswith("_fusion") and it is True]
    on_cpus = dict.fromkeys([*fused, "persist_layer_norm", "moe_shared_expert_overlap"], False) | {
        "use_cpu_initialization": True,
        "moe_token_dispatcher_type": "allgather",
        "pipeline_dtype": config.params_dtype,
        "should_pad_vocab": True,
        "make_vocab_size_divisible_by": 64,
    }
    for name, value in (on_cpus | _sizes | settings).items():
        setattr(config, name, value)
    config.finalize()
    config.gdn_kernel_backend, config.deterministic_mode = "torch", True


def build(bridge, **settings) -> list:
    """This rank's chunks, from Bridge's provider."""
    provider = bridge.to_megatron_provider(load_weights=False)
    for_cpus(provider, provider, settings)
    provider._pg_collection = ProcessGroupCollection.use_mpu_process_groups()
    stages = provider.virtual_pipeline_model_parallel_size
    return [provider.provide(vp_stage=it).eval() for it in (range(stages) if stages else [None])]


def build_wrapped(bridge, **settings) -> list:
    """This rank's chunks, from Bridge's newer builders, and in Megatron's wrapper for mixed precision."""
    config = bridge.get_model_config()
    for_cpus(config, config.transformer, settings)
    groups = ProcessGroupCollection.use_mpu_process_groups()
    return bridge.get_model(config, load_weights=False, pg_collection=groups, wrap_with_ddp=False)


@torch.no_grad()
def randomise(bridge, chunks: list, seed: int) -> None:
    """Give each shard values of its own, and its replicas the same. Megatron's layers say which is which."""
    for task in bridge._model_bridge.build_conversion_tasks(bridge.hf_pretrained, chunks):
        if (tensor := task.param_weight) is not None:
            is_sharded = task.mapping.is_expert or getattr(tensor, "tensor_model_parallel", False)
            place = repr((seed, task.global_param_name, is_sharded and task.mapping.tp_rank))
            tensor.normal_(std=0.2, generator=torch.Generator().manual_seed(zlib.crc32(place.encode())))


def exported(bridge, chunks: list) -> dict[str, torch.Tensor]:
    return {name: it.clone() for name, it in bridge.export_hf_weights(chunks, show_progress=False)}
