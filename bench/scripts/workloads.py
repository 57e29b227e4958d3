"""One line for each untuned workload, on capped links: `sudo python3 bench/scripts/workloads.py RESHARD`."""

import json
import subprocess
import sys

CAPPED = ["--link-mbit", "375"]
RUNS = [
    ["many-groups", *CAPPED],
    ["overlapping", *CAPPED],
    ["replicas", *CAPPED],
    ["experts", *CAPPED],
    ["pipeline-stages", *CAPPED],
    ["tp2-and-tp4", *CAPPED],
    ["frozen-layers", *CAPPED],
    ["hot-layers", *CAPPED],
    ["come-and-go", *CAPPED],
    ["late-readers", *CAPPED],
    ["old-version", *CAPPED],
    ["one-writer", *CAPPED],
    ["tiny-tensors", *CAPPED],
    ["hot-tensors", *CAPPED],
    ["disturbed", *CAPPED],
    ["narrow-columns", "--node-arg=--store-memory=64MiB", "--no-stagers"],
]

for arguments in RUNS:
    report = json.loads(subprocess.check_output([sys.argv[1], "bench", "--json", *arguments]))
    last = report["versions"][-1]
    syncs = " ".join(f"{version['healthy_sync_s']:.2f}" for version in report["versions"])
    groups = " ".join(f"{name} {took:.2f}" for name, took in last["groups"].items())
    sent, peak = last["store_sent_bytes"] / report["model_bytes"], report["peak_memory_bytes"]["voter"] >> 20
    print(f"{arguments[0]}: sync {syncs}; {groups}; stores sent {sent:.1f}x, took {peak} MiB", flush=True)
