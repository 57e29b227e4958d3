"""Tiny models with random weights."""

import tokenizers
import torch
import transformers
from safetensors.torch import load_file, save_file

SIZES = {"vocab_size": 1024, "num_hidden_layers": 2, "hidden_size": 256, "num_attention_heads": 4}


def llama(seed: int, **changes) -> torch.nn.Module:
    # One KV head, so that both of two ranks need the same one.
    sizes = {**SIZES, "intermediate_size": 512, "num_key_value_heads": 1, "tie_word_embeddings": True}
    return _random(transformers.LlamaConfig(**{**sizes, **changes}), seed)


def bert(seed: int) -> torch.nn.Module:
    return _random(transformers.BertConfig(**SIZES, intermediate_size=512), seed, transformers.AutoModel)


def qwen3(seed: int) -> torch.nn.Module:
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 128}
    return _random(transformers.Qwen3Config(**SIZES, **sizes), seed)


def mixture(seed: int, **changes) -> torch.nn.Module:
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    sizes = {**SIZES, **experts, "num_key_value_heads": 2, "head_dim": 64}
    return _random(transformers.Qwen3MoeConfig(**sizes | changes), seed)


def deepseek(seed: int, **changes) -> torch.nn.Module:
    """SGLang's loader joins two of its tensors, and copies in a pool of threads."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 4, "q_lora_rank": 128, "kv_lora_rank": 128}
    sizes |= {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 256}
    sizes |= {"first_k_dense_replace": 1, "moe_layer_freq": 1, "n_group": 1, "topk_group": 1}
    rope = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 2.0, "original_max_position_embeddings": 2048}
    router = {"topk_method": "noaux_tc", "scoring_func": "sigmoid"}
    return _random(
        transformers.DeepseekV3Config(**SIZES | sizes | changes, **router, rope_parameters=rope), seed
    )


def mixtral(seed: int) -> torch.nn.Module:
    """vLLM knows its experts only by the checkpoint's names."""
    sizes = {"intermediate_size": 128, "num_key_value_heads": 2, "num_local_experts": 4}
    return _random(transformers.MixtralConfig(**SIZES, **sizes), seed)


def qwen3_vl_moe(seed: int, inner: int) -> torch.nn.Module:
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": inner}
    vision = {"depth": 1, "hidden_size": 64, "intermediate_size": 128, "num_heads": 2, "out_hidden_size": 256}
    text = {**SIZES, **experts, "intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64}
    config = transformers.Qwen3VLMoeConfig(text_config={**text, "norm_topk_prob": True}, vision_config=vision)
    return _random(config, seed, transformers.AutoModelForImageTextToText)


def llava(seed: int, folder) -> dict[str, torch.Tensor]:
    """Saves a model of text and images, and returns its tensors under the names that vLLM wants."""
    sizes = {"hidden_size": 128, "intermediate_size": 256, "num_hidden_layers": 2, "num_attention_heads": 2}
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(**sizes, image_size=28, patch_size=14),
        text_config=transformers.LlamaConfig(**sizes, vocab_size=SIZES["vocab_size"] + 1),
        image_token_index=SIZES["vocab_size"],
        vision_feature_layer=-1,
    )
    save(_random(config, seed, transformers.AutoModelForImageTextToText), folder)
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)
    tokenizer.add_tokens(["<image>"], special_tokens=True)
    images = transformers.CLIPImageProcessor(size={"shortest_edge": 28}, crop_size=28)
    options = {"num_additional_image_tokens": 1, "chat_template": "5 <image> 7"}
    transformers.LlavaProcessor(images, tokenizer, 14, "default", **options).save_pretrained(folder)
    saved = load_file(file := folder / "model.safetensors")
    tensors = {
        name.replace("vision_tower.", "vision_tower.vision_model."): it.clone() for name, it in saved.items()
    }
    save_file(tensors, file, {"format": "pt"})
    return tensors


