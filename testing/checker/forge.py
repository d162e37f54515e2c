"""Planted errors, which show that the rules can fail."""

import collections
from collections.abc import Callable, Iterator
from typing import Any

import forge_flows
from records import Json


def forgeries(record: Json) -> Iterator[tuple[Any, ...]]:
    """Each yields the promise that it breaks, and the changed or added events."""
    for claim, forge in forge_flows.forgeries(record).items():
        try:
            change = forge()
        except StopIteration:
            change = None
        yield (claim, *change) if change else (claim, False)
    if not any(each["e"] == "try" for each in record["clients"]):
        return
    clients, services = record["clients"], record["services"]

    def find(events: list[Json], test: Callable[..., Any]) -> Any:
        return next(each for each in events[len(events) // 3 :] + events if test(each))

    def result(each: Any) -> Any:
        found = (each.get("r") or {}).get("result")
        return found if isinstance(found, dict) else {}  # A webhook's is a word.

    def reply(event: Json, **change: Any) -> Json:
        return event | {"r": event["r"] | {"result": result(event) | change}}

    sent = collections.Counter(each["c"] for each in clients if each["e"] == "try")
    write = find(
        clients,
        lambda each: each["e"] == "try"
        and each["s"] == 200
        and sent[each["c"]] == 1
        and each["r"]["effects"]
        and not each["wait"]
        and not each["rep"],
    )
    ends = {
        each["key"]: result(each).get("version")
        for each in clients
        if each.get("last") and each.get("q") == "all" and each["s"] == 200
    }
    read = find(
        clients,
        lambda each: each["e"] == "read"
        and result(each).get("records")
        and result(each)["version"] < ends[each["key"]],
    )
    outcome = find(clients, lambda each: result(each).get("count") == 1 and result(each)["state"] == "succeeded")
    stored = find(clients, lambda each: "value" in result(each) and each["last"])

    def act(kind: str) -> Any:
        return find(
            services,
            lambda each: each["e"] == "act"
            and each["dest"] == kind
            and each["status"] == 200
            and each["tag"][0] != "f"
            and sum(other.get("tag") == each["tag"] for other in services) == 1,
        )

    later, fenced, once = {"t0": write["t0"] + 900, "t1": write["t1"] + 900}, act("fenced"), act("once")
    no = {"s": 503, "r": {"code": "no-majority", "applied": "no", "detail": ""}}
    yield "C2 no step", None, read | later
    yield "C2/C7", read, reply(read, records={name: "pc0" for name in result(read)["records"]})
    yield "C1/C2 a record that exists", stored, stored | {
        "s": 404,
        "r": {"code": "refused", "applied": "no", "detail": "", **{k: stored["r"][k] for k in ("group", "view", "op")}},
    }
    yield "C1/C2 one command", write, reply(write, version=result(write)["version"] - 1 or 2)
    yield "C4 a repeat", None, reply(write, version=10**6) | later | {"rep": True}
    yield "H3 a repeat is marked", None, write | later
    yield "H3 another body", None, write | {"other": True}
    yield "H5 applied:no changed", write, write | no, write | later | {"rep": True, "direct": True}
    yield "H4 settled", write, write | {"wait": True, "t1": write["t0"] + 1e-6}
    yield "H4/C2", None, reply(outcome, state="pending") | {"t0": outcome["t1"] + 1, "t1": outcome["t1"] + 2}
    yield "E6 an outcome", outcome, reply(outcome, state="refused")
    yield "E1 an outcome handler", outcome, reply(outcome, count=2)
    yield "A9 an open", outcome, reply(outcome, kept=False)
    yield "B4", None, once | {"t": once["t"] + 1}
    yield "B5/E1", once
    yield "E3", None, once | {"e": "call", "res": "503"}
    yield "E4", fenced, fenced | {"view": -1}
    yield "E5 no effect", None, fenced | {"tag": "other"}
    yield "E5 an effect has one", None, fenced | {"e": "call", "res": "duplicate", "id": fenced["id"] + "0"}
    yield "E5/E7 every", None, fenced | {"e": "call", "res": "duplicate", "sum": 1}
    yield "M9", None, {
        "e": "list",
        "t0": once["t"] + 1,
        "t1": once["t"] + 2,
        "s": 200,
        "r": {"effects": [[once["id"], once["tag"], "waiting", False, 0, ""]]},
    }
