"""A tiny model of each of transformers' families that generate text, and what its FP8 export must load as."""

import copy
import shutil
import subprocess
from pathlib import Path

import torch
import transformers
from conftest import COMMAND
from transformers.initialization import no_init_weights
from transformers.models.auto import modeling_auto

from reshard import InvalidArgument
from reshard.torch import Publisher

CLASSES = {
    **modeling_auto.MODEL_FOR_SEQ_TO_SEQ_CAUSAL_LM_MAPPING_NAMES,
    **modeling_auto.MODEL_FOR_CAUSAL_LM_MAPPING_NAMES,
    **modeling_auto.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING_NAMES,
}
EXPERTS = 6
#: The most that each setting may be. Families have several words for each.
LIMITS = {
    name: limit
    for limit, names in {
        0: "pad_token_id num_kv_shared_layers",
        1: "n_group topk_group first_k_dense_replace n_shared_experts n_groups mamba_n_groups",
        2: "num_hidden_layers num_layers n_layer n_layers depth encoder_layers decoder_layers "
        "num_decoder_layers num_encoder_layers num_experts_per_tok moe_topk moe_k top_k_experts "
        "num_attention_heads num_key_value_heads num_heads n_head n_heads encoder_attention_heads "
        "decoder_attention_heads linear_num_key_heads linear_num_value_heads index_n_heads o_groups",
        EXPERTS: "num_experts num_local_experts n_routed_experts moe_num_experts zero_expert_num",
        128: "head_dim d_kv q_lora_rank kv_lora_rank o_lora_rank moe_intermediate_size "
        "expert_ffn_hidden_size shared_expert_intermediate_size shared_intermediate_size intermediate_size "
        "ffn_dim d_ff n_inner ffn_hidden_size encoder_ffn_dim decoder_ffn_dim intermediate_size_mlp "
        "dense_intermediate_size mlp_dim vocab_size vocab_size_per_layer_input decoder_vocab_size",
        256: "hidden_size d_model n_embd embed_dim emb_dim out_hidden_size word_embed_proj_dim "
        "projection_dim text_hidden_size projector_hidden_size embedding_size",
    }.items()
    for name in names.split()
}
#: Some families have no default for these.
UNSET = {
    "vocabulary_map": {"<image>": 1},
    "n_routed_experts": EXPERTS,
    "n_shared_experts": 1,
    "head_dim": 128,
    "num_key_value_heads": 2,
    "indexer_n_heads": 2,
    "indexer_kv_heads": 1,
    "indexer_head_dim": 128,
    "indexer_budget": 16,
    "indexer_compress_ratio": 4,
    "num_experts_per_tok": 2,
}
#: Configs work these out from their other settings.
DERIVED = ("per_layer_config", "mamba_d_head", "d_head")
#: GPT-2 has no linear layers. transformers opens none of the others' checkpoints in one of the formats.
REFUSED = {"gpt-sw3", "gpt2", "openai-gpt", "llama4", "llama4_text", "ergo", "ernie4_5_vl_moe", "hrm_text"}
REFUSED |= {"inkling_mm_model", "qianfan_ocr", "unlimited_ocr"}
#: An engine would load these as other models.
REFUSED |= {"blip-2", "gpt_bigcode", "gpt_oss", "minicpm3"}
#: Saving these computes values, so they can't be published under a checkpoint's names at all.
REFUSED |= {"inkling2", "inkling2_loop", "inkling2_loop_text", "inkling2_text"}
#: Rounding to FP8 gives about 0.027.
MAX_ERROR = 0.05
#: The families are tested in this many parts, which can run side by side.
PARTS = 6
MAX_PARAMETERS = 70_000_000


def _shrunk(settings: dict) -> dict:
    small = dict(settings)
    layers = settings.get("num_hidden_layers")
    for name, value in settings.items():
        if name in DERIVED:
            del small[name]
        elif isinstance(value, dict):
            small[name] = _shrunk(value)
        elif type(value) is int and name in LIMITS:
            small[name] = min(value, LIMITS[name])
        elif value is None and name in UNSET:
            small[name] = UNSET[name]
        elif isinstance(value, list) and len(value) == layers:
            # One layer of each of two kinds.
            small[name] = [value[0], next((it for it in value if it != value[0]), value[0])]
    return small


def tiny(family: str) -> torch.nn.Module:
    kind = getattr(transformers, CLASSES[family])
    default = kind.config_class()
    config = kind.config_class.from_dict(_shrunk(default.to_dict()))
    with torch.device("meta"):
        if (size := kind(copy.deepcopy(config)).num_parameters()) > MAX_PARAMETERS:
            raise ValueError(f"it has {size} parameters")
    torch.manual_seed(0)
    with no_init_weights():
        model = kind(config)
    model.tie_weights()
    with torch.no_grad():
        for it in model.parameters():
            if it.is_floating_point():
                it.uniform_(-0.05, 0.05)
                if it.ndim > 1:
                    # Rows differ in size, so that a scale which meets other rows than its own shows.
                    it.mul_(torch.linspace(0.2, 2, it.shape[-2])[:, None])
    return model.bfloat16().eval()


def errors(model: torch.nn.Module, folder: Path) -> dict[str, float]:
    """The relative error of each parameter after `from_pretrained`."""
    options = {}
    if "compressed-tensors" in (folder / "config.json").read_text():
        options["quantization_config"] = transformers.CompressedTensorsConfig(dequantize=True)
    loaded = type(model).from_pretrained(folder, **options).state_dict()
    return {
        key: float((loaded[key].float() - it.float()).norm() / it.float().norm().clamp(min=1e-9))
        for key, it in model.state_dict().items()
    }


def assert_exports_load(store, name: str, folder: Path, part: int, presets: list[str], without=()) -> None:
    families, unbuilt, wrong = sorted(CLASSES)[part::PARTS], {}, {}
    for family in families:
        try:
            model = tiny(family)
        except Exception as error:
            # Its settings depend on each other in a way of its own, or it needs another package.
            unbuilt[family] = error
            continue
        for preset in [] if model.config.model_type in without else presets:
            try:
                with Publisher(store, name, model, names="checkpoint", quantize=preset) as publisher:
                    publisher.publish()
            except InvalidArgument as error:
                wrong |= {} if family in REFUSED else {(family, preset): error}
                continue
            subprocess.run([*COMMAND, "export", name, folder], check=True)
            found = errors(model, folder)
            wrong |= {(family, preset, key): it for key, it in found.items() if not it < MAX_ERROR}
            quantised = (it for it in store.info(name).tensors.values() if it.dtype == "f8_e4m3")
            wrong |= {(family, preset, it.name): "a router" for it in quantised if it.shape[0] == EXPERTS}
            shutil.rmtree(folder)
    assert not wrong, wrong
    assert len(unbuilt) < len(families) / 4, unbuilt