def exaone(seed: int) -> torch.nn.Module:
    """vLLM's loader passes over its router's bias, if that has the module's name for it."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64, "first_k_dense_replace": 1}
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    model = _random(transformers.ExaoneMoeConfig(**SIZES, **sizes, **experts), seed)
    model.model.layers[1].mlp.gate.e_score_correction_bias.normal_()
    return model


def gemma(seed: int) -> torch.nn.Module:
    """Its head is tied, and vLLM's model has none."""
    sizes = {**SIZES, "intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64}
    return _random(transformers.Gemma2Config(**sizes), seed)


def gemma4(seed: int) -> torch.nn.Module:
    """Each of its layers has a factor in a buffer."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64, "global_head_dim": 64}
    inputs = {"vocab_size_per_layer_input": SIZES["vocab_size"], "hidden_size_per_layer_input": 32}
    model = _random(transformers.Gemma4TextConfig(**SIZES, **sizes, **inputs), seed)
    for layer in model.model.layers:
        layer.layer_scalar.uniform_(0.5, 1.5)
    return model


def glm(seed: int, **changes) -> torch.nn.Module:
    """vLLM's model has a head of its own, even if the config ties it. Its router's bias is a buffer."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64}
    experts = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    return _random(transformers.Glm4MoeConfig(**SIZES | sizes | experts | changes), seed)


def ernie(seed: int) -> torch.nn.Module:
    """Its router's bias is a parameter, which vLLM keeps under another name."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2}
    experts = {"moe_num_experts": 4, "moe_k": 2, "moe_intermediate_size": 128}
    return _random(transformers.Ernie4_5_MoeConfig(**SIZES, **sizes, **experts), seed)


def falcon_h1(seed: int) -> torch.nn.Module:
    """vLLM calls its `A_log` `A`."""
    sizes = {"intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64}
    mamba = {"mamba_n_heads": 8, "mamba_d_head": 64, "mamba_d_ssm": 512, "mamba_d_state": 64}
    return _random(transformers.FalconH1Config(**SIZES, **sizes, **mamba), seed)


def phi(seed: int, **changes) -> torch.nn.Module:
    """Its head has a bias."""
    return _random(transformers.PhiConfig(**SIZES, intermediate_size=512, **changes), seed)


def gpt_oss(seed: int) -> torch.nn.Module:
    """vLLM's loader copies its experts by itself, without their `weight_loader`."""
    sizes = {"intermediate_size": 128, "num_key_value_heads": 2, "head_dim": 64, "num_local_experts": 4}
    return _random(transformers.GptOssConfig(**SIZES, **sizes, num_experts_per_tok=2), seed)


def _random(config, seed: int, kind=transformers.AutoModelForCausalLM) -> torch.nn.Module:
    torch.manual_seed(seed)
    model = kind.from_config(config)
    for parameter in model.parameters():
        torch.nn.init.normal_(parameter, mean=1 if parameter.ndim == 1 else 0, std=0.05)
    return model


def save(model: torch.nn.Module, folder) -> None:
    model.save_pretrained(folder)
    save_tokenizer(folder)


def save_tokenizer(folder) -> None:
    """Its words are the numbers of its tokens."""
    words = tokenizers.models.WordLevel({str(it): it for it in range(SIZES["vocab_size"])}, unk_token="0")
    tokenizer = tokenizers.Tokenizer(words)
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    special = {"pad_token": "0", "eos_token": "2"}
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, **special).save_pretrained(folder)


@torch.no_grad()
def nudge(model: torch.nn.Module, share: float = 0.02, by: float = 0.001) -> None:
    """Change some elements of each trained tensor, as an optimiser's step does."""
    for parameter in filter(lambda it: it.requires_grad, model.parameters()):
        values = (parameter.to_local() if hasattr(parameter, "to_local") else parameter).view(-1)
        chosen = torch.randint(len(values), [max(1, int(len(values) * share))])
        values[chosen] += by * torch.randn(len(chosen), dtype=values.dtype)
