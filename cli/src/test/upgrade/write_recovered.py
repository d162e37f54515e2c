#!/usr/bin/env python3
"""Has build 2521bc68 write folders that went through its `semel recover`, for RecoveredDataTest.

Nodes 1 and 2 are recovered twice: the first time shows in their stores, and the second in their logs.
Node 3 is left out, and keeps the history that was given up. The nodes use six ports from FIRST_PORT.

Usage: write_recovered.py PATH/TO/bin/semel ARCHIVE.zip FIRST_PORT
"""

import contextlib
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator

SEMEL, ARCHIVE, PORT = sys.argv[1], sys.argv[2], int(sys.argv[3])
# Long enough for the store to take what the log has.
CHECKPOINT_SECONDS = 10


def semel(*arguments: str) -> None:
    subprocess.run([SEMEL, *arguments], check=True)


@contextlib.contextmanager
def running(*ids: int) -> Iterator[None]:
    environment = os.environ | {"SEMEL_JAVA_OPTS": "-Xms64m -Xmx512m"}
    nodes = [subprocess.Popen([SEMEL, "node", "--id", str(n), "--data", f"node-{n}"], env=environment) for n in ids]
    try:
        time.sleep(CHECKPOINT_SECONDS)
        yield
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def write(key: str) -> None:
    body = {"put": {"note": key}, "effects": [{"name": "text", "destination": "sms", "path": f"/{key}"}]}
    url = f"http://127.0.0.1:{PORT}/v1/apps/outbox/{key}/transact"
    urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), {"Idempotency-Key": key})).close()


def recover_twice(service_port: int) -> None:
    lines = ["groups = 1", "loops = 1"]
    lines.append(f'destinations.sms = {{ kind = "at-most-once", url = "http://127.0.0.1:{service_port}" }}')
    for n in range(3):
        lines += ["[[nodes]]", f"id = {n + 1}", f'http = "127.0.0.1:{PORT + n}"', f'peer = "127.0.0.1:{PORT + n + 3}"']
    pathlib.Path("cluster.toml").write_text("\n".join(lines))
    with running(1, 2, 3):
        semel("init")
        semel("destinations", "pause", "sms")
        write("copied")
    for n in (1, 2):
        shutil.copytree(f"node-{n}", f"copy-{n}")
    with running(1, 2, 3):
        semel("status", "--wait")
        write("lost")
        time.sleep(CHECKPOINT_SECONDS)
    for n in (1, 2):
        shutil.rmtree(f"node-{n}")
        shutil.move(f"copy-{n}", f"node-{n}")
    for key, seconds in (("stored", CHECKPOINT_SECONDS), ("logged", 0)):
        for n in (1, 2):
            pathlib.Path(f"node-{n}/current/log/stamp").write_bytes(b"")
        with running(1, 2):
            semel("recover", "copies", "--without", "3")
            write(key)
            time.sleep(seconds)


if __name__ == "__main__":
    archive = os.path.abspath(ARCHIVE).removesuffix(".zip")
    with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as service:
        os.chdir(folder)
        recover_twice(service.getsockname()[1])
        for pattern in ("cluster.toml", "**/LOG*", "**/ballast", "**/stamp"):
            for file in pathlib.Path().glob(pattern):
                file.unlink()
        shutil.make_archive(archive, "zip", folder)
