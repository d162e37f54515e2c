"""What a machine used, and a row's figures."""

import json
import re
import shutil
import time
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from rows import Plan


def sample_machine(data: Path) -> dict[str, float]:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    disks = [
        it.split()
        for it in Path("/proc/diskstats").read_text().splitlines()
        if re.search(r" ([sv]d[a-z]|nvme\dn\d) ", it)
    ]
    reads, read_sectors, writes, written_sectors = (sum(int(disk[at]) for disk in disks) for at in (3, 5, 7, 9))
    return {
        "time": time.time(),
        "ticks": sum(ticks),
        "idle": ticks[3] + ticks[4],
        "steal": ticks[7],
        "reads": reads,
        "writes": writes,
        "read MB": read_sectors * 512e-6,
        "written MB": written_sectors * 512e-6,
        "free GB": shutil.disk_usage(data).free / 1e9,
    }


def of_machine(out: Path) -> str:
    """Each figure is that of its busiest half minute."""
    samples = [json.loads(line) for line in (out / "samples").read_text().splitlines()]

    def rates(name: str, per: str) -> list[float]:
        return [(end[name] - start[name]) / (end[per] - start[per]) for start, end in zip(samples, samples[6:])] or [0]

    disk = ", ".join(f"{max(rates(name, 'time')):.0f} {name}" for name in ("reads", "read MB", "writes", "written MB"))
    return (
        f"at most {100 - 100 * min(rates('idle', 'ticks')):.0f}% busy, {100 * max(rates('steal', 'ticks')):.0f}% stolen;"
        f" {disk} a second; at least {min(it['free GB'] for it in samples):.1f} GB free"
    )


def of_run(plan: Plan, out: Path) -> str:
    lines = [line.split(" ", 1)[-1] for line in (out / "events").read_text().splitlines()[1:]]
    if not (out / "report.json").exists():
        return "\n".join([*lines, "The audit wrote no report; see audit.log, and each load.log."])
    report = json.loads((out / "report.json").read_text())
    if report["restore"]["retried"]:
        lines.append(
            "The restore lost {lost:,} commands, of the last {lost_ms:.0f} ms; {retried:,} were retried".format(
                **report["restore"]
            )
        )
    summary = (out / "audit.log").read_text()
    lines += ["", summary[summary.rfind("\nOrders/s") :].strip(), "", *windows(plan, report), "", *worries(out)]
    return "\n".join(lines)


def windows(plan: Plan, report: Any) -> list[str]:
    """One line from each step to the next. A step is taken whole if none is refused, and 99% settle."""
    names = {0: "start"} | {
        int(second): " ".join([action, *(f"{it:g}" for it in what)]) for second, action, what in plan.row.steps
    }
    measured = report["timeline"][report["warm_up_s"] :]
    lines = ["second  offered  settled  refused  p99 of the median second, of orders, of the worst  longest  views"]
    most_taken = 0.0
    for start, end in pairwise([*sorted(names), plan.row.seconds]):
        seconds = measured[start:end]
        refused, views = (sum(it[name] for it in seconds) for name in ("refused", "view_changes"))
        # Orders take seconds to settle, so those of a new pace do so only later in its step.
        offered, settled = (
            sum(it[name] for it in seconds[len(seconds) // 3 :]) / len(seconds[len(seconds) // 3 :])
            for name in ("offered", "settled")
        )
        typical, orders = (median(it[name] for it in seconds) for name in ("wait_p99_ms", "order_wait_p99_ms"))
        worst, longest = (max(it[name] for it in seconds) for name in ("wait_p99_ms", "wait_max_ms"))
        lines.append(
            f"{start:6} {offered:8,.0f} {settled:8,.0f} {refused:8,} {typical:25.0f} {orders:10.0f} {worst:13.0f} {longest:8.0f} {views:6}  {names[start]}"
        )
        if refused == 0 and settled >= 0.99 * offered:
            most_taken = max(most_taken, offered)
    is_ladder = any(action == "pace" for _, action, _ in plan.row.steps)
    return lines + [f"The highest rate that a step took whole: {most_taken:,.0f} orders a second"] * is_ladder


def worries(out: Path) -> list[str]:
    """The most that a node stored, the standby's longest lag once it was current, and each kind of warning."""
    nodes = [node for line in (out / "statuses").read_text().splitlines() for node in json.loads(line)["nodes"]]
    lines = [f"A node stored at most {max(it['counters']['diskBytes'] for it in nodes) / 1e9:.1f} GB"]
    lags = [lag for it in nodes for lag in (it["archive"] or {}).get("standbyLagMillis", {}).values() if lag < 1e9]
    if lags:
        lines.append(f"The standby lagged by at most {max(lags) / 1000:.0f} s")
    kinds = {re.sub(r"\d+", "", warning): warning for it in nodes for warning in it["warnings"] or []}
    return [*lines, *(f"Warned: {warning[:160]}" for warning in kinds.values())]
