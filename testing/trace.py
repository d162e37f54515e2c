#!/usr/bin/env python3
"""Runs `larkfield bench` with the given options, and prints the waits beside what the machine did. Linux only.

    testing/trace.py --rate 80000 --duration 40 --sync-delay 2ms

A row covers five seconds. testing/README.md explains the columns.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

ROW_SECONDS = 5
SAMPLES_A_SECOND = 4
TICKS = os.sysconf("SC_CLK_TCK")
KINDS = {
    "loop": "loop",
    "log-pre": "fill",
    "log-": "log",
    "store-read": "read",
    "store-": "store",
    "rocksdb": "rocks",
    "Shenandoah": "gc",
    "C1 ": "jit",
    "C2 ": "jit",
}
CORES = ["loop", "store", "gc", "jit", "lab", "sys", "idle", "steal"]
# The main classes of the processes whose pauses delay a request or a call. The audit's delay neither.
ROLES = ["LabNode", "LoadCommand", "ServiceProcesses"]
SUMMARY = re.compile(r"Orders|Wait|Send lag|Dispatch|An order|Threads|Views|Audit|At | +short_of_room")


def read(path: Path) -> str:
    """Nothing if the file is gone, as when its thread has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""


class Machine:
    """Running totals of the disks, the processors, and the threads of a benchmark's processes."""

    def __init__(self, bench: int) -> None:
        self.bench = bench
        self.roles: dict[str, str] = {}
        self.samples = 0
        self.threads: dict[str, Counter[str]] = {}
        self.blocked: Counter[str] = Counter()
        self.on_disk: Counter[str] = Counter()

    def sample_threads(self, with_totals: bool) -> None:
        self.samples += 1
        tasks = Path(f"/proc/{self.bench}/task").glob("*/children")
        for process in [str(self.bench), *" ".join(map(read, tasks)).split()]:
            command = read(Path(f"/proc/{process}/cmdline"))
            self.roles |= {process: role for role in ROLES if role in command}
            for task in Path(f"/proc/{process}/task").glob("*"):
                name, _, rest = read(task / "stat").partition("(")[2].rpartition(") ")
                kinds = (kind for start, kind in KINDS.items() if name.startswith(start))
                kind = next(kinds, "rest") if self.roles.get(process) == ROLES[0] else "lab"
                if rest.startswith("D"):
                    self.blocked[f"{kind}:{read(task / 'wchan')[:16]}"] += 1
                    self.on_disk[f"{process} {kind} disk"] += 1
                if with_totals and rest and (io := read(task / "io").split()):
                    user, kernel = map(int, rest.split()[11:13])
                    queued_nanos = int((read(task / "schedstat") or "0 0").split()[1])
                    self.threads[task.name] = Counter(
                        {
                            kind: user + kernel,
                            f"bytes {kind}": int(io[11]),
                            f"{process} {kind} user": user,
                            f"{process} {kind} kernel": kernel,
                            f"{process} {kind} queued": queued_nanos * TICKS // 10**9,
                        }
                    )

    def totals(self) -> Counter[str]:
        self.sample_threads(with_totals=True)
        total = sum(self.threads.values(), Counter[str]()) + self.on_disk
        total.update(samples=self.samples)
        cpu = [int(each) for each in read(Path("/proc/stat")).split()[1:9]]
        total.update(sys=cpu[2] + cpu[5] + cpu[6], idle=cpu[3] + cpu[4], steal=cpu[7])
        for device in Path("/sys/block").glob("*/device"):
            io = [int(each) for each in read(device.parent / "stat").split()]
            total.update(rd=io[2] * 512, writes=io[4], wr=io[6] * 512, write_ms=io[7], busy=io[9])
            total.update(trim=io[13] * 512, flushes=io[15], flush_ms=io[16])
        return total


def dirty_megabytes() -> int:
    lines = read(Path("/proc/meminfo")).splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(("Dirty:", "Writeback:"))) >> 10


