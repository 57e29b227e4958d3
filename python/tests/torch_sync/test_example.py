"""Runs examples/post_training with a small random model of the default one's architecture."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch

import reshard
from reshard.torch import iter_weights

RUN = Path(__file__).parents[3] / "examples" / "post_training" / "run.py"
STEPS, JOIN_AT, KILL_AFTER = 5, 3, 2


@pytest.fixture(scope="module")
def small_llama(tmp_path_factory) -> Path:
    from tokenizers import Tokenizer, decoders, models
    from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

    folder, vocabulary = tmp_path_factory.mktemp("llama"), {chr(32 + index): index for index in range(95)}
    tokenizer = Tokenizer(models.BPE(vocabulary, []))
    tokenizer.decoder = decoders.Fuse()
    PreTrainedTokenizerFast(tokenizer_object=tokenizer).save_pretrained(folder)
    sizes = {"hidden_size": 144, "intermediate_size": 192, "num_attention_heads": 9, "num_key_value_heads": 3}
    torch.manual_seed(0)
    config = LlamaConfig(
        vocab_size=95, num_hidden_layers=2, tie_word_embeddings=True, pad_token_id=0, **sizes
    )
    LlamaForCausalLM(config).save_pretrained(folder)
    return folder


@pytest.mark.parametrize("kill_a_store", [False, True])
def test_both_replicas_equal_the_trainer_after_every_step(own_cluster, small_llama, kill_a_store):
    options = {"model": small_llama, "name": "policy", "steps": STEPS, "join-at": JOIN_AT}
    command = [sys.executable, RUN, *(f"--{key}={value}" for key, value in options.items())]
    # On a busy machine, threads that spin for each other make the example many times slower.
    environment = {**os.environ, "PYTHONUNBUFFERED": "1", "OMP_WAIT_POLICY": "passive"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as example:
        seen = []
        for line in example.stdout:
            seen += re.findall(r"^version (\d+): weights (\w+) equal on ([a-z ]+);", line)
            if kill_a_store and line.startswith(f"version {KILL_AFTER}:"):
                # The first node is also the one that the ranks on this host talk to.
                own_cluster.kill(0)
    assert example.returncode == 0

    versions = range(1, STEPS + 2)
    expected = [(str(version), "plain and fused" if version >= JOIN_AT else "plain") for version in versions]
    assert [(version, replicas) for version, _, replicas in seen] == expected
    assert len({digest for _, digest, _ in seen}) == len(versions), "every step changes the weights"
    with reshard.connect(own_cluster.url) as store:
        assert store.info("policy").tensors["lm_head.weight"].alias_of == "model.embed_tokens.weight"
        assert {tensor.dtype for _, tensor in iter_weights(store, "policy")} == {torch.bfloat16}
