"""One planted error for each rule about Flow.java. Each gives an event to drop, and events to add."""

import json
from collections.abc import Callable
from typing import Any

from records import PLANNED, Json, is_name_taken, pick


def forgeries(record: Json) -> dict[str, Callable[[], Any]]:
    clients, services, plan = record["clients"], record["services"], record["plan"]
    restores = [each for each in record["faults"] if each["e"] == "restore"]
    last = 10 * len(restores)  # Answers from earlier clusters may have been undone.

    def find(kind: str, test: Callable[..., Any] = lambda each: True, node: int = last) -> Any:
        return pick(
            each for each in reversed(clients) if each["e"] == kind and each.get("n", node) >= node and test(each)
        )

    lines = {line["id"]: (line, each) for each in clients if each["e"] == "journal" for line in each["lines"]}
    roots = {each["step"]["id"]: each for each in clients if each["e"] == "step"}
    acts = {
        each["tag"]: each for each in services if each["e"] == "act" and each["tag"][0] == "f" and each["status"] == 200
    }
    parts: dict[str, Json] = {}

    def index(value: Any) -> None:
        if isinstance(value, dict) and "id" in value:
            parts[value["id"]] = parts.get(value["id"], {}) | value
        for each in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
            index(each)

    index([each["step"] for each in roots.values()])

    def run(test: Callable[..., Any]) -> Any:
        return pick(name for name, (line, _) in lines.items() if test(line, parts[name.rstrip("!")]))

    def line(name: str, **change: Any) -> tuple[Json, Json]:
        old, journal = lines[name]
        return journal, journal | {"lines": [each | change if each is old else each for each in journal["lines"]]}

    def part(name: str, having: str = "id", **change: Any) -> tuple[Json, Json]:
        """Changes a step or an effect in the request that holds it."""
        root = roots[name.rstrip("!").split(".")[0]]
        return root, json.loads(
            json.dumps(root),
            object_hook=lambda each: each | change if each.get("id") == name.rstrip("!") and having in each else each,
        )

    def swap(event: Json, **change: Any) -> tuple[Json, Json]:
        return event, event | change

    def reply(event: Json, **change: Any) -> Json:
        return event | {"r": event["r"] | {"result": event["r"]["result"] | change}}

    def page(test: Callable[..., Any], change: Any) -> Any:
        found = find(
            "page",
            lambda each: each.get("state") == "current"
            and not each["fresh"]
            and each["reader"] == 0
            and any(map(test, each["lines"])),
        )
        return swap(found, lines=[new for each in found["lines"] for new in (change(each) if test(each) else [each])])

    def later(event: Json) -> Any:
        return event | {"t0": event["t0"] + 900, "t1": event["t1"] + 900}

    def plain() -> Any:
        return run(
            lambda line, step: "root" in step
            and not {"effects", "timers", "purge"} & set(step)
            and step["key"][0] == "k"
        )

    def timer() -> Any:
        return run(lambda line, step: "timed" in step)

    def message(ok: bool) -> Any:
        return run(lambda line, effect: line.get("ok") is ok and "to" in effect)

    def called() -> Any:
        return run(lambda line, effect: line.get("ok") and effect.get("destination") == "once")

    def withdrawn() -> Any:
        return run(
            lambda line, effect: line.get("withdrawn") and "name" not in effect and effect["tag"] == effect["id"]
        )

    def listed(act: Json, state: str) -> Json:
        row = [act["id"], act["tag"], state, False, 0, ""]
        return {"e": "list", "t0": act["t"] + 0.01, "t1": act["t"] + 0.02, "s": 200, "r": {"effects": [row]}}

    def timers_shifted(millis: int) -> Any:
        found = find("timers", lambda each: each["lines"])
        return swap(found, lines=[[key, name, due + millis] for key, name, due in found["lines"]])

    def act() -> Any:
        return acts[called()[:-1]]

    def write() -> Any:
        return find("do", lambda each: each["s"] == 200 and not each["rep"] and roots[each["c"]]["step"]["key"] == "k0")

    def head() -> Any:
        return find("head", lambda each: each["s"] == 200 and each["of"] == "k0" and each["t1"] < write()["t0"] - 3)

    def event() -> Any:
        return find(
            "event",
            lambda each: each["s"] == 200
            and each["r"]["result"] == "taken"
            and roots[each["c"]]["step"]["key"][0] == "k",
        )

    def purged() -> Any:
        return find(
            "do", lambda each: each["s"] == 410 and each["c"] in lines and lines[each["c"]][1]["of"].startswith("kept")
        )

    def finding(state: str, where: str = "") -> Any:
        return pick(
            each["path"][3:]
            for each in record["findings"]
            if each["state"] == state and where in each["destination"] and each["path"][3:] in acts
        )

    def withdrawn_call_acts(repeated: bool) -> Any:
        """In the history that the restore began. No repeat excuses a dropped command's call."""
        found = pick(each for each in record["findings"] if (each["why"], each["state"]) == ("dropped", "withdrawn"))
        call = {"id": found["id"], "tag": found["path"][3:]}
        repeat = find("decision", lambda each: each["s"] == 200, 0) | call | {"verb": "repeat?", "t0": 0}
        return None, act() | call | {"from": str(10 * found["restore"] + 1)}, *[repeat] * repeated

    def given_up() -> Any:
        return write() | {
            "e": "decision",
            "tag": act()["tag"],
            "verb": "resolve?status=499",
            "found": None,
            "looked": 0,
            "r": {"effects": [{"mayHaveActed": False}]},
        }

    def is_head(each: Any) -> Any:
        return each[1:3] == ["k0", "head"]

    def late_call(destination: str, by_deadline: bool) -> Any:
        """A withdrawn call arrives 6 s late, long after a fault. Only a record with few faults surely has no excuse."""
        if restores or not set(plan["faults"]) <= {"backlog", "archive"}:
            return None
        end = pick(
            line
            for line, journal in sorted(lines.values(), key=lambda each: -int(each[0]["t0"]))
            if line.get("withdrawn")
            and (effect := parts[line["id"][:-1]])["destination"] == destination
            and ("notAfter" in effect) == by_deadline
            and not any(each.get("tag") == effect["tag"] for each in services)
            and journal["of"] in ("k0", "k1")
            and line["t0"] / 1e9 < write()["t0"] - 1
        )
        call = {"e": "call", "res": "503", "tag": end["id"][:-1], "dest": destination, "t": end["t1"] / 1e9 + 6}
        return None, act() | call, {"e": "begin", "kind": "service-busy", "t": 0, "wall": ""}

    def lost_race() -> Any:
        """A run that found a name taken by a call which acted, with that call."""
        held = {(lines[tag + "!"][1]["of"], parts[tag].get("once")): tag for tag in acts if tag + "!" in lines}
        return pick(
            (name, held[slot])
            for name, (line, journal) in lines.items()
            if "skipped" in line and (slot := (journal["of"], parts[line["skipped"]]["once"])) in held
        )

    def refusal() -> Any:
        return find("do", is_name_taken)

    soon = {"name": "forged", "at": 1, "step": {"id": "forged"}}
    return {
        "P1/P2 a key's runs": lambda: line(plain(), after="0"),
        "P3/P6/P10/P11/P14": lambda: line(plain(), id=timer()),
        "FE6/P5": lambda: line(
            plain(),
            **{field: lines[called()][0][field] for field in ("id", "ok", "kept", "status", "withdrawn", "body")},
        ),
        "P11/TM16": lambda: line(timer(), event="hook:1"),
        "RV5": lambda: line(timer(), kept=False),
        "P2/RV9/FE5": lambda: line(plain(), saw={"da": "forged"}),
        "P10/FE5": lambda: line(plain(), id=timer()),
        "P10 no timer": lambda: line(timer(), t1=0),
        "TM11 a key's timers": lambda: part(
            name := run(
                lambda line, step: step.get("key") == "k0"
                and "timers" not in step
                and not {"deploy", "clock", "bare"} & set(plan["faults"])
            ),
            timers=[soon | {"at": lines[name][0]["t1"] // 10**6 + int(plan["wall"] * 1000) + 100}],
        ),
        "TM11 two wrong": lambda: line(plain(), now=2 * 10**12),
        "P2 a key's stock": lambda: line(plain(), stock=-999),
        "P11 stock": lambda: line(
            find("journal", lambda each: each["of"] == "k0" and each["lines"])["lines"][-1]["id"], stock=10**6
        ),
        "P10 a timer has": lambda: part(plain(), timers=[soon]),
        "HC2 a good": lambda: (None, write() | {"s": 422, "r": {"applied": "no"}}),
        "P2/FE5 a query": lambda: (head(), reply(head(), saw={"da": "forged"})),
        "P6 an answer": lambda: (None, write() | {"c": run(lambda line, step: step.get("key") == "k0")}),
        "P1 an answered": lambda: (write(), reply(write(), nonce="0")),
        "BR2": lambda: (
            first := pick(
                each for each in clients if restores and each["e"] == "do" and each["s"] == 200 and not each["rep"]
            ),
            reply(first, nonce="0"),
        ),
        "P2 a query is": lambda: (None, later(head())),
        "HC2/P14": lambda: line(event()["c"], t1=0),
        "P14 an event gets": lambda: (None, event() | {"t1": 0}),
        "P14 an event is": lambda: (None, later(event())),
        "P6 a repeat": lambda: (None, later(reply(write(), n=0))),
        "FE5 no record": lambda: line(timer(), left=["wforged"]),
        "FE5 410": lambda: (None, purged() | {"t1": 0}),
        "FE5 a repeat": lambda: not restores
        and (
            None,
            reply(later(write()), **{field: lines[purged()["c"]][0][field] for field in ("n", "nonce")})
            | {"c": purged()["c"]},
        ),
        "BR7 only": lambda: (None, write() | {"s": 409, "r": {"code": "conflict"}}),
        "HC3": lambda: line(
            find(
                "do",
                lambda each: each["wait"]
                and each["s"] == 200
                and each["c"] + ".0!" in lines
                and roots[each["c"]]["step"]["key"][0] == "k",
            )["c"]
            + ".0!",
            t0=10**18,
        ),
        "P11 only": lambda: line(message(True)[:-1], t1=0),
        "P11 a message's": lambda: line(message(True), body='{"n":1,"nonce":"0"}'),
        "P11 a refused": lambda: line(message(True), ok=False, status=409),
        "P11 every": lambda: part(plain(), effects=[{"id": "forged", "to": "k1", "step": {"id": "forged"}}]),
        "P5 no call": lambda: (None, act() | {"tag": "forged"}),
        "P5/BR1/BR7": lambda: part(
            plain(),
            effects=[
                {
                    "id": "forged",
                    "to": "k1",
                    "step": {"id": "forged", "effects": [{"id": "f", "tag": "f", "destination": "once"}]},
                }
            ],
        )
        + (act() | {"tag": "f"},),
        "P5/P13": lambda: (None, act() | {"e": "call", "sum": 1}),
        "P3 a call": lambda: (None, dict(act())),
        "OP2": lambda: (None, given_up()),
        "OP1 a call": lambda: (None, given_up()),
        "BR4 a restored": lambda: restores and (None, act() | {"e": "call", "from": "11", "t": 1}),
        "BR1": lambda: (
            None,
            act()
            | {
                "e": "call",
                "tag": (
                    name := run(
                        lambda line, step: "root" in step
                        and "tag" in step.get("effects", [{}])[0]
                        and "timers" not in step
                        and any(
                            each["e"] == "thawing" and each["since"] < line["t0"] / 1e9 < each["t"] - 0.1
                            for each in record["faults"]
                        )
                    )
                )
                + ".0",
                "t": lines[name][0]["t0"] / 1e9 + 0.01,
            },
        ),
        "BR4 a restore's": lambda: (None, {"e": "gave-up", "t": 0, "wall": ""}),
        "BR14": lambda: "archive" not in plan["faults"]
        and (None, {"e": "verified", "t": 0, "wall": "", "code": 0, "said": "It has gaps"}),
        "BR16 the": lambda: (None, {"e": "verified", "t": 0, "wall": "", "code": 1, "said": "an object is missing"}),
        "BR16 a short": lambda: restores
        and (None, {"e": "verified", "t": 0, "wall": "", "code": 1, "said": "its first upload has not finished"}),
        "BR3": lambda: restores and (None, act() | {"e": "call", "from": "1", "t": 10**9}),
        "BR7 a restore's": lambda: (acts[finding("succeeded")],),
        "BR7 a restore's findings": lambda: withdrawn_call_acts(False),
        "BR7 a restore's findings are": lambda: withdrawn_call_acts(True),
        "BR7 no finding": lambda: swap(acts[finding("succeeded", "once")], id="0-0-0-0"),
        "BR7 a dropped": lambda: any(each["at"] for each in restores) and swap(purged(), s=422),
        "BR7/P14": lambda: any(each["at"] for each in restores)
        and (
            None,
            event()
            | {
                "c": find(
                    "event",
                    lambda each: each["n"] < 10
                    and each["c"] not in lines
                    and roots[each["c"]]["step"]["key"] == roots[purged()["c"]]["step"]["key"],
                    0,
                )["c"]
            },
        ),
        "TM7": lambda: (
            None,
            later(
                find(
                    "event",
                    lambda each: each["s"] == 200
                    and each["c"] in lines
                    and lines[each["c"]][1]["of"].startswith("kept")
                    and sum(other.get("c") == each["c"] for other in clients) == 1,
                )
            ),
        ),
        "E26 a planned": lambda: set(plan["faults"]) <= PLANNED and (None, listed(act(), "unknown")),
        "P10 a timer has fired": lambda: timers_shifted(-6000),
        "P10 a timer has fired or": lambda: timers_shifted(30_000),
        "MZ3": lambda: (None, {"e": "members", "t": 0, "wall": "", "group": 0, "zones": list("aaabc")}),
        "OP10": lambda: (None, {"e": "permitted", "t": 0, "wall": "", "silent": [0]}),
        "ED29": lambda: plan["rates"]
        and (None, *[act() | {"e": "call", "res": "429/0", "t": 10**9}] * (11 * plan["rates"]["once"] + 20)),
        "BR7 a finding": lambda: (acts[finding("closed")],),
        "OP1 ACTED": lambda: (None, listed(act(), "waiting")),
        "P12 a withdrawn": lambda: (None, act() | {"tag": withdrawn()[:-1]}),
        "P12/TM6": lambda: line(withdrawn(), t1=0),
        "TM5": lambda: line(withdrawn(), status=200),
        "P8": lambda: line(called(), status=402),
        "P3 every": lambda: part(plain(), effects=[{"id": "f", "tag": "f", "destination": "once"}]),
        "TM6 no call": lambda: not restores and part(called(), "tag", notAfter=1),
        "TM6 a call that": lambda: not restores and part(called(), "tag", notAfter=1),
        "P12 no call": lambda: not restores
        and (
            None,
            act()
            | {
                "t": 10**9,
                "e": "call",
                "tag": run(
                    lambda line, effect: line.get("withdrawn")
                    and "notAfter" not in effect
                    and effect["destination"] == "once"
                    and lines[line["id"]][1]["of"] in ("k0", "k1")
                )[:-1],
            },
        ),
        "ED8/ED9": lambda: (
            None,
            (keyed := pick(each for each in acts.values() if each["key"]))
            | {"e": "call", "tag": withdrawn()[:-1], "t": keyed["t"] + 1},
        ),
        "TM6 no call starts": lambda: late_call("keyed", True),
        "P12 no call starts": lambda: late_call("fenced", False),
        "P16 a key emits": lambda: line(lost_race()[0], skipped=None),
        "P16 hasEmitted": lambda: part(lines[lost_race()[0]][0]["skipped"], "tag", once="forged"),
        "P16 a second": lambda: (None, refusal() | {"c": plain()}),
        "P16 only": lambda: (None, refusal() | {"t1": 0}),
        "P16 a name acts": lambda: (
            None,
            acts[lost_race()[1]] | {"tag": lines[lost_race()[0]][0]["skipped"], "t": 10**9},
        ),
        "RV15": lambda: line(plain(), setting=999),
        "RV10": lambda: not restores and line(plain(), jar=999),
        "P15 a cursor holds": lambda: (None, find("page") | {"s": 500}),
        "P15 a cursor from": lambda: restores
        and swap(find("page", lambda each: each["s"] == 200 and not each["fresh"] and not each["reset"]), n=1),
        "P15 ops": lambda: page(is_head, lambda each: [[0] + each[1:]]),
        "P15 a line": lambda: page(is_head, lambda each: [each[:3] + [each[3] | {"nonce": "0"}]]),
        "P15 a record never": lambda: page(is_head, lambda each: [each, each[:3] + [each[3] | {"n": 0}]]),
        "P15 a current reader lacks": lambda: page(is_head, lambda each: []),
        "P15 a current reader has": lambda: page(lambda each: each[1] == "k0" and each[2][0] == "j", lambda each: []),
    }
