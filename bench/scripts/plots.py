"""Redraws the plots of journal/earlier-measurements.md from its tables. It needs matplotlib."""

import re
from pathlib import Path

import matplotlib.pyplot as plt

ROOT = Path(__file__).parents[2]
HOSTS_BOUND_S = 2000 * 256 * 64 * 2 * 8 / 100e6


def table(heading: str) -> list[tuple[str, list[float]]]:
    """Each row of the page's table that starts with this heading: its label, and its other cells' numbers."""
    page = (ROOT / "journal/earlier-measurements.md").read_text()
    lines = page[page.index(f"| {heading} |") :].split("\n\n")[0].splitlines()[2:]
    rows = [line.strip("| ").replace("`", "").split(" | ", 1) for line in lines]
    return [(label, [float(n) for n in re.findall(r"\d+\.\d+", rest)]) for label, rest in rows]


def plot() -> None:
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
    figure.savefig(ROOT / "journal/performance-bounds.png")

    shares, syncs = zip(*((float(share.rstrip("%")), row[0]) for share, row in table("Changed")), strict=True)
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="constrained")
    axes.plot(shares, syncs, "o-", label="halvard at 375 Mbit/s")
    axes.axhline(cases[-1][1][0], color="grey", linestyle="--", label="link bound of a full transfer")
    axes.set(xscale="log", ylim=(0, None), xlabel="Elements changed", ylabel="Sync time, s")
    axes.set_xticks(shares, [f"{share:g}%" for share in shares])
    axes.minorticks_off()
    axes.legend(loc="center left", frameon=False)
    figure.savefig(ROOT / "journal/performance-deltas.png")

    hosts, syncs = zip(*((int(n), sync) for n, row in table("Reader hosts") for sync in row), strict=True)
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="constrained")
    axes.plot(hosts, syncs, "o", label="one version at 100 Mbit/s, on separate machines")
    axes.axhline(HOSTS_BOUND_S, color="grey", linestyle="--", label="link bound")
    axes.set(xscale="log", ylim=(0, max(syncs) + 1), xlabel="Reader hosts", ylabel="Sync time, s")
    axes.set_xticks(sorted(set(hosts)), [str(n) for n in sorted(set(hosts))])
    axes.minorticks_off()
    axes.legend(loc="lower left", frameon=False)
    figure.savefig(ROOT / "journal/performance-hosts.png")


if __name__ == "__main__":
    plot()
