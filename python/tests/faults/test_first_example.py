"""It runs in namespaces of its own, which end the cluster that the example leaves running."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from .rig import FOLDER_VARIABLE, PATIENCE, shell


def test_the_first_example_of_the_commands_runs_as_typed():
    page = Path(__file__).parents[3] / "docs/reference/commands.md"
    example = re.search(r"```sh\n(.*?)```", page.read_text(), re.DOTALL)[1]
    folder = Path(os.environ[FOLDER_VARIABLE])
    (folder / "gpt2").mkdir()
    save_file({"w": np.arange(8.0)}, folder / "gpt2/model.safetensors")
    shell("ip link set lo up")
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    subprocess.run(["bash", "-ec", example], cwd=folder, env=environment, check=True, timeout=PATIENCE)
    assert load_file(folder / "copy.safetensors")["w"].tolist() == list(range(8))
