"""Runs examples/fleet/mixture.py, whose replicas are in the environment of `scripts/stacks`."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]


# Two engines and two ranks of Megatron start, which takes minutes on two cores.
@pytest.mark.timeout(1800)
def test_vllm_and_sglang_give_the_probabilities_of_a_mixture_that_megatron_trains():
    command = [ROOT / "scripts/stacks", "run", "vllm", "python", "examples/fleet/mixture.py"]
    output = subprocess.check_output(command, text=True)
    found = re.findall(
        r"^step (\d): (\w+) .* is (\S+) from the trainer, and (\S+) from", output, re.MULTILINE
    )
    assert [it[:2] for it in found] == [(step, engine) for step in "012" for engine in ("vLLM", "SGLang")]
    # A replica that had missed a step would be as far off as the second number. The answers are sampled,
    # so the bound lies well between the first, about 0.005, and the least of 900 simulated second ones, 0.2.
    assert all(float(now) < 0.04 < float(stale) for _, _, now, stale in found), output