def longest_pauses(folder: Path, roles: dict[str, str], began: float) -> dict[tuple[int, str], float]:
    """The collectors' longest pause in milliseconds, by row and by the process's role."""
    longest: dict[tuple[int, str], float] = {}
    for log in folder.glob("*.gc"):
        for at, millis in re.findall(r"^\[(\d+)ms\].*Pause.* ([\d.]+)ms$", log.read_text(), re.M):
            key = (int((int(at) / 1000 - began) // ROW_SECONDS), roles.get(log.stem, ""))
            longest[key] = max(longest.get(key, 0), float(millis))
    return longest


def collector_millis(folder: Path, nodes: set[str], began: float) -> Counter[tuple[int, bool]]:
    """The time in the collectors' phases, by second and by whether they were a node's."""
    millis: Counter[tuple[int, bool]] = Counter()
    for log in folder.glob("*.gc"):
        for at, length in re.findall(r"^\[(\d+)ms\].*GC\(\d+\).* ([\d.]+)ms$", log.read_text(), re.M):
            millis[int(int(at) / 1000 - began), log.stem in nodes] += round(float(length))
    return millis


def print_nodes(nodes: set[str], used: Counter[str], seconds: int) -> None:
    print("Cores of each node, as computing/in the kernel/waiting for a processor/on disk")
    for node in sorted(nodes, key=int):
        for kind in ("loop", "log", "store"):
            cores = [used[f"{node} {kind} {state}"] / TICKS / seconds for state in ("user", "kernel", "queued")]
            cores.append(used[f"{node} {kind} disk"] / used["samples"])
            print(" ", kind, "/".join(f"{each:.2f}" for each in cores), end="")
        print()


def print_tail(timeline: list[dict[str, float]], measured: range, collecting: Counter[tuple[int, bool]]) -> None:
    print("Seconds by their p99, with means: p50 p99 | slow syncs, steal ms, ms collecting in nodes/lab")
    ranked = sorted(measured, key=lambda second: timeline[second]["wait_p99_ms"])
    half, most = len(ranked) // 2, len(ranked) * 9 // 10
    for name, part in (("best half", ranked[:half]), ("to 90%", ranked[half:most]), ("last 10%", ranked[most:])):
        fields = ("wait_p50_ms", "wait_p99_ms", "slow_syncs", "steal_ms")
        sums = [sum(timeline[second][field] or 0 for second in part) for field in fields]
        sums += [sum(collecting[second, of_node] for second in part) for of_node in (True, False)]
        print(
            "  {}: {:.1f} {:.1f} | {:.1f} {:.0f} {:.0f}/{:.0f}".format(
                name, *(each / max(1, len(part)) for each in sums)
            )
        )


def main(options: list[str], folder: Path) -> int:
    command = [Path(__file__).parent.parent / "bin/larkfield", "bench", *options]
    logging = f"{os.environ.get('JAVA_TOOL_OPTIONS', '')} -Xlog:gc:file={folder}/%p.gc:timemillis"
    bench = subprocess.Popen(
        [*map(str, command), f"--report={folder}/report.json"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | {"JAVA_TOOL_OPTIONS": logging},
    )
    assert bench.stdout
    output: list[str] = []
    for line in bench.stdout:
        output.append(line)
        if line.startswith("second "):
            break
    reader = threading.Thread(target=output.extend, args=[bench.stdout])
    reader.start()

    began, machine = time.time(), Machine(bench.pid)
    totals, dirty = [machine.totals()], [0]
    while reader.is_alive():
        time.sleep(1 / SAMPLES_A_SECOND - (time.time() - began) % (1 / SAMPLES_A_SECOND))
        dirty[-1] = max(dirty[-1], dirty_megabytes())
        if time.time() < began + ROW_SECONDS * len(totals):
            machine.sample_threads(with_totals=False)
        else:
            totals.append(machine.totals())
            dirty.append(0)
    if not read(folder / "report.json"):
        print("".join(output[-20:]))
        return bench.wait()

    report = json.loads((folder / "report.json").read_text())
    pauses = longest_pauses(folder, machine.roles, began)
    first = report["warm_up_s"] // ROW_SECONDS
    end = min(first + report["duration_s"] // ROW_SECONDS, len(totals) - 1)
    print("s p50 p99 429s slow longest | wr rd trim busy w-ms f-ms dirty |", *CORES, "| pauses")
    for row in range(max(0, first - 1), end):
        used = totals[row + 1] - totals[row]
        seconds = report["timeline"][row * ROW_SECONDS :][:ROW_SECONDS]
        print(
            (row + 1) * ROW_SECONDS,
            *(round(max(each[f"wait_{p}_ms"] for each in seconds)) for p in ("p50", "p99")),
            *(sum(each[name] or 0 for each in seconds) for name in ("turned_away", "slow_syncs")),
            max(each["longest_sync_ms"] or 0 for each in seconds),
            "|",
            *(used[name] // ROW_SECONDS // 10**6 for name in ("wr", "rd", "trim")),
            f"{used['busy'] // ROW_SECONDS // 10}%",
            f"{used['write_ms'] / max(1, used['writes']):.1f}",
            f"{used['flush_ms'] / max(1, used['flushes']):.1f}",
            dirty[row],
            "|",
            *(f"{used[name] / TICKS / ROW_SECONDS:.1f}" for name in CORES),
            "|",
            "/".join(f"{pauses.get((row, role), 0):.0f}" for role in ROLES),
        )
    used = totals[end] - totals[first]
    measured = report["timeline"][first * ROW_SECONDS : end * ROW_SECONDS]
    orders = max(1, sum(each["acknowledged"] for each in measured))
    writers = [(name[6:], count // orders) for name, count in used.items() if name.startswith("bytes ")]
    print(f"Bytes      {used['wr'] // orders} an order:", *(f"{k} {n}" for k, n in writers if n))
    print("Blocked   ", *(f"{where} {count}" for where, count in machine.blocked.most_common(6)))
    nodes = {process for process, role in machine.roles.items() if role == ROLES[0]}
    print_nodes(nodes, used, (end - first) * ROW_SECONDS)
    collecting = collector_millis(folder, nodes, began)
    print_tail(report["timeline"], range(first * ROW_SECONDS, end * ROW_SECONDS), collecting)
    print("".join(filter(SUMMARY.match, output)), end="")
    return bench.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(main(sys.argv[1:], Path(scratch)))
