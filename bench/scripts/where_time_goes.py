"""Where a sync's time goes, on separate machines that each have one host of `reshard bench`.

    where_time_goes.py sample FILE               on every machine, while the benchmark runs
    where_time_goes.py table TIMES REPORT FILE...   the machines' files, in the order of --machines

TIMES and REPORT are the benchmark's --times and --report, with --probe. The machines' clocks must agree.
"""

import bisect
import json
import statistics
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

PERIOD_S = 0.05
# After the time, a sample has these counters. The first five are in processor seconds.
COUNTERS = ("busy", "idle", "stolen", "node", "ranks", "received", "sent", "disk_s")
PHASES = ("returned_s", "committed_s", "staged_s", "applied_s")
# A resource that is used this much is what a machine waits for.
FULL = 0.7


def processes() -> dict[int, str]:
    """The ids of the benchmark's nodes and ranks."""
    kinds = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = path.read_text().split("\0")[1:2]
        except OSError:
            continue
        if words in (["node"], ["bench-worker"]):
            kinds[int(path.parent.name)] = "node" if words == ["node"] else "ranks"
    return kinds


def sample(path: str) -> None:
    used: dict[str, dict[int, float]] = {"node": {}, "ranks": {}}
    with open(path, "w", buffering=1) as out:
        while True:
            kinds = processes()
            for _ in range(20):
                for pid, kind in kinds.items():
                    try:
                        used[kind][pid] = time.clock_gettime(~pid << 3 | 2)
                    except OSError:
                        continue
                ticks = [int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9]]
                links = [
                    it.split()[1:]
                    for it in Path("/proc/net/dev").read_text().splitlines()[2:]
                    if "lo:" not in it
                ]
                disks = [int(it.split()[12]) for it in Path("/proc/diskstats").read_text().splitlines()]
                row = [time.time(), sum(ticks[:3] + ticks[5:7]), ticks[3] + ticks[4], ticks[7]]
                row += [sum(used["node"].values()), sum(used["ranks"].values())]
                # A tunnel's bytes show on two interfaces.
                row += [max(int(it[column]) for it in links) for column in (0, 8)] + [max(disks) / 1000]
                print(*(round(it, 3) for it in row), file=out)
                time.sleep(PERIOD_S)


class Machine:
    def __init__(self, path: str, rates: dict[str, float]) -> None:
        lines = Path(path).read_text().splitlines()[:-1]
        self.rows = [[float(it) for it in line.split()] for line in lines]
        self.rates = rates

    def at(self, moment: float) -> list[float]:
        after = min(max(bisect.bisect(self.rows, moment, key=lambda it: it[0]), 1), len(self.rows) - 1)
        old, new = self.rows[after - 1 : after + 1]
        share = (moment - old[0]) / (new[0] - old[0])
        return [a + share * (b - a) for a, b in zip(old[1:], new[1:], strict=True)]

    def growth(self, start: float, end: float) -> dict[str, float]:
        return {name: b - a for name, a, b in zip(COUNTERS, self.at(start), self.at(end), strict=True)}

    def state(self, start: float, end: float) -> str:
        grown, length = self.growth(start, end), end - start
        if grown["busy"] + grown["stolen"] >= FULL * length * self.rates["cores"]:
            return "computing"
        if max(grown["received"], grown["sent"]) >= FULL * length * self.rates["link"]:
            return "sending"
        return "on disk" if grown["disk_s"] >= FULL * length else "waiting"

    def states(self, start: float, end: float) -> dict[str, float]:
        count = max(1, round((end - start) / (2 * PERIOD_S)))
        step = (end - start) / count
        seen = [self.state(start + it * step, start + (it + 1) * step) for it in range(count)]
        return {it: seen.count(it) / count for it in ("computing", "sending", "on disk", "waiting")}


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def phase_figures(version: dict[str, Any], phase: str, machines: list[Machine]) -> dict[str, Any]:
    """A phase begins when the host has ended the one before, or with the first publish call."""
    before = {"committed_s": "returned_s", "applied_s": "staged_s"}.get(phase)
    hosts = [(host, machine) for host, machine in zip(version["hosts"], machines, strict=True) if host[phase]]
    ends, began = [max(host[phase]) for host, _ in hosts], version["began_unix_s"]
    ranks = [
        end - start
        for host, _ in hosts
        for start, end in zip(host[before] if before else [0] * len(host[phase]), host[phase], strict=True)
    ]
    figures = {"half": quantile(ends, 0.5), "90%": quantile(ends, 0.9), "last": max(ends)}
    figures |= {"rank p50": quantile(ranks, 0.5), "rank p99": quantile(ranks, 0.99)}
    spans = [
        (it, began + (max(host[before]) if before else 0), began + max(host[phase])) for host, it in hosts
    ]
    early = [span for span in spans if span[2] - span[1] > 0 and span[2] <= began + figures["90%"]]
    for name in ("computing", "sending", "on disk", "waiting"):
        figures[name] = statistics.mean(it.states(start, end)[name] for it, start, end in early)
    for name in COUNTERS:
        figures[name] = statistics.mean(it.growth(start, end)[name] for it, start, end in early)
    last = ends.index(max(ends))
    machine, start, end = spans[last]
    slowest = {"host": hosts[last][0]["name"], "from": start - began, **machine.rates}
    return figures | {"slowest": slowest | machine.growth(start, end) | machine.states(start, end + 1e-3)}


def table(times: str, report: str, paths: list[str]) -> None:
    rates = json.loads(Path(report).read_text())["machines"]
    machines = [Machine(path, it) for path, it in zip(paths, rates, strict=True)]
    for line in Path(times).read_text().splitlines():
        version = json.loads(line)
        figures = {phase: phase_figures(version, phase, machines) for phase in PHASES}
        print(json.dumps({"version": version["version"], **figures}))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["sample", path]:
            sample(path)
        case ["table", times, report, *paths]:
            table(times, report, paths)
        case _:
            sys.exit(__doc__)
