"""One tensor-parallel rank of a Llama in vLLM, on the CPU. It is never run, only loaded.

Usage: worker.py FOLDER MODEL RANK. FOLDER has the checkpoints 0, 1 and 2, and the store has the last two as
versions. It prints how many bytes the updates took.
"""

import os
import sys
from pathlib import Path
from unittest import mock

import torch
from vllm.config import VllmConfig, WeightTransferConfig, set_current_vllm_config
from vllm.distributed import init_distributed_environment, initialize_model_parallel
from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor.model_loader import get_model
from vllm.model_executor.models.transformers import TransformersForCausalLM

import reshard.vllm


# The published wheel is a CUDA build, without the kernels that vLLM's CPU platform would run the model with.
@mock.patch("vllm.triton_utils.HAS_TRITON", True)
def configure(checkpoint: Path) -> VllmConfig:
    return EngineArgs(
        model=str(checkpoint),
        dtype="bfloat16",
        tensor_parallel_size=2,
        skip_tokenizer_init=True,
        enforce_eager=True,
        weight_transfer_config=WeightTransferConfig(backend="reshard"),
    ).create_engine_config()


def load_awkwardly(model: torch.nn.Module, weights, load=TransformersForCausalLM.load_weights) -> set[str]:
    """Adds what other architectures' loaders do: arithmetic, which can't be planned, and interleaving."""
    interleaved = set()

    def others():
        for name, weight in weights:
            if name.endswith("input_layernorm.weight"):
                model.get_parameter(name).data.view(-1, 2).copy_(weight.view(2, -1).t())
                interleaved.add(name)
            else:
                yield name, weight + 1 if name == "model.norm.weight" else weight

    return load(model, others()) | interleaved


def cold_start(config: VllmConfig) -> torch.nn.Module:
    with set_current_vllm_config(config):
        return get_model(vllm_config=config)


@mock.patch("vllm.model_executor.layers.utils.dispatch_cpu_unquantized_gemm", lambda *_, **__: None)
def main(folder: Path, name: str, rank: int) -> None:
    for _ in range(2):
        reshard.vllm.register()
    direct = os.environ["VLLM_RELOAD_MODE"] == "direct"
    if direct:
        TransformersForCausalLM.load_weights = load_awkwardly
    config = configure(folder / "0")
    with set_current_vllm_config(config):
        init_distributed_environment(2, rank, f"file://{folder}/{name}", rank, "gloo")
        initialize_model_parallel(2)
    model = cold_start(config)
    engine = WeightTransferEngineFactory.create_engine(
        config.weight_transfer_config, config, torch.device("cpu"), model
    )
    engine.init_transfer_engine(engine.parse_init_info({"model": name}))
    store = engine._session[0]
    for version in (1, 2):
        expected = dict(cold_start(configure(folder / str(version))).named_parameters())
        assert expected and all(it.numel() for it in expected.values())
        assert not any(torch.equal(it, expected[key]) for key, it in model.named_parameters())
        before = store.traffic().received
        with set_current_vllm_config(config):
            engine.start_weight_update()
            # `update_weights` is these two calls and then `torch.accelerator.synchronize`, which needs a GPU.
            engine.receive_weights(engine.parse_update_info({"version": version}))
            engine.finish_weight_update()
        assert all(torch.equal(it, expected[key]) for key, it in model.named_parameters())
    assert not direct or (engine._load._whole and engine._load._copies)
    print(f"received {store.traffic().received - before}")
    engine.shutdown()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
