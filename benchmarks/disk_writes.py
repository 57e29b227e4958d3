"""Time each way of writing extent files: `python3 benchmarks/disk_writes.py target/release/reshard`."""

import json
import os
import statistics
import subprocess
import sys
import tempfile

# The late reader leaves the stores idle for a moment between versions, as a training step does.
LARGE = {
    "name": "disk-writes",
    "versions": 9,
    "tensors": [
        {"name": "t.{i}", "count": 48, "shape": [2048, 2048], "dtype": "bf16"},
        {"name": "bias", "shape": [1024], "dtype": "f32"},
    ],
    "writers": {"mesh": [16], "rules": [{"match": "*", "placements": ["S0"]}]},
    "readers": [
        {"name": "late", "mesh": [1], "start_delay_ms": 700, "rules": [{"match": "bias", "placements": ["R"]}]}
    ],
}


def later_versions(variant: str, *arguments: str) -> list[dict]:
    environment = {**os.environ, "RESHARD_DISK_WRITES": variant}
    report = subprocess.check_output([sys.argv[1], "bench", "--json", *arguments], env=environment)
    return json.loads(report)["versions"][1:]


with tempfile.NamedTemporaryFile("w", suffix=".json") as large:
    json.dump(LARGE, large)
    large.flush()
    for variant in ["direct", "buffered", "direct,unprepared", "direct,new", "buffered,new"]:
        versions = later_versions(variant, large.name)
        commits = " ".join(f"{version['commit_s'] * 1e3:.0f}" for version in versions)
        cpu = statistics.median(version["cpu_s"]["voter"] for version in versions)
        print(f"{variant}: commit ms {commits}; stores' CPU {cpu:.2f} s", flush=True)
for variant in ["direct", "buffered", "direct,new", "buffered,new"]:
    versions = later_versions(variant, "small-version", "--versions", "201")
    syncs = sorted(version["sync_s"] * 1e3 for version in versions)
    commit = statistics.median(version["commit_s"] * 1e3 for version in versions)
    print(f"{variant}: 4 KiB commit {commit:.2f}, sync {syncs[99]:.2f}, p99 {syncs[197]:.2f}, worst {syncs[-1]:.2f} ms")
