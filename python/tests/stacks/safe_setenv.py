"""Keeps Ray's workers from crashing as they start. `safe_setenv.c` says why they would."""

import os
import subprocess
from pathlib import Path


def preload(folder: str) -> None:
    """Build the library in `folder`, for each process that this one starts from now on."""
    source, library = Path(__file__).with_suffix(".c"), os.path.abspath(f"{folder}/safe_setenv.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    os.environ["LD_PRELOAD"] = ":".join(filter(None, [library, os.environ.get("LD_PRELOAD")]))
