#!/usr/bin/env python3
"""Measures where the time goes in the main job: the mix of reissue.toml, at doors that are evenly loaded.
With --scenario it plays another as it is written, whose load must then last for --length.

Run `play` on every machine, with the same arguments but for --here. Gather each machine's --out in one
directory, and run `table` on that. It needs Linux, and `table` needs Go for the profiles.

  measure.py play --bin bin --out out/$host --data /var/tmp/run --here $host --start $start --rate 1550 \\
      --cores a,b,c,d,e,f,g --beside h,i,j,k,l,m,n --load o,p,q [FLAG of lantern-lab node...]
  measure.py table out
"""
import argparse
import collections
import functools
import glob
import gzip
import http.client
import itertools
import json
import os
import re
import shutil
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Any

JSON = dict[str, Any]

SCENARIO_RATE, SCENARIO_LENGTH = 1550, 3600  # good orders a second in reissue.toml, and its seconds
PORT = 9000  # the lab's first
TICKS = os.sysconf("SC_CLK_TCK")
BUSY = ["user", "nice", "system", "irq", "softirq"]  # of the columns of /proc/stat
SETTLING = 30  # seconds at the start of the load that the shares leave out


def reissue(a: argparse.Namespace, operators: int) -> list[str]:
    """Returns the lab's arguments for the main job. Its events shrink with its length."""
    outage = a.outage * SCENARIO_LENGTH / a.length
    span = f'batch = 0, when = "close", at = "-{outage / 2}s", for = "{outage}s"'
    events = f'{{ action = "partition", operators = [3], {span} }}, {{ action = "power-cut", operators = [1], with_workers = true, {span} }}'
    return [f"{os.path.dirname(__file__)}/reissue.toml", f"--length={a.length}s", f"--scale={a.rate / SCENARIO_RATE}",
            f"--set=event=[{events if outage else ''}]", f'--set=load.drain="{a.drain}s"', f"--set=consortium.cores={os.cpu_count()}",
            f"--set=load.operators={[1] * operators}", f"--set=load.acme_providers.count={operators}", '--set=load.idle_for="3s"']


def play(a: argparse.Namespace, flags: list[str]) -> None:
    cores, beside = a.cores.split(","), [hosts.split(",") for hosts in a.beside]
    each = a.at_core + a.at_others * len(beside) if beside else 0
    workers = [host for core, *others in zip(cores, *beside) for host in [core] * a.at_core + others * a.at_others] if each else []
    os.makedirs(a.out)
    os.makedirs(a.data)
    output = os.open(f"{a.out}/lab.log", os.O_WRONLY | os.O_CREAT, 0o644)
    node = subprocess.Popen(
        [f"{a.bin}/lantern-lab", "node", *([a.scenario] if a.scenario else reissue(a, len(cores))), "--allow-slow", "--distance", f"--processes={a.processes}",
         f"--operators={a.cores}", f"--sites={a.cores}", f"--load={a.load}", f"--here={a.here}", f"--start={a.start}",
         *([f"--workers={each}", "--worker-hosts=" + ",".join(workers)] if workers else []),
         f"--dir={a.data}", f"--profiles={a.out}", f"--report={a.out}/report.json", *flags],
        stdout=output, stderr=subprocess.STDOUT)
    operator = next((hosts.index(a.here) + 1 for hosts in (cores, *beside) if a.here in hosts), 0)
    admins = {f"worker-{i % each + 1}": PORT + 302 + 10 * i for i, host in enumerate(workers) if host == a.here}
    found: JSON = {"here": a.here, "operator": operator, "start": a.start, "length": a.length, "rate": a.rate,
             "cpus": os.cpu_count(), "samples": [], "slices": []}
    if a.here in cores:
        admins["core"] = PORT + 10 * operator + 2
        threading.Thread(target=watch_slices, args=(a.here, PORT + 10 * operator, found["slices"]), daemon=True).start()
    judge = a.here == a.load.split(",")[0]
    try:
        while node.poll() is None and (judge or time.time() < a.start + a.length + a.drain + a.linger):
            found["samples"].append(sample(node.pid, admins, a.data))
            time.sleep(5 - time.time() % 5)
    finally:
        node.terminate()
        with gzip.open(f"{a.out}/samples.json.gz", "wt") as file:
            json.dump(found, file)
        node.wait()
        for log in glob.glob(f"{a.data}/operator-*/*.log") + glob.glob(f"{a.data}/operator-*.log"):
            with gzip.open(f"{a.out}/{os.path.relpath(log, a.data).replace('/', '-')}.gz", "wt") as file:
                file.write(read(log)[-1 << 20:])
        shutil.rmtree(a.data)


