"""Redraws the plots of docs/reference/performance.md from its tables. It needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).parents[2] / "docs/reference"


def table(heading: str) -> list[list[str]]:
    """The cells of each row of the page's table that starts with this heading."""
    page = (DOCS / "performance.md").read_text()
    lines = page[page.index(f"| {heading} |") :].split("\n\n")[0].splitlines()[2:]
    return [line.strip("| ").split(" | ") for line in lines]


def plot_changed() -> None:
    rows = table("Changed")
    figure, axes = plt.subplots(figsize=(8, 3), layout="constrained")
    bars = axes.bar([row[0] for row in rows], [float(row[1]) for row in rows], 0.55, color="#7aa6d6")
    axes.bar_label(bars, fmt="%.1f")
    axes.set(xlabel="Elements changed, of 140 GB", ylabel="Sync time, s")
    figure.savefig(DOCS / "performance-changed.png")


def plot_systems() -> None:
    """A bar ends at the quickest run's median, and its paler part at the slowest's."""
    rows = table("System")[::-1]
    figure, panels = plt.subplots(1, 2, figsize=(8, 2.4), sharey=True, layout="constrained")
    for axes, workload, column in zip(panels, ("columns", "bulk"), (1, 3), strict=True):
        names, cells = [row[0] for row in rows], [row[column] for row in rows]
        least, most = zip(*(map(float, it.split(" to ")) for it in cells), strict=True)
        axes.bar_label(axes.barh(names, most, 0.6, color="#cfdff0"), cells, padding=3)
        axes.barh(names, least, 0.6, color="#7aa6d6")
        axes.set(xlabel=f"Sync time of {workload}, s", xlim=(0, 1.4 * max(most)))
    figure.savefig(DOCS / "performance-systems.png")


if __name__ == "__main__":
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "savefig.dpi": 110})
    plot_changed()
    plot_systems()
