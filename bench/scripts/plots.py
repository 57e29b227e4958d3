"""Redraws the plot of docs/reference/performance.md from its table. It needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).parents[2] / "docs/reference"


def table(heading: str) -> list[list[str]]:
    """The cells of each row of the page's table that starts with this heading."""
    page = (DOCS / "performance.md").read_text()
    lines = page[page.index(f"| {heading} |") :].split("\n\n")[0].splitlines()[2:]
    return [line.strip("| ").split(" | ") for line in lines]


def plot() -> None:
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "savefig.dpi": 110})
    rows = table("Changed")
    figure, axes = plt.subplots(figsize=(8, 3), layout="constrained")
    bars = axes.bar([row[0] for row in rows], [float(row[1]) for row in rows], 0.55, color="#7aa6d6")
    axes.bar_label(bars, fmt="%.1f")
    axes.set(xlabel="Elements changed, of 140 GB", ylabel="Sync time, s")
    figure.savefig(DOCS / "performance-changed.png")


if __name__ == "__main__":
    plot()
