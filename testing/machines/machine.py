"""One machine's processes and notes, and what it can ask the others."""

import http.client
import json
import os
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rows import Plan

BUNDLE = Path(__file__).resolve().parent
LIGHT = "-Xms64m -Xmx500m -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1"
UNANSWERED = (OSError, ValueError, http.client.HTTPException)


def until(test: Callable[[], Any]) -> Any:
    """A process that does not answer yet counts as a no."""
    while True:
        try:
            if result := test():
                return result
        except UNANSWERED:
            pass
        time.sleep(0.2)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


class Machine:
    def __init__(self, row: str, host: str, data: Path, out: Path) -> None:
        self.folder = BUNDLE / "rows" / row
        self.plan = Plan.read(self.folder / "plan.json")
        self.host = host
        self.data = data
        self.out = out
        self.children: list[subprocess.Popen[bytes]] = []
        self.hoard: list[bytes] = []
        self.token = (self.folder / "certs/monitor.token").read_text().strip()
        trust = ssl.create_default_context(cafile=self.folder / "certs/ca.pem")
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.web = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )

    def note(self, *words: object) -> None:
        with (self.out / "events").open("a") as events:
            print(f"{time.time():.3f}", *words, file=events)

    def spawn(self, log: str, *command: object, java: str = "") -> subprocess.Popen[bytes]:
        """The command's first word is a program of the bundle."""
        environment = os.environ | {"SEMEL_JAVA_OPTS": f"{LIGHT if self.plan.is_rehearsal else ''} {java}"}
        with (self.out / f"{log}.log").open("a") as output:
            words = [str(BUNDLE / str(command[0])), *map(str, command[1:])]
            child = subprocess.Popen(
                words, stdout=output, stderr=output, env=environment, cwd=self.data, process_group=0
            )
        self.children.append(child)
        return child

    def semel(self, role: str, *words: object) -> subprocess.Popen[bytes]:
        return self.spawn(str(words[0]), "bin/semel", *words, "--config", self.folder / f"{role}.toml")

    def ask(self, url: str, method: str = "GET") -> Any:
        headers = {"Authorization": f"Bearer {self.token}"} if url.startswith("https") else {}
        with self.web.open(urllib.request.Request(url, headers=headers, method=method), timeout=3) as answer:
            return json.loads(answer.read() or "true")

    def statuses(self, role: str) -> list[Any]:
        """Those of the nodes that answer."""
        found = []
        for url in self.plan.urls(role):
            try:
                found.append(self.ask(url + "/v1/status"))
            except UNANSWERED:
                pass
        return found

    def is_whole(self, role: str) -> bool:
        """Whether every group has a primary, and five sound members."""
        statuses = self.statuses(role)
        sound = {
            it["group"] for node in statuses for it in node["groups"] if it.get("report") and len(it["sound"]) == 5
        }
        return bool(sound) and len(sound) == statuses[0]["groupCount"]

    def is_attached(self, role: str) -> bool:
        return {state for node in self.statuses(role) for state in node["archive"]["groups"]} == {"ATTACHED"}

    def end_of_warm_up(self) -> float:
        run = until(lambda: (it := self.ask(f"http://{self.plan.loads()[0]}/v1/run"))["startMicros"] and it)
        return float(run["startMicros"] / 1e6 + run["warmUpSeconds"])
