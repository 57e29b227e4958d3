"""What the trainer and the replicas share: the options, the task, and a digest of weights."""

import argparse
import hashlib
from collections.abc import Mapping

import torch
from torch.distributed.tensor import DTensor

#: One for each trainer rank. They are cut to equal length, so that no batch needs padding.
PROMPTS = [
    "A short story about a cat that sails:",
    "A few words on how rain forms in a cloud:",
    "My plan for a long walk in town is this:",
    "What I saw from my window last night was",
]
PROMPT_TOKENS = 8
NEW_TOKENS = 16
SAMPLES = 4
#: What a replica generates with one version: prompt, sample, token.
ROLLOUTS = (len(PROMPTS), SAMPLES, PROMPT_TOKENS + NEW_TOKENS)
#: The longest that one process waits for another, in seconds.
PATIENCE = 900


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Teach a language model to avoid the letter e.")
    parser.add_argument(
        "--model", default="HuggingFaceTB/SmolLM2-135M-Instruct", help="a Llama-style model or folder"
    )
    parser.add_argument("--steps", type=int, default=6, help="optimiser steps")
    parser.add_argument(
        "--join-at", type=int, default=3, help="the version at which the fused replica starts"
    )
    parser.add_argument("--learning-rate", type=float, default=1e-5)
    parser.add_argument("--name", help="the model's name in the store; run.py picks a new one")
    parser.add_argument("--fused", action="store_true", help="for replica.py: keep Q, K and V in one buffer")
    return parser.parse_args()


def reward(text: str) -> float:
    """The share of characters that are letters other than e."""
    return sum(character.isalpha() and character not in "eE" for character in text) / max(len(text), 1)


def digest(state: Mapping[str, torch.Tensor]) -> str:
    """SHA-256 of the whole bf16 weights. torch gathers and casts them, so the check is independent."""
    sha = hashlib.sha256()
    for name, tensor in sorted(state.items()):
        whole = tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
        sha.update(name.encode())
        sha.update(whole.detach().to(torch.bfloat16, copy=True).view(torch.int16).numpy().data)
    return sha.hexdigest()
