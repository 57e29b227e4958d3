"""The adapter against vLLM's real loaders. `scripts/check` runs this in an environment that has vLLM."""

import importlib.util
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from reshard.torch import Publisher

pytestmark = pytest.mark.skipif(importlib.util.find_spec("vllm") is None, reason="vLLM isn't installed")


def llama(seed: int) -> torch.nn.Module:
    from transformers import LlamaConfig, LlamaForCausalLM

    torch.manual_seed(seed)
    # One KV head, so that both ranks need the same one.
    sizes = {"hidden_size": 256, "intermediate_size": 512, "num_attention_heads": 4, "num_key_value_heads": 1}
    model = LlamaForCausalLM(
        LlamaConfig(vocab_size=1000, num_hidden_layers=2, tie_word_embeddings=True, **sizes)
    )
    for parameter in model.parameters():
        torch.nn.init.normal_(parameter)
    return model


@pytest.mark.parametrize(("mode", "share"), [("direct", (0.5, 0.6)), ("layerwise", (1.0, 1.3))])
def test_an_update_equals_a_cold_start(cluster, store, model, tmp_path, mode, share):
    for version in range(3):
        trainer = llama(version)
        trainer.save_pretrained(tmp_path / str(version))
        if version:
            with Publisher(store, model, trainer) as publisher:
                publisher.publish()
    environment = {
        **os.environ,
        "VLLM_TARGET_DEVICE": "cpu",
        "VLLM_RELOAD_MODE": mode,
        "GLOO_SOCKET_IFNAME": "lo",
        "VLLM_HOST_IP": "127.0.0.1",
        "RESHARD_URL": cluster.url,
        # Without a node, every byte crosses the client's own counters.
        "RESHARD_SOCKET": str(tmp_path / "none"),
    }
    command = [sys.executable, Path(__file__).with_name("worker.py"), tmp_path, model]
    ranks = [
        subprocess.Popen([*command, rank], env=environment, stdout=subprocess.PIPE, text=True)
        for rank in "01"
    ]
    try:
        for rank in ranks:
            output, _ = rank.communicate(timeout=300)
            assert rank.returncode == 0, output
            received = int(re.findall(r"^received (\d+)$", output, re.MULTILINE)[0])
            assert share[0] <= received / store.info(model).nbytes <= share[1]
    finally:
        for rank in ranks:
            rank.kill()
