#!/usr/bin/env python3
"""Plays one machine's part in a row, and ends with its audit. Start it on all of the row's machines.

It takes no commands: each machine follows the plan by the load's clock. The first load's machine prints the figures.
"""

import argparse
import json
import os
import shutil
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from subprocess import Popen

import figures
from machine import UNANSWERED, Machine, sleep_until, until

SECONDS_TO_TAKE_OVER = 5
"""From the loss of a site until its operator gives the command."""

REMEMBERED_SECONDS = 4
"""Clients retry the commands of so long before that loss. The audit fails if an older one is lost."""

PATIENCE = "--patience=6m"

SPARE_SECONDS = 1200
"""For the start, the preload and the audit."""


def number_of(me: Machine, role: str) -> int:
    return next(number for number, host in me.plan.members(role).items() if host == me.host)


def start_node(me: Machine, role: str) -> Popen[bytes]:
    heap = me.plan.row.heap_megabytes
    config = me.folder / f"{role}.toml"
    node = ["node", "--sync-delay=2ms", "--config", config, "--id", number_of(me, role), "--data", me.data / "node"]
    return me.spawn("node", "bin/larkfield", *node, java=f"-Xms{heap}m -Xmx{heap}m" if heap else "")


def hoard_all_but(megabytes: int | None) -> list[bytes]:
    """Memory that this process holds is none of the page cache's."""
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    return [b"x" * (64 << 20) for _ in range(0 if megabytes is None else (total - megabytes) // 64)]


def play_node(me: Machine) -> None:
    me.hoard = hoard_all_but(me.plan.row.memory_megabytes)
    if "archives" in me.plan.hosts:
        until(lambda: me.ask(bucket_url(me) + "?metadata=true"))
    node = start_node(me, "nodes")
    zero = me.end_of_warm_up()
    for second, action, nodes in me.plan.row.steps:
        if action == "lose-site" or (action != "pace" and number_of(me, "nodes") in nodes):
            sleep_until(zero + second)
            me.note(action)
            if action == "start":
                node = start_node(me, "nodes")
            elif action == "pause":
                node.send_signal(signal.SIGSTOP)
            else:
                node.kill()
                node.wait()
                if action != "kill":
                    shutil.rmtree(me.data / "node")
    threading.Event().wait()


def play_standby(me: Machine) -> None:
    restore = ["restore", "--id", number_of(me, "standby"), "--data", me.data / "node"]
    zero = me.end_of_warm_up()
    follower = me.semel("standby", *restore, "--follow")
    sleep_until(zero + me.plan.row.steps[0][0] + SECONDS_TO_TAKE_OVER)
    me.note("command")
    follower.terminate()
    follower.wait()
    me.note("restore exited", me.semel("standby", *restore, "--take-over").wait())
    start_node(me, "standby")


def play_services(me: Machine) -> None:
    certs, number = me.folder / "certs", 100 + number_of(me, "services")
    me.spawn(
        "services",
        *[
            "bin/larkfield",
            "services",
            "--host",
            me.host,
            "--port",
            me.plan.first_port,
            "--data",
            me.data,
            "--third-party",
        ],
        *["--light"] * me.plan.is_rehearsal,
        *["--", f"--seed={me.plan.seed + 10 * number}", f"--token-file={certs}/client.token"],
        *[f"--certificate={certs}/node-{number}.pem", f"--key={certs}/node-{number}-key.pem"],
    )


def play_archive(me: Machine) -> None:
    """SeaweedFS spreads one bucket over the disks of all these machines. It frees deleted objects only when asked."""
    plan, first = me.plan, me.plan.hosts["archives"][0]
    master = f"{first}:{plan.port('master')}"
    common = [f"-ip={me.host}", f"-ip.bind={me.host}", f"-dir={me.data}"]
    if me.host != first:
        # The first server takes any address with one of its own ports for itself.
        ports = [f"-port={plan.port('other volume')}", f"-port.grpc={plan.port('other volume') + 1}"]
        me.spawn("weed", "weed", "volume", *common, *ports, "-max=0", f"-master={master}.{plan.port('master') + 1}")
        return
    ports = [
        f"-{it}.port{kind}={plan.port(it) + more}"
        for it in ("master", "filer", "volume", "s3")
        for more, kind in enumerate(("", ".grpc"))
    ]
    bucket = ["-s3", f"-s3.ip.bind={me.host}", f"-s3.config={me.folder}/identities.json", "-s3.port.iceberg=0"]
    me.spawn(
        "weed",
        "weed",
        "server",
        *common,
        *ports,
        *bucket,
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=256",
        "-volume.max=0",
    )
    until(lambda: make_bucket(me))
    while True:
        with suppress(*UNANSWERED):
            me.ask(f"http://{master}/vol/vacuum?garbageThreshold=0.3")
        time.sleep(20)


def bucket_url(me: Machine) -> str:
    return f"http://{me.plan.hosts['archives'][0]}:{me.plan.port('filer')}/buckets/semel"


def make_bucket(me: Machine) -> bool:
    """Only once every volume server has joined, since the first write deals out the volumes."""
    plan, first = me.plan, me.plan.hosts["archives"][0]
    centres = me.ask(f"http://{first}:{plan.port('master')}/dir/status")["Topology"]["DataCenters"] or []
    if sum(len(rack["DataNodes"] or []) for it in centres for rack in it["Racks"] or []) < len(plan.hosts["archives"]):
        return False
    return bool(me.ask(bucket_url(me) + "/", "POST"))


def play_load(me: Machine) -> None:
    plan, row = me.plan, me.plan.row
    is_first = me.host == plan.hosts["loads"][0]
    for ledger in plan.ledgers():
        until(lambda: me.ask(f"http://{ledger}/v1/counters"))
    if is_first:
        until(lambda: len(me.statuses("nodes")) == len(plan.hosts["nodes"]))
        me.semel("nodes", "init").wait()
    until(lambda: me.is_whole("nodes") and ("archives" not in plan.hosts or me.is_attached("nodes")))
    # A client starts with the cluster at most of its URLs, and follows its successor from any of them.
    urls = plan.urls("nodes") + plan.urls("standby")[1:]
    records = f"{me.host}:{plan.port('load')}"
    me.spawn(
        "load",
        *[
            "bin/larkfield",
            "load",
            "--nodes",
            ",".join(urls),
            "--certs",
            me.folder / "certs",
            "--records",
            records,
            "--await-audit",
        ],
        *[
            "--data",
            me.data / "load",
            "--parts",
            len(plan.loads()),
            "--part",
            number_of(me, "loads"),
            "--seed",
            plan.seed,
            PATIENCE,
        ],
        *[
            "--rate",
            row.rate,
            "--duration",
            row.seconds,
            f"--retention={row.retention_seconds}s",
            "--read-back-every=100",
            "--preload",
        ],
        *["--groups=8", "--customers=2000", "--warm-up=10"] * plan.is_rehearsal,
        *row.load_options,
    )
    paces = [(second, figure[0]) for second, action, figure in row.steps if action == "pace"]
    if paces:
        until(lambda: me.ask(f"http://{records}/v1/pace?{paces[0][1]}", "POST"))
    if is_first:
        in_background(conduct, me)
    zero = me.end_of_warm_up()
    for second, pace in paces:
        sleep_until(zero + second)
        me.ask(f"http://{records}/v1/pace?{pace}", "POST")


def conduct(me: Machine) -> None:
    plan = me.plan
    for load in plan.loads():
        until(lambda: me.ask(f"http://{load}/v1/run")["phase"] == "READY")
    audit = me.spawn(
        "audit",
        *[
            "bin/larkfield",
            "audit",
            "--load",
            ",".join(plan.loads()),
            "--services",
            ",".join(plan.ledgers()),
            "--third-party",
        ],
        *["--config", me.folder / "nodes.toml", "--report", me.out / "report.json", PATIENCE],
    )
    zero = me.end_of_warm_up()
    me.note("zero", zero)
    in_background(watch_cluster, me)
    in_background(follow_steps, me)
    me.note("audit exited", audit.wait())


def follow_steps(me: Machine) -> None:
    zero = me.end_of_warm_up()
    for second, action, _ in me.plan.row.steps:
        if action == "lose-site":
            take_over(me, zero + second)
        elif action == "start":
            sleep_until(zero + second)
            me.note("nodes start; a later line says if the groups became whole")
            until(lambda: me.is_whole("nodes"))
            me.note("whole", round(time.time() - zero - second), "s after the start")


def take_over(me: Machine, loss: float) -> None:
    """Follows the manual's checklist, from the step at which the nodes have started."""

    def reach(step: str) -> bool:
        return all([me.ask(f"http://{load}/v1/restore?{step}", "POST") for load in me.plan.loads()])

    def note(what: str) -> None:
        me.note(what, round(time.time() - loss - SECONDS_TO_TAKE_OVER, 1), "s after the command")

    sleep_until(loss - REMEMBERED_SECONDS)
    until(lambda: reach("REMEMBER"))
    sleep_until(loss + 0.5)
    until(lambda: reach("HOLD"))
    until(lambda: me.is_whole("standby"))
    note("the standby's groups are whole")
    until(lambda: me.semel("standby", "destinations", "release", "--all").wait() == 0)
    note("calls are released")
    until(lambda: reach("RETRY"))
    note("clients have retried")
    until(lambda: me.is_attached("standby"))
    note("nothing is borrowed")


def watch_cluster(me: Machine) -> None:
    while True:
        nodes = me.statuses("nodes") or me.statuses("standby")
        kept = [
            {name: node.get(name) for name in ("node", "counters", "condition", "archive", "warnings")}
            for node in nodes
        ]
        with (me.out / "statuses").open("a") as file:
            print(json.dumps({"time": time.time(), "nodes": kept}), file=file)
        time.sleep(5)


def watch_machine(me: Machine) -> None:
    while True:
        with (me.out / "samples").open("a") as file:
            print(json.dumps(figures.sample_machine(me.data)), file=file)
        time.sleep(5)


def in_background(part: Callable[[Machine], None], me: Machine) -> None:
    def run() -> None:
        try:
            part(me)
        except Exception:
            me.note("failed", traceback.format_exc())

    threading.Thread(target=run, daemon=True).start()


def await_end(me: Machine) -> None:
    """Each load exits once it has been audited, or has failed. Either ends the run on every machine."""
    deadline = time.time() + me.plan.row.seconds + SPARE_SECONDS
    begun: set[str] = set()
    while time.time() < deadline:
        for load in me.plan.loads():
            try:
                me.ask(f"http://{load}/v1/run")
                begun.add(load)
            except UNANSWERED as silence:
                if load in begun and isinstance(getattr(silence, "reason", None), ConnectionRefusedError):
                    time.sleep(10)  # The audit has yet to write its report.
                    return
        time.sleep(1)
    me.note("gave up")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row")
    parser.add_argument("--host", required=True, help="this machine's name among the hosts")
    parser.add_argument("--data", required=True, type=Path, help="a new folder, which is deleted at the end")
    parser.add_argument("--out", required=True, type=Path, help="a new folder for logs and figures")
    options = parser.parse_args()
    me = Machine(options.row, options.host, options.data.resolve(), options.out.resolve())
    role = next((role for role, hosts in me.plan.hosts.items() if me.host in hosts), None)
    if role is None:
        return
    me.out.mkdir(parents=True)
    me.data.mkdir(parents=True)
    me.note("began as one of the", role)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        in_background(watch_machine, me)
        parts = {
            "nodes": play_node,
            "standby": play_standby,
            "services": play_services,
            "archives": play_archive,
            "loads": play_load,
        }
        in_background(parts[role], me)
        await_end(me)
        print(me.host, role, figures.of_machine(me.out))
        if me.host == me.plan.hosts["loads"][0]:
            print(figures.of_run(me.plan, me.out))
    finally:
        for child in me.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        for log in me.data.glob("*.log"):
            shutil.copy(log, me.out)
        shutil.rmtree(me.data)


if __name__ == "__main__":
    main()
