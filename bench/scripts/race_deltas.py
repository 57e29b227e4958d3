"""Races reshard's delta codec against ModelExpress's, and against XOR with zstd, on one real optimiser step.

It trains as `training_deltas.py` does, and saves the bf16 weights before and after the last step. It times
ModelExpress on them, and then runs the `changes` example of `reshard-plan`, which times the others. All
times are one thread's processor time. It needs `pip install --no-deps modelexpress zstandard`.
"""

import argparse
import importlib.metadata
import runpy
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch
import zstandard
from training_deltas import batches, bf16_bits, spread
from transformers import AutoModelForCausalLM

REPEATS = 7
# ModelExpress codes each tensor alone. Pieces of this size stand for the tensors.
PIECE_BYTES = 2 << 20


def train(options: argparse.Namespace, old: Path, new: Path) -> None:
    torch.set_num_threads(options.threads)
    model = AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.float32)
    spread(model)
    optimizer = torch.optim.Adam(model.parameters(), lr=options.learning_rate)
    for step, batch in enumerate(batches(options), start=1):
        if step == options.steps:
            bf16_bits(model).numpy().tofile(old)
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    bf16_bits(model).numpy().tofile(new)


def seconds(work: Callable[[slice], None], pieces: list[slice]) -> float:
    """The sum of each piece's best time."""
    best = [float("inf")] * len(pieces)
    for _ in range(REPEATS):
        for index, piece in enumerate(pieces):
            start = time.thread_time()
            work(piece)
            best[index] = min(best[index], time.thread_time() - start)
    return sum(best)


def race_modelexpress(old: np.ndarray, new: np.ndarray) -> None:
    # Importing the package would need gRPC and more, which its codec doesn't.
    source = importlib.metadata.distribution("modelexpress").locate_file("modelexpress_rl/utils.py")
    codec = runpy.run_path(str(source))
    pieces = [slice(start, start + PIECE_BYTES) for start in range(0, len(old), PIECE_BYTES)]
    changes = np.count_nonzero(old.view(np.uint16) != new.view(np.uint16))
    frames: dict[int, np.ndarray] = {}

    def encode(piece: slice) -> None:
        delta, _ = codec["compute_delta"](new[piece], old[piece])
        if delta is not None:
            frames[piece.start] = codec["compress_delta"](delta)

    def patch(piece: slice) -> None:
        if piece.start in frames:
            old[piece] ^= np.frombuffer(zstandard.decompress(frames[piece.start]), np.uint8)

    for name, work in [("encode", encode), ("patch", patch)]:
        print(f"{'ModelExpress: ' + name:<36} {seconds(work, pieces) * 1e9 / len(old):.3f} s/GB")
    # Each XOR undoes the last, and REPEATS is odd.
    if not np.array_equal(old, new):
        raise SystemExit("ModelExpress's patch gave wrong bytes")
    size = sum(map(len, frames.values()))
    print(f"{'ModelExpress':<36} {size / changes:.3f} bytes a change, {size} in all", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the two states, which are reused if they are there")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--learning-rate", type=float, default=1e-5)
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--batch", type=int, default=2, help="passages per step")
    parser.add_argument("--tokens", type=int, default=128, help="tokens per passage")
    parser.add_argument("--threads", type=int, default=4, help="for training")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    old, new = options.folder / "old.bf16", options.folder / "new.bf16"
    if not new.exists():
        train(options, old, new)
    race_modelexpress(np.fromfile(old, np.uint8), np.fromfile(new, np.uint8))
    example = ["cargo", "run", "-q", "--release", "-p", "reshard-plan", "--example", "changes"]
    subprocess.run([*example, "files", old, new], check=True)


if __name__ == "__main__":
    main()
