#!/usr/bin/env python3
"""Upgrades five nodes that an earlier release wrote, and that were killed under load.

Usage: under_load.py OLD/bin/larkfield NEW/bin/larkfield [FIRST_PORT]

Two nodes fall behind, all five are killed, and the new release starts on their folders while the load goes on.
Beside Larkfield's fenced calls, third-party effects are open or unknown, both in the store and in the log. One node
first returns with the earlier release, and must be refused. At the end that release must refuse an upgraded folder.
The exit code is 0 if all of that holds, and nothing was lost or repeated.
"""

import collections
import contextlib
import http.server
import json
import os
import pathlib
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
import zlib
from collections.abc import Callable
from typing import Any

NODES = range(1, 6)
SERVICES = ["payment", "stock", "courier", "store", "notification"]
# Offsets from the first port. The lab serves each service's records 100 above its calls.
HTTP, PEER, LOAD_RECORDS, SERVICE_RECORDS = 10, 20, 30, 100
SETTINGS = """
groups = 16
idempotency-retention = "10m"
settings.larkfield.retention = "1h"
destinations.cards = { kind = "idempotency-key", replies.done = [200], url = "URL", key-lifetime = "1d", timeout = "40s" }
destinations.sms = { kind = "at-most-once", replies.done = [200], url = "URL", timeout = "40s" }
settings.outbox.destinations = "cards, sms"
"""
# By path, the key that each call to the third party carried.
calls: dict[str, list[str | None]] = collections.defaultdict(list)
upgraded = threading.Event()


class ThirdParty(http.server.BaseHTTPRequestHandler):
    """Until the upgrade, it loses the answer to a path that ends in "lost", and holds every other call."""

    def do_POST(self) -> None:
        calls[self.path].append(self.headers["Idempotency-Key"])
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        if not upgraded.is_set() and self.path.endswith("held"):
            upgraded.wait()
            return
        self.send_response(200 if upgraded.is_set() else 500)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


