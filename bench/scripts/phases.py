"""One line for each run of `reshard bench`: the median and the worst of each phase, after the first version.

python3 bench/scripts/phases.py RESHARD 'bulk --tls' 'small-version --versions 201'
"""

import json
import shlex
import statistics
import subprocess
import sys

PHASES = {"sync": "sync_s", "block": "trainer_blocked_s", "pause": "reader_pause_s"}

for run in sys.argv[2:]:
    report = json.loads(subprocess.check_output([sys.argv[1], "bench", "--json", *shlex.split(run)]))
    first, *later = report["versions"]
    times = {name: [it[field] * 1e3 for it in later] for name, field in PHASES.items()}
    phases = ", ".join(f"{name} {statistics.median(it):.1f}/{max(it):.1f}" for name, it in times.items())
    cpu = {role: statistics.median(it["cpu_s"].get(role, 0) for it in later) for role in later[-1]["cpu_s"]}
    roles = " ".join(f"{role} {seconds:.2f}" for role, seconds in cpu.items() if seconds)
    print(f"{report['workload']}: {phases} ms; first {first['sync_s']:.2f} s; CPU-s {roles}", flush=True)
