"""Each key's journal of Flow.java, read at the end, is the order of its runs. All else is compared with it."""

import bisect
import math
import re
from typing import Any

from records import Case, Json, many


class Flows:
    """What ran, and every step that could have. The rules fill in the states, purges, timers and what was known when."""

    def __init__(self, case: Case) -> None:
        self.case = case
        self.roots = {each["step"]["id"]: each for each in case.by["step"]}
        self.journals, self.states, self.purges = many(), many(), many()
        self.runs: dict[str, Any] = {}
        self.steps: dict[str, tuple[Json, str, str]] = {}
        self.effects: dict[str, Json] = {}
        self.waiting: dict[tuple[str, str], Json] = {}
        self.known: dict[tuple[int, str], tuple[list[float], list[int]]] = {}
        for each in case.by["journal"]:
            key = each["of"].removeprefix("kept-")
            self.journals[key] += [
                line | {"t0": line["t0"] / 1e9, "t1": line["t1"] / 1e9, "key": key} for line in each["lines"]
            ]
        for root in self.roots.values():
            self.declare(root["step"], root["step"]["key"], "event" if root["event"] else "command")

    def declare(self, step: Json, key: str, kind: str) -> None:
        self.steps[step["id"]] = step, key, kind
        for timer in step.get("timers", []):
            self.declare(timer["step"], key, "timer")
        for effect in step.get("effects", []):
            self.effects[effect["id"]] = effect | {"from": key, "emitted": None, "cancelled": None, "purged": None}
            if "to" in effect:
                self.declare(effect["step"], effect["to"], "message")
            for branch in {"then", "otherwise"} & set(effect):
                self.declare(effect[branch], key, "branch")

    def stands(self, key: str, n: int, nonce: str) -> bool:
        return n == 0 or n <= len(self.journals[key]) and self.journals[key][n - 1]["nonce"] == nonce

    def floor(self, event: Json, key: str) -> int:
        """How many of a key's runs had been shown before a request was sent."""
        times, highest = self.known.get((self.case.era(event), key), ([], []))
        return highest[at - 1] if (at := bisect.bisect_left(times, event["t0"])) else 0

    def committed(self, line: Json) -> float:
        """A time by which a run had committed, in the last cluster."""
        times, highest = self.known.get((len(self.case.restores), line["key"]), ([], []))
        return times[at] if (at := bisect.bisect_left(highest, line["n"])) < len(times) else math.inf


def place(reply: Json) -> tuple[int, str]:
    """The run that an answer made or saw."""
    found = re.search(r"at (\d+) (\w*)", reply.get("detail", ""))
    return (
        (int(found[1]), found[2]) if found else (reply.get("result", reply)["n"], reply.get("result", reply)["nonce"])
    )
