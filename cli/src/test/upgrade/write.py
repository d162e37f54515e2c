#!/usr/bin/env python3
"""Has an earlier release write a data folder with third-party effects open, for UpgradeTest.

Usage: write.py PATH/TO/bin/semel ARCHIVE.zip
"""

import http.server
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable

SETTINGS = """
groups = 1
loops = 1
destinations.cards = { kind = "idempotency-key", url = "URL", key-lifetime = "36500d", timeout = "10m" }
destinations.sms = { kind = "at-most-once", url = "URL", timeout = "10m" }
nodes = [{ id = 1, http = "127.0.0.1:HTTP", peer = "127.0.0.1:PEER" }]
"""
# Long enough for the store to take what the log has. UpgradeTest checks that it did.
CHECKPOINT_SECONDS = 65
# By path, the key that each call carried.
keys: dict[str, str | None] = {}


class Service(http.server.BaseHTTPRequestHandler):
    """Loses the answer to a call at a path that ends in "lost", and holds every other call."""

    def do_POST(self) -> None:
        keys[self.path] = self.headers["Idempotency-Key"]
        if self.path.endswith("lost"):
            self.send_error(500)
        else:
            threading.Event().wait()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the node did not get there in five minutes")
        time.sleep(0.1)


def emit(port: int, key: str, calls: dict[str, str]) -> dict[str, str]:
    """Emits an effect for each name and destination, and returns their IDs by path."""
    effects = [{"name": name, "destination": to, "path": f"/{key}/{name}"} for name, to in calls.items()]
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}/v1/apps/outbox/{key}/transact",
        json.dumps({"effects": effects}).encode(),
        {"Idempotency-Key": "-".join(calls)},
    )
    with urllib.request.urlopen(request) as response:
        return dict(zip((effect["path"] for effect in effects), json.load(response)["effects"], strict=True))


def last_op(port: int) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/status") as response:
        return int(json.load(response)["groups"][0]["op"])


def write(semel: str, folder: pathlib.Path) -> None:
    service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    port, config, data = free_port(), folder / "cluster.toml", folder / "node-1"
    settings = SETTINGS.replace("HTTP", str(port)).replace("PEER", str(free_port()))
    config.write_text(settings.replace("URL", f"http://127.0.0.1:{service.server_port}"))
    environment = os.environ | {"SEMEL_JAVA_OPTS": "-Xms64m -Xmx512m"}
    node = subprocess.Popen([semel, "node", "--config", config, "--id", "1", "--data", data], env=environment)
    try:
        subprocess.run([semel, "init", "--config", config], check=True)
        calls = {"card-lost": "cards", "card-held": "cards", "sms-lost": "sms", "sms-held": "sms"}
        ids = emit(port, "store", calls)
        wait_until(lambda: ids.keys() == keys.keys())
        stored_through = last_op(port)
        time.sleep(CHECKPOINT_SECONDS)
        ids |= emit(port, "log", calls)
        wait_until(lambda: ids.keys() == keys.keys())
        subprocess.run([semel, "destinations", "pause", "cards", "--config", config], check=True)
        unsent = emit(port, "log", {"card-unsent": "cards"})
    finally:
        node.kill()
        node.wait()
    config.unlink()
    (data / "current/store/rocksdb/LOG").unlink(missing_ok=True)
    written = {"ids": ids | unsent, "keys": keys, "storedThrough": stored_through}
    (folder / "effects.json").write_text(json.dumps(written, indent=2))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        write(sys.argv[1], pathlib.Path(temporary))
        shutil.make_archive(sys.argv[2].removesuffix(".zip"), "zip", temporary)
