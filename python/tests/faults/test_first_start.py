"""A first `reshard up` that is interrupted, or short of descriptors."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from .rig import COMMAND, FOLDER_VARIABLE, shell, until


@pytest.mark.parametrize("made", ["node-0/catalog/log.mark", "admin.url"])
def test_up_starts_in_a_folder_that_a_killed_up_had_begun(made):
    folder = Path(os.environ[FOLDER_VARIABLE])
    shim, slow_file = folder / "slowdisk.so", folder / "slow"
    shell(f"ip link set lo up; gcc -shared -fPIC -O2 -o {shim} {Path(__file__).parent}/slowdisk.c -ldl")
    # Slow syncs draw the moment out, so that the kill falls within it.
    slow_file.write_text("500")
    slowly = os.environ | {"LD_PRELOAD": str(shim), "SLOW_FILE": str(slow_file)}
    command = [*COMMAND, "up", "--json", "--dir", folder / "cluster"]

    first = subprocess.Popen(command, env=slowly)
    until((folder / "cluster" / made).exists, made)
    first.kill()
    first.wait()
    second = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert '"url"' in second.stdout.readline()


def test_up_starts_more_nodes_than_its_soft_limit_has_descriptors_for():
    folder = Path(os.environ[FOLDER_VARIABLE])
    shell("ip link set lo up")
    command = [
        "prlimit",
        "--nofile=24:",
        *COMMAND,
        "up",
        "--json",
        "--nodes",
        "6",
        "--dir",
        folder / "cluster",
    ]
    assert '"url"' in subprocess.Popen(command, stdout=subprocess.PIPE, text=True).stdout.readline()


def test_up_leaves_a_cluster_that_has_lost_its_record_as_it_is():
    folder = Path(os.environ[FOLDER_VARIABLE]) / "cluster"
    shell("ip link set lo up")
    command = [*COMMAND, "up", "--json", "--nodes", "2", "--dir", folder]
    first = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    url = json.loads(first.stdout.readline())["url"]
    first.terminate()
    first.wait()
    (folder / "up.json").unlink()
    assert subprocess.run(command).returncode != 0
    assert (folder / "admin.url").read_text().strip() == url
