"""A first `reshard up` that is interrupted."""

import os
import subprocess
from pathlib import Path

from known import known_bug

from .rig import COMMAND, FOLDER_VARIABLE, shell, until


@known_bug("up-interrupted-at-first-start")
def test_up_starts_in_a_folder_that_a_killed_up_had_begun():
    folder = Path(os.environ[FOLDER_VARIABLE])
    shim, slow_file = folder / "slowdisk.so", folder / "slow"
    shell(f"ip link set lo up; gcc -shared -fPIC -O2 -o {shim} {Path(__file__).parent}/slowdisk.c -ldl")
    # Slow syncs draw the moment out, so that the kill falls within it.
    slow_file.write_text("500")
    slowly = os.environ | {"LD_PRELOAD": str(shim), "SLOW_FILE": str(slow_file)}
    command = [*COMMAND, "up", "--json", "--dir", folder / "cluster"]

    first = subprocess.Popen(command, env=slowly)
    until((folder / "cluster/node-0/catalog/log.mark").exists, "the founder's log")
    first.kill()
    first.wait()
    second = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert '"url"' in second.stdout.readline()
