"""Planted errors, which show that the rules can fail. Each gives the events to drop, and then those to add."""

import collections
import functools
from collections.abc import Callable, Iterator
from typing import Any

import forge_flows
import forge_market
from records import Absent, Json, is_new_commit, pick

Forgeries = dict[str, Callable[[], Any]]


def forgeries(record: Json, rules: tuple[str, ...]) -> Iterator[tuple[str, Any]]:
    """Yields the rule that each breaks, and its change, which is false if the record has no place for it."""
    kinds = [forge_market.forgeries] if record["plan"]["market"] else [forge_flows.forgeries, of_tally, of_thinness]
    for claim, forge in (each for kind in kinds for each in kind(record).items()):
        if claim.startswith(rules or ""):
            try:
                change = forge()
            except Absent:
                change = None
            yield claim, change


def of_thinness(record: Json) -> Forgeries:
    def without(part: str, test: Callable[[Json], Any]) -> Any:
        return (found := [each for each in record[part] if test(each)]) and (found,)

    def unanswered(kind: str) -> Any:
        found = [each for each in record["clients"] if each["e"] == kind and is_new_commit(each)]
        return found and (found, *(each | {"s": 0, "r": None} for each in found))

    return {
        "too few tally commands": lambda: unanswered("try"),
        "too few flow commands": lambda: unanswered("do"),
        "too few flow timer": lambda: without("clients", lambda each: each["e"] == "journal"),
        "too few feed": lambda: without("clients", lambda each: each["e"] == "page"),
        "too few actions": lambda: without("services", lambda each: each["dest"] == "once"),
        "too few final": lambda: without("faults", lambda each: each["e"] == "status"),
        "too few faults": lambda: set(record["plan"]["faults"]) - {"burst"}
        and without("faults", lambda each: each["e"] not in ("phase", "status", "start")),
        "too few restores": lambda: without("faults", lambda each: each["e"] == "released"),
        "too few upgraded": lambda: without("faults", lambda each: each["e"] == "upgraded" and each["node"] == 1),
        "too few growths": lambda: without("faults", lambda each: each["e"] == "grown"),
        "MZ11": lambda: (None, {"e": "grown", "t": 0, "wall": "", "groups": [[1, 2, 3, 4, 5], [1, 2, 3, 4]]}),
        "B5 a majority": lambda: (None, {"e": "needed", "t": 0, "wall": "", "silent": [0]}),
        "a client or": lambda: (None, {"e": "harness", "t": 0, "wall": "", "said": "Traceback"}),
    }


def of_tally(record: Json) -> Forgeries:
    clients, services = record["clients"], record["services"]
    sent = collections.Counter(each["c"] for each in clients if each["e"] == "try")
    calls = collections.Counter(each.get("tag") for each in services)

    def find(events: list[Json], test: Callable[..., Any]) -> Any:
        return pick(each for each in events[len(events) // 3 :] + events if test(each))

    def result(each: Any) -> Any:
        found = (each.get("r") or {}).get("result")
        return found if isinstance(found, dict) else {}  # A webhook's is a word.

    def reply(event: Json, **change: Any) -> Json:
        return event | {"r": event["r"] | {"result": result(event) | change}}

    def later(event: Json, seconds: float = 900) -> Json:
        return event | {"t0": event["t1"] + seconds, "t1": event["t1"] + seconds + 1}

    @functools.cache
    def write() -> Any:
        return find(
            clients,
            lambda each: each["e"] == "try"
            and each["s"] == 200
            and sent[each["c"]] == 1
            and each["r"]["effects"]
            and result(each)["version"] > 1
            and not each["wait"]
            and not each["rep"],
        )

    @functools.cache
    def read() -> Any:
        ends = {
            each["key"]: result(each)["version"]
            for each in clients
            if each.get("last") and each.get("q") == "all" and each["s"] == 200
        }
        return find(
            clients,
            lambda each: each["e"] == "read"
            and result(each).get("records")
            and result(each)["version"] < ends.get(each["key"], 0),
        )

    def outcome() -> Any:
        return find(clients, lambda each: result(each).get("count") == 1 and result(each)["state"] == "succeeded")

    def stored() -> Any:
        return find(clients, lambda each: "value" in result(each) and each["last"])

    def act(kind: str) -> Any:
        return find(
            services,
            lambda each: each["e"] == "act"
            and each["dest"] == kind
            and each["status"] == 200
            and each["tag"][0] != "f"
            and calls[each["tag"]] == 1,
        )

    def not_found(event: Json) -> Json:
        place = {field: event["r"][field] for field in ("group", "view", "op")}
        return event | {"s": 404, "r": {"code": "refused", "applied": "no", "detail": ""} | place}

    def listed(act: Json) -> Json:
        row = [act["id"], act["tag"], "waiting", False, 0, ""]
        return {"e": "list", "t0": act["t"] + 1, "t1": act["t"] + 2, "s": 200, "r": {"effects": [row]}}

    no = {"s": 503, "r": {"code": "no-majority", "applied": "no", "detail": ""}}
    duplicate = {"e": "call", "res": "duplicate"}
    return {
        "C2 no step": lambda: (None, later(read())),
        "C2/C7": lambda: (read(), reply(read(), records={name: "pc0" for name in result(read())["records"]})),
        "C1/C2 a record that exists": lambda: (stored(), not_found(stored())),
        "C1/C2 one command": lambda: (write(), reply(write(), version=result(write())["version"] - 1)),
        "C4 a repeat": lambda: (None, later(reply(write(), version=10**6)) | {"rep": True}),
        "H3 a repeat is marked": lambda: (None, later(write())),
        "H3 another body": lambda: (None, write() | {"other": True}),
        "H5 applied:no changed": lambda: (write(), write() | no, later(write()) | {"rep": True, "direct": True}),
        "H4 settled": lambda: (write(), write() | {"wait": True, "t1": write()["t0"] + 1e-6}),
        "H4/C2": lambda: (None, later(reply(outcome(), state="pending"), 1)),
        "E6 an outcome": lambda: (outcome(), reply(outcome(), state="refused")),
        "E1 an outcome handler": lambda: (outcome(), reply(outcome(), count=2)),
        "A9 an open": lambda: (outcome(), reply(outcome(), kept=False)),
        "B4": lambda: (None, act("once") | {"t": act("once")["t"] + 1}),
        "B5/E1": lambda: (act("once"),),
        "E3": lambda: (None, act("once") | {"e": "call", "res": "503"}),
        "E4": lambda: (act("fenced"), act("fenced") | {"view": -1}),
        "E5 no effect": lambda: (None, act("fenced") | {"tag": "other"}),
        "E5 an effect has one": lambda: (None, act("fenced") | duplicate | {"id": act("fenced")["id"] + "0"}),
        "E5/E7 every": lambda: (None, act("fenced") | duplicate | {"sum": 1}),
        "M9": lambda: (None, listed(act("once"))),
    }