class Run:
    """The processes of one run, with their files in one folder."""

    def __init__(self, folder: pathlib.Path, stack: contextlib.ExitStack, port: int) -> None:
        self.folder, self.stack, self.port = folder, stack, port

    def address(self, offset: int) -> str:
        return f"127.0.0.1:{self.port + offset}"

    def configure(self, config: str, settings: str) -> None:
        for index, name in enumerate(SERVICES):
            settings += f'destinations.{name} = {{ kind = "fenced", url = "http://{self.address(index)}" }}\n'
        for n in NODES:
            settings += f'[[nodes]]\nid = {n}\nhttp = "{self.address(HTTP + n)}"\npeer = "{self.address(PEER + n)}"\n'
        (self.folder / config).write_text(settings)

    def start(self, name: str, program: str, arguments: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            [program, *arguments.split()],
            cwd=self.folder,
            env=os.environ | {"SEMEL_JAVA_OPTS": "-Xms256m -Xmx1g"},
            stdout=self.stack.enter_context(open(self.folder / f"{name}.log", "ab")),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        self.stack.callback(kill, process)
        return process

    def start_node(self, n: int, program: str, config: str) -> subprocess.Popen[bytes]:
        return self.start(f"node-{n}", program, f"node --config {config} --id {n} --data {n}")

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def ask(self, path: str, body: Any = None) -> Any:
        """Sends a query, or a command whose idempotency key is always the same, until a node answers it."""
        data = None if body is None else json.dumps(body).encode()
        url = f"http://{self.address(HTTP + 1)}{path}"
        for _ in range(600):
            try:
                with urllib.request.urlopen(urllib.request.Request(url, data, {"Idempotency-Key": "k"}), None, 9) as r:
                    return json.load(r)
            except OSError as failure:
                moved = isinstance(failure, urllib.error.HTTPError) and failure.headers["Location"]
                url = moved or f"http://{self.address(HTTP + random.choice(NODES))}{path}"
                time.sleep(0 if moved else 0.2)
        raise TimeoutError(f"no node answered {path}")

    def emit(self, key: str) -> dict[str, str]:
        """Emits four third-party effects, and returns their IDs by path."""
        names = [(to, f"{to}-{fate}") for to in ("cards", "sms") for fate in ("lost", "held")]
        effects = [{"name": name, "destination": to, "path": f"/{key}/{name}"} for to, name in names]
        ids = self.ask(f"/v1/apps/outbox/{key}/transact", {"effects": effects})["effects"]
        return dict(zip((effect["path"] for effect in effects), ids, strict=True))


def free_ports() -> int:
    while True:
        first = random.randrange(10_000, 15_000)
        with contextlib.suppress(OSError):
            for port in range(first, first + SERVICE_RECORDS + len(SERVICES)):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def kill(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"three minutes passed before {what}")
        time.sleep(0.1)


def check_third_party(run: Run, ids: dict[str, str]) -> None:
    for path, effect in ids.items():
        _, key, name = path.split("/")
        assert run.emit(key)[path] == effect, f"the command of {path} ran again"
        if name.startswith("cards"):
            outcome = f"/v1/apps/outbox/{key}/outcome?name={name}"
            wait_until(f"{path} succeeded", lambda: bool(run.ask(outcome)["result"]["state"] == "succeeded"))
            keys = calls[path]
            assert len(set(keys)) == 1, f"{path} was sent with the keys {keys}"
            assert str(keys[0]).startswith(effect), f"{path} lost the key that the earlier release drew"
        else:
            show = f"/v1/effects/{effect}"
            wait_until(f"{path} was unknown", lambda: bool(run.ask(show)["effects"][0]["state"] == "unknown"))
            assert len(calls[path]) == 1, f"{path} was sent {len(calls[path])} times"


def check_old_node_is_refused(run: Run, old: str, new: str) -> None:
    def status_names_it() -> bool:
        run.start("status", str(pathlib.Path(new).with_name("semel")), "status --config new.toml").wait()
        return f"Nodes [{NODES[-1]}] run an older build" in run.log("status")

    node = run.start_node(NODES[-1], old, "old.toml")
    wait_until("the old node was told the cure", lambda: "stop every node of the older" in run.log(f"node-{NODES[-1]}"))
    wait_until("semel status named the old node", status_names_it)
    kill(node)


def check_upgraded_folder_is_refused(run: Run, old: str) -> None:
    def checksums() -> dict[pathlib.Path, int]:
        return {path: zlib.crc32(path.read_bytes()) for path in (run.folder / "1").rglob("*") if path.is_file()}

    before = checksums()
    assert run.start_node(1, old, "old.toml").wait(60) != 0 and "with the newer release" in run.log("node-1")
    assert checksums() == before, "the earlier release changed an upgraded folder"


def upgrade(old: str, new: str, run: Run) -> int:
    service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ThirdParty)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    settings = SETTINGS.replace("URL", f"http://127.0.0.1:{service.server_port}")
    run.configure("old.toml", settings)
    run.start("services", new, f"services --port {run.port} --data services")
    nodes = [run.start_node(n, old, "old.toml") for n in NODES]
    assert run.start("init", str(pathlib.Path(old).with_name("semel")), "init --config old.toml").wait() == 0

    urls = ",".join(f"http://{run.address(HTTP + n)}" for n in NODES)
    load = f"--nodes {urls} --records {run.address(LOAD_RECORDS)} --data load --groups 16 --customers 20000"
    run.start("load", new, f"load {load} --rate 1000 --warm-up 10 --duration 70 --retention 10m --deadline 2m")
    ids = {path: effect for n in range(8) for path, effect in run.emit(f"stored-{n}").items()}
    time.sleep(25)
    kill(nodes[4])
    time.sleep(6)
    ids |= {path: effect for n in range(8) for path, effect in run.emit(f"logged-{n}").items()}
    wait_until("every third-party call was made", lambda: ids.keys() <= calls.keys())
    for node in reversed(nodes):
        kill(node)
        time.sleep(0.3)

    upgraded.set()
    # The application stays the earlier release's, as a user's would. Its nodes had it on their class path.
    (jar,) = pathlib.Path(old).parents[1].glob("**/larkfield/target/semel-larkfield-*.jar")
    run.configure("new.toml", f"applications = ['{jar}']{settings}")
    nodes = [run.start_node(n, new, "new.toml") for n in NODES[:-1]]
    check_old_node_is_refused(run, old, new)
    run.start_node(NODES[-1], new, "new.toml")
    check_third_party(run, ids)
    print(f"{len(ids)} third-party effects kept their keys or stayed unknown, and no command ran again")
    records = ",".join(run.address(SERVICE_RECORDS + index) for index in range(len(SERVICES)))
    verdict = run.start("audit", new, f"audit --load {run.address(LOAD_RECORDS)} --services {records}").wait()
    print(*run.log("audit").splitlines()[-14:], sep="\n")
    for n in NODES:
        assert "new disk identity" not in run.log(f"node-{n}"), f"node {n} gave up its data"
    kill(nodes[0])
    check_upgraded_folder_is_refused(run, old)
    return verdict


if __name__ == "__main__":
    programs = [str(pathlib.Path(argument).resolve()) for argument in sys.argv[1:3]]
    kept = pathlib.Path(tempfile.mkdtemp(prefix="semel-upgrade-"))
    print(f"data and logs are in {kept}", flush=True)
    with contextlib.ExitStack() as processes:
        first_port = int(sys.argv[3]) if sys.argv[3:] else free_ports()
        sys.exit(upgrade(programs[0], programs[1], Run(kept, processes, first_port)))
