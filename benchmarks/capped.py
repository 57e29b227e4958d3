"""The runs behind docs/performance.md: `sudo python3 benchmarks/capped.py RESHARD [CASE ...]`.

Each case runs once and prints one line, with a figure for each version. A case that is a number, such as
0.1, is halvard-delta with that share of its elements changed.

`python benchmarks/capped.py --plot` redraws that page's plots from its tables. It needs matplotlib.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parent.parent
CAPPED = "--link-mbit 375"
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
DETAILED = {"halvard", "plain", "baseline"}
HOSTS_BOUND_S = 2000 * 256 * 16 * 2 * 8 / 25e6


def bench(reshard: str, case: str) -> subprocess.CompletedProcess[str]:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        if case in CASES:
            arguments = CASES[case].split()
        else:
            workload = json.loads((ROOT / "workloads/halvard-delta.json").read_text())
            json.dump(workload | {"changed_fraction": float(case), "versions": 2}, file)
            file.flush()
            arguments = [file.name, *CAPPED.split()]
        return subprocess.run([reshard, "bench", "--json", *arguments], capture_output=True, text=True)


def summary(report: dict[str, Any], detailed: bool) -> str:
    versions = report["versions"]

    def each(field: str, unit: float = 1, digits: int = 3) -> str:
        return "/".join("-" if v[field] is None else f"{v[field] / unit:.{digits}f}" for v in versions)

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
            "cpu",
            *(f"{kind} {seconds:.1f}" for kind, seconds in versions[-1].get("cpu_s", {}).items()),
        ]
    return " ".join(parts)


def measure(reshard: str, cases: list[str]) -> None:
    for case in cases:
        began = time.monotonic()
        run = bench(reshard, case)
        line = summary(json.loads(run.stdout), case in DETAILED) if run.stdout else run.stderr[:200]
        print(f"{case} ({time.monotonic() - began:.0f}s, exit {run.returncode}): {line}", flush=True)


def table(heading: str) -> list[tuple[str, list[float]]]:
    """Each row of the page's table that starts with this heading: its label, and its other cells' numbers."""
    page = (ROOT / "docs/performance.md").read_text()
    lines = page[page.index(f"| {heading} |") :].split("\n\n")[0].splitlines()[2:]
    rows = [line.strip("| ").replace("`", "").split(" | ", 1) for line in lines]
    return [(label, [float(n) for n in re.findall(r"\d+\.\d+", rest)]) for label, rest in rows]


def plot() -> None:
    import matplotlib.pyplot as plt

    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "savefig.dpi": 110})

    cases = table("Case")[::-1]
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="constrained")
    for row, (_, (bound, median, worst, _, target, *_)) in enumerate(cases):
        marks = [
            axes.barh(row, median / bound, 0.55, color="#7aa6d6"),
            *axes.plot(worst / bound, row, "k.", label="worst"),
            *axes.plot(target, row, "|", color="#c0392b", markersize=20, markeredgewidth=2),
        ]
        axes.text(0.02, row, f"{median:.2f} s", va="center")
    axes.axvline(1, color="grey", linestyle="--")
    axes.set_yticks(range(len(cases)), [label for label, _ in cases])
    axes.set_xlabel("Sync time over the link bound, at 375 Mbit/s")
    figure.legend(marks, ["median", "worst", "target"], loc="outside upper right", ncols=3, frameon=False)
    figure.savefig(ROOT / "docs/performance-bounds.png")

    shares, syncs = zip(*((float(share.rstrip("%")), row[0]) for share, row in table("Changed")), strict=True)
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="constrained")
    axes.plot(shares, syncs, "o-", label="halvard at 375 Mbit/s")
    axes.axhline(cases[-1][1][0], color="grey", linestyle="--", label="link bound of a full transfer")
    axes.set(xscale="log", ylim=(0, None), xlabel="Elements changed", ylabel="Sync time, s")
    axes.set_xticks(shares, [f"{share:g}%" for share in shares])
    axes.minorticks_off()
    axes.legend(loc="center left", frameon=False)
    figure.savefig(ROOT / "docs/performance-deltas.png")

    hosts, syncs = zip(*((int(n), sync) for n, row in table("Reader hosts") for sync in row), strict=True)
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="constrained")
    axes.plot(hosts, syncs, "o", label="one version at 25 Mbit/s, all hosts on 32 cores")
    axes.axhline(HOSTS_BOUND_S, color="grey", linestyle="--", label="link bound")
    axes.set(xscale="log", ylim=(0, max(syncs) + 1), xlabel="Reader hosts", ylabel="Sync time, s")
    axes.set_xticks(sorted(set(hosts)), [str(n) for n in sorted(set(hosts))])
    axes.minorticks_off()
    axes.legend(loc="upper left", frameon=False)
    figure.savefig(ROOT / "docs/performance-hosts.png")


if __name__ == "__main__":
    if sys.argv[1] == "--plot":
        plot()
    else:
        measure(sys.argv[1], sys.argv[2:] or list(CASES))
