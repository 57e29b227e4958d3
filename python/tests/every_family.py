"""A tiny model of each of transformers' families that generate text, and what its exports must load as.

The tests run samples. For all families in all presets: `env -C python/tests python every_family.py`.
"""

import copy
import json
import math
import shutil
import subprocess
import sys
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from pathlib import Path
from unittest import mock

import torch
import transformers
from conftest import COMMAND, running
from safetensors import safe_open
from transformers.initialization import no_init_weights
from transformers.models.auto import modeling_auto
from transformers.quantizers.quantizer_finegrained_fp8 import FineGrainedFP8HfQuantizer

import reshard
from reshard import InvalidArgument
from reshard._torch.quantising.loadable import NOT_OPENED
from reshard._torch.quantising.scheme import PRESETS
from reshard.torch import Publisher, iter_weights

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
REFUSED |= {"inkling_mm_model", "qianfan_ocr", "unlimited_ocr", "falcon"}
#: An engine would load these as other models.
REFUSED |= {"blip-2", "gpt_bigcode", "gpt_oss", "minicpm3", "zaya"}
#: Saving these computes values, so they can't be published under a checkpoint's names at all.
REFUSED |= {"inkling2", "inkling2_loop", "inkling2_loop_text", "inkling2_text"}
#: Rounding to FP8 gives about 0.027.
MAX_ERROR = 0.05
MAX_ERROR_IN_FOUR_BITS = 0.2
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


