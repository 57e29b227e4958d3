"""Time repair after a store is lost.

sudo python3 bench/scripts/repair.py RESHARD bench/workloads/halvard.json
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RESHARD, WORKLOAD = sys.argv[1:]
LOST_STORE = 5
LIMIT_S = 60


def node(folder: Path, store: int) -> str | None:
    """The process id of a store, while it runs."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            command = (process / "cmdline").read_bytes()
            if bytes(folder) in command and f"/data/trainer-{store}\0--socket".encode() in command:
                return process.name
    return None


def short_of_copies(folder: Path) -> int:
    (url,) = folder.glob("*/data/trainer-0/admin.url")
    command = ["nsenter", "--net", f"--target={node(folder, 0)}", RESHARD, "status", "--json"]
    status = json.loads(subprocess.check_output(command, env={**os.environ, "RESHARD_URL": url.read_text()}))
    return int(
        status["extents_with_one_copy"] + status["extents_with_no_copy"] + status["extents_unreported"]
    )


def time_repair(folder: Path, bench: subprocess.Popen[bytes]) -> None:
    for running in [True, False]:
        while bool(node(folder, LOST_STORE)) != running and bench.poll() is None:
            time.sleep(0.2)
    killed, most = time.monotonic(), 0
    while time.monotonic() - killed < LIMIT_S:
        most = max(most, short := short_of_copies(folder))
        if most and not short:
            print(f"{most} extents have two copies again {time.monotonic() - killed:.1f} s after the kill")
            return
        time.sleep(0.2)
    sys.exit(f"two copies aren't back after {LIMIT_S} s")


workload = json.loads(Path(WORKLOAD).read_text())
kill = {"phase": "fetch", "at": 0.5, "action": "kill", "node": LOST_STORE, "for_ms": 2000 * LIMIT_S}
workload["faults"] = [{"version": workload["versions"], **kill}]
with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
    Path(scratch, "w.json").write_text(json.dumps(workload))
    arguments = ["bench", f"{scratch}/w.json", "--link-mbit", "375", "--dir", scratch]
    with subprocess.Popen([RESHARD, *arguments]) as benchmark:
        try:
            time_repair(Path(scratch), benchmark)
        finally:
            benchmark.terminate()