def read(path: str) -> str:
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:  # The process or thread has ended.
        return ""


def sample(lab: int, admins: dict[str, int], data: str) -> JSON:
    """Returns the machine's counters, and those of the lab and its children."""
    counts: dict[str, float] = collections.defaultdict(float)
    counts.update(zip([*BUSY[:3], "idle", "iowait", *BUSY[3:], "steal"], (int(n) / TICKS for n in read("/proc/stat").split()[1:9])))
    counts["time"], counts["disk_free"] = time.time(), shutil.disk_usage(data).free
    for resource in "cpu", "io":
        counts[f"{resource}_stall"] = int(re.findall(r"total=(\d+)", read(f"/proc/pressure/{resource}") or "total=0")[0]) / 1e6
    counts["sent"] = max([int(line.split(":")[1].split()[8]) for line in read("/proc/net/dev").splitlines()[2:] if "lo:" not in line] or [0])
    counts["written"] = max([512 * int(line.split()[9]) for line in read("/proc/diskstats").splitlines()] or [0])
    for path in glob.glob("/proc/[0-9]*"):
        stat = read(f"{path}/stat").rpartition(")")[2].split()
        if stat and int(stat[38]) == os.SCHED_IDLE:  # a loop that keeps a virtual core awake
            counts["awake"] += (int(stat[11]) + int(stat[12])) / TICKS
        if not stat or lab not in (int(path[6:]), int(stat[1])):
            continue
        words = read(f"{path}/cmdline").split("\0")
        role = "worker" if "worker" in words else "core" if "operator" in words else "lab"
        counts[f"{role}_cpu"] += (int(stat[11]) + int(stat[12])) / TICKS
        counts[f"{role}_rss"] = max(counts[f"{role}_rss"], int(stat[21]) * os.sysconf("SC_PAGE_SIZE"))
        counts[f"{role}_files"] = max(counts[f"{role}_files"], len(glob.glob(f"{path}/fd/*")) if role != "lab" else 0)
    return {**counts, "metrics": {name: scrape(port) for name, port in admins.items()}}


def scrape(port: int) -> dict[str, float]:
    try:
        page = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2).read().decode()
    except (OSError, http.client.HTTPException):  # It is starting, stopping or out.
        return {}
    pairs = (line.rsplit(" ", 1) for line in page.splitlines() if not line.startswith("#") and "_bucket" not in line)
    return {name: float(value) for name, value in pairs if float(value)}


def watch_slices(host: str, port: int, slices: list[tuple[int, float, int, float]]) -> None:
    """Notes when the core first serves each signed slice, to 20 ms: its number, date and size, and that time."""
    door = http.client.HTTPSConnection(host, port, timeout=10, context=ssl._create_unverified_context())
    size = 0
    while True:
        try:
            door.request("GET", f"/v1/slice?after={size}")
            answer = door.getresponse()
            body = answer.read()
            if answer.status == 200:
                number, date, size = struct.unpack_from(">QQQ", body, 42)  # after two versions, the policy's hash and the batch
                slices.append((number, date / 1000, size, time.time()))
        except (OSError, http.client.HTTPException):
            door.close()
        time.sleep(0.02)


def quantile(values: Sequence[float], q: float) -> float:
    return sorted(values)[min(int(q * len(values)), len(values) - 1)]


def show(title: str, head: list[str], rows: list[list[Any]]) -> None:
    print(f"\n**{title}**\n")
    lines: list[list[Any]] = [head, ["---"] * len(head), *rows]
    for row in lines:
        print("| " + " | ".join(cell if isinstance(cell, str) else f"{cell:,.0f}" if abs(cell) >= 100 else f"{cell:.3g}" for cell in row) + " |")


def table(a: argparse.Namespace) -> None:
    machines = [json.loads(gzip.decompress(Path(path).read_bytes())) for path in glob.glob(f"{a.dir}/*/samples.json.gz")]
    machines.sort(key=lambda m: (m["operator"] or 99, not m["slices"], m["here"]))
    for path in glob.glob(f"{a.dir}/*/report.json"):
        show_orders(json.loads(Path(path).read_bytes()))
    show_slices([m for m in machines if m["slices"]])
    show_machines(machines)
    show_operators(machines)
    for role, pattern in ("cores", "operator-?.cpu"), ("workers", "operator-*-worker-*.cpu"):
        if profiles := glob.glob(f"{a.dir}/*/at-*/{pattern}"):
            show_shares(role, profiles)


