"""Prints a line for each run that run.sh has left in this directory."""
import collections
import json
import statistics
from pathlib import Path


def summarize(report: Path) -> str:
    r = json.loads(report.read_text())
    connections: collections.Counter[str] = collections.Counter()
    runs: collections.Counter[str] = collections.Counter()
    waits: dict[str, list[float]] = collections.defaultdict(list)  # of the runs that succeeded, by client
    for kind, client, *result in map(str.split, report.with_suffix(".tally").read_text().splitlines()):
        if kind == "connection":
            connections[client] += 1
            continue
        runs[client] += 1
        if result[0] == "true":
            waits[client].append(float(result[1]))
    cpu = sum(o["cpu_s"] for o in r["operators"])
    each = (f"{client[:5]} {connections[client] / n:.2f}c {100 * len(waits[client]) / n:.0f}% {statistics.median_high(waits[client] or [0]):.2f}s"
            for client, n in sorted(runs.items()))
    return (f"{report.stem} first_try {r.get('first_try', 0):.4f} lost {r.get('lost_with_door', 0)} ok {sum(map(len, waits.values()))}/{runs.total()}, "
            f"{1000 * cpu / r['issued']:.1f} ms, {connections.total() / runs.total():.2f} conns; " + "; ".join(each))


for path in sorted(Path().glob("*.json")):
    print(summarize(path))
