"""A mixture of experts in a real `vllm serve`, whose kernel for CPUs reads the experts padded and packed."""

import pytest
from safetensors.torch import load_file, save_file

from . import trainers
from .models import qwen3_vl_moe, save
from .server import serving

PROMPT = [5, 17, 400]


# Each of two ranks pads its 48 of 96 inner units to 64.
@pytest.mark.parametrize(
    ("inner", "ranks", "mode"), [(96, 2, "direct"), (96, 2, "layerwise"), (128, 1, "direct")]
)
def test_a_mixture_answers_as_each_version(cluster, model, tmp_path, monkeypatch, inner, ranks, mode):
    monkeypatch.setenv("VLLM_RELOAD_MODE", mode)
    save(trainer := qwen3_vl_moe(0, inner).eval(), tmp_path)
    # vLLM starts only from the layout of the model's published files.
    tensors = load_file(file := tmp_path / "model.safetensors")
    released = {name: it.mT.contiguous() if ".experts." in name else it for name, it in tensors.items()}
    save_file(released, file, {"format": "pt"})
    with serving(tmp_path, "--tensor-parallel-size", str(ranks), "--language-model-only") as server:
        cold, first = server.checksums(), server.answer(PROMPT)
        engine = trainers.engine(0, server.url, model, trainer)
        try:
            for seed in (0, 1, 0):
                trainer.load_state_dict(qwen3_vl_moe(seed, inner).state_dict())
                engine.send_weights()
                assert (server.checksums() == cold) == (server.answer(PROMPT) == first) == (seed == 0)
                assert server.answers_as(trainer, PROMPT)
        finally:
            engine.shutdown()
