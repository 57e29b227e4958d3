"""Lets the published vLLM and verl run without a GPU. `scripts/stacks` installs it beside them.

Nothing here touches how they load, reload or send weights.
"""

import sys
from importlib.metadata import version
from pathlib import Path


def vllm_platform() -> str:
    """The entry point that tells vLLM what it runs on."""
    return "on_cpus.vllm.Platform"


def kernels() -> Path:
    """Where the CPU kernels of the vLLM on Python's path are kept."""
    return Path(sys.prefix) / "kernels" / f"vllm-{version('vllm')}.so"