def show_orders(r: JSON) -> None:
    print(f"{r['issued']:,} of {r['good']:,} good owners were served, {r['rate']:,.0f} a second. By twelfths: {r['rates']}.")
    print(f"Losses: {r.get('losses')}. The lab was up to {max(r['held_up_s']['max'], r['sites_held_up_s'])} s late.")
    print(f"While two were out: {r.get('outage_rate')} a second. Catching up: {r.get('catch_up_s')} s. Lost with a door: {r.get('lost_with_door')}.")
    print(f"First runs that were not excused: {r.get('missed_by')}.")
    print(f"Broken: {sorted({v['rule'] for v in r['violations']})}.")
    rows = []
    for group in "small", "providers":
        steps = {**r[group].get("steps_s", {}), "all": r[group]["wait_s"]}
        rows += [[group, step, *(s[k] for k in ("count", "p50", "p90", "p99"))] for step, s in steps.items()]
        print(f"Held back, of the {group}: {r[group].get('held_back')}.")
    show("An order's phases, in seconds", ["Accounts", "Phase", "Count", "Median", "p90", "p99"], rows)


def show_slices(cores: list[JSON]) -> None:
    """Of seven operators, half is the fourth, and 90% is the sixth or the last."""
    had: dict[int, dict[int, float]] = collections.defaultdict(dict)
    sizes = {}
    for m in cores:
        for number, date, size, at in m["slices"]:
            if m["start"] + SETTLING < date < m["start"] + m["length"]:
                had[number][m["operator"]], sizes[number] = at - date, (date, size)
    whole = [sorted((took, operator) for operator, took in times.items()) for times in had.values() if len(times) == len(cores)]
    closes = sorted(took for m in cores if (took := max(s["metrics"]["core"].get("lantern_publication_seconds_sum", 0) for s in m["samples"])))
    places = {"first": 0, "half": len(cores) // 2, "all but one": -2, "last": -1}
    rows = [[name, *(quantile([times[i][0] for times in whole], q) for q in (0.5, 0.9, 0.99)), closes[i] if len(closes) == len(cores) else "?"]
            for name, i in places.items() if whole]
    show(f"Seconds from a slice's date until operators served it, for {len(whole)} of {len(had)} slices", ["Operators", "Median", "p90", "p99", "The close"], rows)
    print(f"\nHow often each was last: {dict(sorted(collections.Counter(times[-1][1] for times in whole).items()))}.")
    steps = [(sizes[n][0] - sizes[n - 1][0], sizes[n][1] - sizes[n - 1][1]) for n in sizes if n - 1 in sizes]
    if steps:
        for name, values in zip(("Seconds between slices", "Entries in a slice"), zip(*steps)):
            print(f"{name}: median {quantile(values, 0.5):.5g}, p90 {quantile(values, 0.9):.5g}, most {max(values):.5g}.")


def rate_of(samples: list[JSON], key: str) -> float:
    """Returns how fast a counter rises. Those of a process that restarts begin again."""
    risen = sum(max(b.get(key, 0) - a.get(key, 0), 0) for a, b in itertools.pairwise(samples))
    return float(risen / (samples[-1]["time"] - samples[0]["time"]))


def most_of(samples: list[JSON], key: str) -> float:
    return float(max(s.get(key, 0) for s in samples))


def show_machines(machines: list[JSON]) -> None:
    rows = []
    for m in machines:
        steady = [s for s in m["samples"] if m["start"] + SETTLING <= s["time"] <= m["start"] + m["length"]]
        if len(steady) < 2:
            continue
        rate, most = functools.partial(rate_of, steady), functools.partial(most_of, steady)
        ours, busy = [rate(f"{role}_cpu") for role in ("core", "worker", "lab")], sum(map(rate, BUSY)) - rate("awake")
        rows.append([m["here"], m["operator"] or "owners", *ours, max(busy - sum(ours), 0), rate("steal"), rate("iowait"), rate("idle") + rate("awake"),
                     100 * rate("cpu_stall"), 100 * rate("io_stall"), rate("sent") / 1e6, rate("written") / 1e6,
                     most("core_rss") / 2**20, most("worker_rss") / 2**20, max(most("core_files"), most("worker_files"))])
    show("Each machine's cores, by use", ["Machine", "Operator", "Core", "Workers", "Lab", "Other", "Stolen", "Disk wait", "Idle", "% of time with a CPU queue",
                                          "With a disk queue", "Sent, MB/s", "Written, MB/s", "Core's MiB", "Worker's MiB", "Most files"], rows)


def show_operators(machines: list[JSON]) -> None:
    rows = []
    for operator, group in itertools.groupby((m for m in machines if m["operator"]), lambda m: m["operator"]):
        core, *others = group
        steady = [[s for s in m["samples"] if m["start"] + SETTLING <= s["time"] <= m["start"] + m["length"]] for m in (core, *others)]
        if min(map(len, steady)) < 4:
            continue
        quarters = [steady[0][i * len(steady[0]) // 4:(i + 1) * len(steady[0]) // 4] for i in range(4)]
        forgetful = [(s["time"] - core["start"], "lantern_forgetful" in s["metrics"].get("core", {})) for s in core["samples"]]
        spells = [list(spell) for so, spell in itertools.groupby(forgetful, lambda sample: sample[1]) if so]
        rows.append([operator, sum(rate_of(some, "core_cpu") + rate_of(some, "worker_cpu") for some in steady),
                     "; ".join(f"{most_of(some, 'core_rss') / 2**20:,.0f}" for some in quarters), min(s["disk_free"] for s in steady[0]) / 1e9,
                     "; ".join(f"{spell[0][0]:.0f} to {spell[-1][0]:.0f}" for spell in spells if spell[-1][0] > 0)])
    show("Each operator", ["Operator", "Cores", "Core's MiB, by quarters", "Least GB free", "Seconds in which it still lacked data"], rows)
    if used := [row[1] for row in rows if row[1]]:
        print(f"\nThe busiest over the least busy: {max(used) / min(used):.2f}.")


# A sample of a CPU profile counts for the first of these that one of its frames matches.
USES = {
    "Collector": r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge",
    "Disk: system calls": r"os\.\(\*File\)|syscall\.(Fdatasync|Fsync|Pwrite|Pread|Fallocate)|unix\.(Fdatasync|SyncFileRange)",
    "Sending and receiving: system calls": r"syscall\.(Raw)?Syscall|runtime\.netpoll|syscall/linux\.",
    "Stores": r"pebble|bbolt|internal/storage",
    "TLS handshakes": r"[hH]andshake",
    "Tests of RSA keys": r"validate/rules",
    "Signatures": r"ecdsa|crypto/rsa|nistec|ed25519|mldsa|order/jws|validate/proof",
    "Scheduler": r"runtime\.(schedule|mcall|mstart|morestack|newstack)",
    "Checks of sites and DNS": r"internal/validate",
    "Slices": r"protocol/slicer|slicehost|slicedriver|operator/peer",
    "Orders and ACME": r"internal/acme|protocol/order",
    "Links to workers": r"internal/worker",
    "HTTP": r"net/http|base/serve",
    "Other": r"",
}


def show_shares(role: str, profiles: list[str]) -> None:
    traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", *profiles], capture_output=True, text=True, check=True).stdout
    used: dict[str, float] = collections.defaultdict(float)
    for trace in re.split(r"-+\+-+\n", traces)[1:]:
        if took := re.search(r"([\d.]+)ms ", trace):
            used[next(use for use, frames in USES.items() if re.search(frames, trace))] += float(took[1])
    show(f"The CPU of {role}", ["Use", "%"], [[use, 100 * ms / sum(used.values())] for use, ms in sorted(used.items(), key=lambda item: -item[1])])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("table").add_argument("dir")
    player = commands.add_parser("play", allow_abbrev=False)
    for name, text in {"bin": "has the programs", "out": "a new directory for the findings", "data": "a new directory for the disks, which is removed",
                       "here": "this host", "cores": "the operators' hosts", "load": "the owners' hosts"}.items():
        player.add_argument(f"--{name}", required=True, help=text)
    player.add_argument("--beside", action="append", default=[], help="another host for each operator, which then has workers; it may be repeated")
    player.add_argument("--scenario", help="a file to play in place of the main job")
    player.add_argument("--start", type=int, required=True, help="when the load begins, in Unix seconds")
    for name, default, text in [("rate", SCENARIO_RATE, "good orders a second"), ("length", 180, "seconds of load, with a close in the middle"),
                                ("drain", 45, "seconds for the last orders"), ("linger", 25, "seconds for the judge's audit"),
                                ("processes", 3, "on each of the owners' hosts"), ("outage", 0, "seconds around the close for which two are out"),
                                ("at-core", 1, "workers beside a core"), ("at-others", 2, "workers on each other host")]:
        player.add_argument(f"--{name}", type=int, default=default, help=text)
    a, flags = parser.parse_known_args()
    if a.command == "play":
        play(a, flags)
    elif flags:
        sys.exit(f"table takes no {flags[0]}")
    else:
        table(a)


if __name__ == "__main__":
    main()