def values(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """What a model computes with, which in FP8 is its codes times their scales."""
    found = model.state_dict()
    for name, it in found.items():
        scales = found.get(f"{name}_scale_inv")
        if it.dtype == torch.float8_e4m3fn and scales is not None:
            scales = scales.float().repeat_interleave(128, -2).repeat_interleave(128, -1)
            found[name] = it.float() * scales[..., : it.shape[-2], : it.shape[-1]]
    return found


def _answers(model: torch.nn.Module) -> bool:
    tokens = torch.arange(3, 11)[None]
    with torch.no_grad(), suppress(Exception):
        model(input_ids=tokens, **{"decoder_input_ids": tokens} if model.config.is_encoder_decoder else {})
        return True
    return False


def opened(model: torch.nn.Module, folder: Path, *, dequantised: bool) -> torch.nn.Module:
    """By default, transformers keeps a checkpoint quantised. With the method `fp8`, that takes a GPU."""
    load = type(model).from_pretrained
    if "compressed-tensors" not in (folder / "config.json").read_text():
        with (
            mock.patch.object(FineGrainedFP8HfQuantizer, "validate_environment")
            if not dequantised
            else nullcontext()
        ):
            return load(folder)
    if dequantised:
        return load(folder, quantization_config=transformers.CompressedTensorsConfig(dequantize=True))
    loaded = load(folder)
    # Its first forward pass unpacks it, unless the model needs other inputs.
    if not _answers(loaded):
        assert not (_answers(model) and _answers(opened(model, folder, dequantised=True))), (
            "its forward pass fails"
        )
        (loaded := load(folder)).hf_quantizer.compressor.decompress_model(loaded)
    return loaded


def errors(model: torch.nn.Module, folder: Path, *, dequantised: bool = True) -> dict[str, float]:
    """The relative error of each parameter after `from_pretrained`."""
    loaded = values(opened(model, folder, dequantised=dequantised))
    return {
        key: float((loaded[key].float() - it.float()).norm() / it.float().norm().clamp(min=1e-9))
        for key, it in model.state_dict().items()
    }


def as_a_dict(store, name: str, model: torch.nn.Module) -> tuple[dict, dict]:
    """The tensors and the config of its checkpoint."""
    with Publisher(store, name, model, names="checkpoint") as publisher:
        publisher.publish().wait(saved=False)
    config = copy.deepcopy(model.config)
    config.architectures, config.dtype = [type(model).__name__], model.dtype
    return {key: it.clone() for key, it in iter_weights(store, name)}, {
        "config.json": config.to_json_string()
    }


def export(store, name: str, source, preset, folder: Path, **options) -> str | None:
    """Says why there is no export. One that is refused is there as it was stored."""
    shutil.rmtree(folder, ignore_errors=True)
    try:
        with Publisher(store, name, source, quantize=preset, **options) as publisher:
            publisher.publish()
    except InvalidArgument as error:
        return f"refused: {error}"
    done = subprocess.run([*COMMAND, "export", name, folder], capture_output=True, text=True)
    if "--as-stored" in done.stderr and done.returncode:
        subprocess.run([*COMMAND, "export", name, folder, "--as-stored"], capture_output=True, check=True)
        return "as stored"
    done.check_returncode()
    return None


def fault(model: torch.nn.Module, folder: Path, preset: str, ways=(True, False)) -> str | None:
    """What is wrong with an export, if it is opened dequantised and by default."""
    for dequantised in ways:
        way = "dequantised" if dequantised else "by default"
        try:
            key, error = max(
                errors(model, folder, dequantised=dequantised).items(),
                key=lambda it: it[1] if it[1] >= 0 else math.inf,
            )
        except Exception as raised:
            return f"raises {way}: {raised!r}"
        if not error < (MAX_ERROR if "8" in preset else MAX_ERROR_IN_FOUR_BITS):
            return f"wrong {way}: {key} by {error:.3g}"
    return None


def _contents(folder: Path) -> tuple:
    """What a loader makes of a folder depends on nothing else."""
    if not folder.exists():
        return ()
    config = json.loads((folder / "config.json").read_text()).get("quantization_config")
    with safe_open(folder / "model.safetensors", "pt") as file:
        names = sorted(file.keys())
        return config, [
            (it, zlib.crc32(file.get_tensor(it).flatten().view(torch.uint8).numpy())) for it in names
        ]


def outcomes(store, name: str, folder: Path, family: str, presets) -> Iterator[tuple[str, str]]:
    """For each preset, what becomes of a model, and of its checkpoint as a dict if that is otherwise."""
    model, tensors, files = tiny(family), None, None
    for preset in presets:
        refusal, found = export(store, name, model, preset, folder, names="checkpoint"), _contents(folder)
        if not found:
            yield preset, refusal
            continue
        wrong = fault(model, folder, preset)
        yield (
            preset,
            (wrong or "right") if refusal is None else "as stored" if wrong else "refused needlessly",
        )
        tensors, files = (tensors, files) if tensors else as_a_dict(store, name, model)
        if (export(store, name, tensors, preset, folder, files=files), _contents(folder)) != (refusal, found):
            yield preset, "a dict differs"


def _format(preset: str) -> str:
    return PRESETS[preset].get("format", PRESETS[preset]["quant_method"])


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
            if refusal := export(store, name, model, preset, folder, names="checkpoint"):
                is_known = family in REFUSED or family in NOT_OPENED[_format(preset)]
                wrong |= {} if is_known else {(family, preset): refusal}
            elif found := fault(model, folder, preset, ways=[True]):
                wrong[family, preset] = found
            else:
                quantised = (it for it in store.info(name).tensors.values() if it.dtype == "f8_e4m3")
                wrong |= {(family, preset, it.name): "a router" for it in quantised if it.shape[0] == EXPERTS}
    assert not wrong, wrong
    assert len(unbuilt) < len(families) / 4, unbuilt


if __name__ == "__main__":
    with running(2), reshard.connect() as connected, tempfile.TemporaryDirectory() as place:
        for chosen in sys.argv[1:] or sorted(CLASSES):
            try:
                for row in outcomes(connected, "sweep", Path(place, "export"), chosen, PRESETS):
                    print("SWEPT", chosen, *(it.replace("\n", " ")[:200] for it in row), flush=True)
            except Exception as failure:
                print("SWEPT", chosen, "any", f"not built: {failure!r}".replace("\n", " ")[:200], flush=True)
