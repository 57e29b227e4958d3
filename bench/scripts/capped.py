"""Runs on capped links: `sudo python3 bench/scripts/capped.py RESHARD [CASE ...]`.

Each case runs once and prints one line, with a figure for each version. Besides those in CASES, there are:

- `changed-F`: halvard-delta with the share F of its elements changed;
- `hosts-N`: a 16 MB model read by N hosts;
- `moe-N`: moe with N reader hosts, and `moe-N-tenth`, which cuts the same bytes into a tenth of the tensors.

`CASE@M` runs a case at M Mbit/s.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
CAPPED = "--link-mbit 375"
CROWDED = "--versions 3 --node-arg --threads=2"
CASES = {
    "halvard": f"halvard {CAPPED} --versions 3",
    "plain": f"halvard {CAPPED} --versions 3 --plain",
    "delta": f"halvard-delta {CAPPED} --versions 3",
    "llama70b": f"llama70b {CAPPED} --versions 3",
    "columns": f"columns {CAPPED} --versions 3",
    "incast": f"halvard {CAPPED} --versions 3 --stores 4",
    "hot-shard": f"hot-shard {CAPPED} --versions 3 --no-stagers",
    "no-delta": f"halvard {CAPPED} --versions 3 --no-delta",
    "uncapped": "halvard --versions 4",
    "uncapped-no-delta": "halvard --versions 4 --no-delta",
    "disjoint": "disjoint --versions 2",
    "baseline": f"halvard {CAPPED} --versions 2",
}
DETAILED = ("halvard", "plain", "baseline", "hosts", "moe")


def built_in(name: str) -> Any:
    return json.loads((ROOT / f"bench/workloads/{name}.json").read_text())


def variant(case: str) -> tuple[Any, str]:
    """A workload that is made from a built-in one, and its options."""
    match case.split("-"):
        case ["changed", share]:
            return built_in("halvard-delta") | {"changed_fraction": float(share)}, f"{CAPPED} --versions 2"
        case ["hosts", hosts]:
            workload = built_in("halvard")
            workload["tensors"][0]["shape"] = [256, 16]
            workload["readers"] = [workload["readers"][0] | {"mesh": [int(hosts), 8]}]
            return workload, f"--link-mbit 25 {CROWDED}"
        case ["moe", hosts, *tenth]:
            workload = built_in("moe")
            workload["readers"][0]["mesh"][0] = int(hosts) // 2
            for tensors in workload["tensors"] if tenth else []:
                tensors["count"] //= 10
                tensors["shape"][0] *= 10
            return workload, f"--link-mbit 54 {CROWDED}"
    raise SystemExit(f"there is no case {case!r}")


def bench(reshard: str, case: str) -> subprocess.CompletedProcess[str]:
    case, _, mbit = case.partition("@")
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        if case in CASES:
            arguments = CASES[case].split()
        else:
            workload, options = variant(case)
            json.dump(workload, file)
            file.flush()
            arguments = [file.name, *options.split()]
        if mbit:
            arguments[arguments.index("--link-mbit") + 1] = mbit
        return subprocess.run([reshard, "bench", "--json", *arguments], capture_output=True, text=True)


def summary(report: dict[str, Any], detailed: bool) -> str:
    versions = report["versions"]

    def each(field: str, unit: float = 1, digits: int = 3) -> str:
        return "/".join("-" if v.get(field) is None else f"{v[field] / unit:.{digits}f}" for v in versions)

    parts = [
        f"sync {each('sync_s')} bound {report['bound_s'] or 0:.2f} commit {each('commit_s', digits=2)}",
        f"received {each('received_bytes', versions[-1]['needed_bytes'], 4)}",
        f"sent {each('store_sent_bytes', report['model_bytes'], 2)}",
        f"stager {report['peak_memory_bytes'].get('stager', 0) / 1e6:.0f}MB",
        f"wrong {report['wrong_bytes']} failed {report['failed_reads']}",
    ]
    if detailed:
        parts += [
            f"to-last {each('commit_to_last_s', digits=2)}",
            f"catalog {each('catalog_messages', digits=0)} kB {each('catalog_bytes', 1e3, 0)}",
            f"blocked-ms {each('trainer_blocked_s', 1e-3, 0)} pause-ms {each('reader_pause_s', 1e-3, 0)}",
            f"open {report['open_writers_s']:.1f} leader-cpu {each('leader_cpu_s', digits=2)} cpu",
            *(f"{kind} {seconds:.1f}" for kind, seconds in versions[-1].get("cpu_s", {}).items()),
        ]
    return " ".join(parts)


def measure(reshard: str, cases: list[str]) -> None:
    for case in cases:
        began = time.monotonic()
        run = bench(reshard, case)
        line = summary(json.loads(run.stdout), case.startswith(DETAILED)) if run.stdout else run.stderr[:200]
        print(f"{case} ({time.monotonic() - began:.0f}s, exit {run.returncode}): {line}", flush=True)


if __name__ == "__main__":
    measure(sys.argv[1], sys.argv[2:] or list(CASES))
