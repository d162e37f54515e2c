"""Flow.java as a worker: worker.py PORT. A worker cannot list records, so a record names the kept pages."""

import asyncio
import datetime
import json
import random
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any

from records import Json


class Conflict(Exception):
    """The handler refuses with 409."""


class NoTime(Exception):
    """The run needs `now`, and was given none."""


class Transaction:
    """What one run has read and decided."""

    def __init__(self, run: Json) -> None:
        self.run, self.purged = run, False
        self.read: set[str] = set()
        self.asked: set[str] = set()
        self.written: Json = {}
        self.lifetimes: Json = {}
        self.timers: Json = {}
        self.effects: list[Json] = []
        self.cancelled: list[str] = []

    def get(self, name: str, default: Any = None) -> Any:
        if name in self.written or self.purged:
            return default if self.written.get(name) is None else self.written[name]
        self.read.add(name)
        return self.run["records"].get(name, default)

    def put(self, name: str, value: Any, lifetime: str | None = None) -> None:
        """A value of None deletes the record."""
        self.written[name], self.lifetimes[name] = value, lifetime

    def has_emitted(self, name: str) -> bool:
        self.asked.add(name)
        return name in self.run.get("emitted", [])

    def purge(self) -> None:
        self.purged, self.written, self.lifetimes, self.timers = True, {}, {}, {}

    def decision(self) -> Json:
        return {
            "purge": self.purged,
            "put": {name: value for name, value in self.written.items() if value is not None},
            "delete": [name for name, value in self.written.items() if value is None],
            "lifetimes": {name: lifetime for name, lifetime in self.lifetimes.items() if lifetime},
            "schedule": {name: timer for name, timer in self.timers.items() if timer},
            "unschedule": [name for name, timer in self.timers.items() if not timer],
            "cancel": self.cancelled,
            "effects": self.effects,
        }


def instant(millis: int) -> str:
    epoch = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)
    return (epoch + datetime.timedelta(milliseconds=millis)).isoformat(timespec="milliseconds")


def head_of(tx: Transaction) -> Any:
    return tx.get("head", {"n": 0, "nonce": "", "stock": 100, "firstPage": 0, "purged": False, "data": {}, "tail": []})


def data_of(tx: Transaction) -> Json:
    return {name: value.split(" ")[0] for name in ("da", "db", "dc") if (value := tx.get(name))}


def page(number: int) -> str:
    return f"j{1_000_000 + number}"


def filler(seed: object, asked: Json) -> str:
    return random.Random(str(seed)).randbytes(asked["pad"]).hex() if asked.get("pad") else ""


def padded(value: Json, asked: Json) -> Json:
    return value | {"filler": filler(value, asked)}


def begin(name: str) -> Json:
    return {"id": name, "jar": 0, "t0": time.monotonic_ns()}


def command(tx: Transaction, step: Json) -> Json:
    line, head = begin(step["id"]), head_of(tx)
    if "even" in step and head["n"] % 2 or "gift" in step and head["stock"] > 130:
        raise Conflict(f"at {head['n']} {head['nonce']}")
    if tx.run.get("eventId"):
        line["event"] = tx.run["eventId"]
    if "timed" in step:
        line["kept"] = tx.get("w" + step["id"]) is not None
    reply = run_step(tx, step, line, step.get("gift", 0))
    if "receipt" in step:
        tx.put("wr" + step["id"], reply)
    return reply


def heard(tx: Transaction, outcome: Json) -> None:
    line, kept, ok = begin(tx.run["context"] + "!"), tx.get("w" + tx.run["context"]), outcome["state"] == "succeeded"
    line |= {
        "kept": kept is not None,
        "ok": ok,
        "status": outcome.get("status", 0),
        "withdrawn": outcome["state"] == "withdrawn",
        "body": json.dumps(outcome["body"]) if "body" in outcome else outcome.get("text", "").strip(),
    }
    effect = kept or {}
    run_step(tx, effect.get("then" if ok else "otherwise", {}), line, 0 if ok else gift_of(effect))


def gift_of(effect: Json) -> int:
    return int(effect.get("step", {}).get("gift", 0))


def move_pages(tx: Transaction, first: int, end: int) -> None:
    for start in range(first, end, 30):
        pages = {page(each): tx.get(page(each), []) for each in range(start, min(start + 30, end))}
        tx.effects.append({"send": {"app": "flow", "key": "kept-" + tx.run["key"], "command": "keep", "input": pages}})


def schedule(tx: Transaction, timer: Json, line: Json) -> None:
    tx.put("w" + timer["step"]["id"], {}, "1s")
    if "at" not in timer:
        if "now" not in tx.run:
            raise NoTime()
        line["now"] = tx.run["now"]
    due = {"at": instant(timer["at"])} if "at" in timer else {"after": f"{timer['after']}ms"}
    tx.timers[timer["name"]] = due | {"command": "do", "input": padded(timer["step"], timer)}


def emit(tx: Transaction, effect: Json) -> None:
    made: Json
    if "step" in effect:
        made = {"send": {"app": "flow", "key": effect["to"], "command": "do", "input": padded(effect["step"], effect)}}
    else:
        call = {
            "destination": effect["destination"],
            "path": "/x/" + effect["tag"],
            "body": padded({"no": effect["no"], "t": effect["tag"]}, effect),
            "once": effect.get("once"),
            "name": effect.get("name"),
            "notAfter": instant(effect["notAfter"]) if "notAfter" in effect else None,
        }
        made = {"call": {field: value for field, value in call.items() if value}}
    if "bare" not in effect:
        tx.put("w" + effect["id"], effect, "1s")
        made |= {"handler": "heard", "context": effect["id"]}
    tx.effects.append(made)


def run_step(tx: Transaction, step: Json, line: Json, gain: int) -> Json:
    head = head_of(tx)
    n, stock, first_page, data = head["n"] + 1, head["stock"] + gain, head["firstPage"], dict(head["data"])
    if "look" in step:
        line["saw"] = data_of(tx)
    if "purge" in step:
        move_pages(tx, first_page, head["n"] // 8)
        tx.purge()
        first_page, data = head["n"] // 8, {}
    for name in step.get("put", []):
        tx.put(name, line["id"] + " " + filler(name, step), f"{step['hours']}h" if step.get("hours") else None)
        data[name] = line["id"]
    for name in step.get("delete", []):
        tx.put(name, None)
        data.pop(name, None)
    tx.cancelled += step.get("cancel", [])
    tx.timers |= dict.fromkeys(step.get("unschedule", []))
    for timer in step.get("timers", []):
        schedule(tx, timer, line)
    for effect in step.get("effects", []):
        if "ask" in effect and tx.has_emitted(effect["once"]):
            line["skipped"] = effect["id"]
            continue
        stock -= gift_of(effect)
        emit(tx, effect)
    reply = {"n": n, "nonce": f"{random.getrandbits(32):x}"}
    tail = head["tail"] + [line | reply | {"after": head["nonce"], "stock": stock, "t1": time.monotonic_ns()}]
    if n % 8 == 0:
        tx.put(page(n // 8 - 1), tail)
    tx.put(
        "head",
        reply
        | {
            "stock": stock,
            "firstPage": first_page,
            "purged": "purge" in step,
            "data": data,
            "tail": tail if n % 8 else [],
        },
    )
    return reply


def keep(tx: Transaction, pages: Json) -> int:
    for name, lines in pages.items():
        tx.put(name, lines)
    tx.put("wpages", sorted({*tx.get("wpages", []), *pages}))
    return 0


def journal(tx: Transaction, parameters: Json) -> Json:
    head = head_of(tx)
    pages = tx.get("wpages", []) + [page(each) for each in range(head["firstPage"], head["n"] // 8)]
    names = [each for each in pages if each > parameters.get("after", "")][:12]
    if not names:
        return {"lines": head["tail"], "after": ""}
    return {"lines": [line for name in names for line in tx.get(name, [])], "after": names[-1]}


HANDLERS: dict[str, Callable[[Transaction, Json], object]] = {
    "do": command,
    "keep": keep,
    "heard": heard,
    "journal": journal,
    "head": lambda tx, _: {"n": head_of(tx)["n"], "nonce": head_of(tx)["nonce"], "saw": data_of(tx), "jar": 0},
    "receipt": lambda tx, parameters: tx.get("wr" + parameters["id"], {}),
}


def answer(run: Json) -> Json:
    tx = Transaction(run)
    try:
        said = {"reply": HANDLERS[run["name"]](tx, run["input"])}
        if run["kind"] != "query":
            said["transact"] = tx.decision()
    except Conflict as conflict:
        said = {"refusal": {"status": 409, "detail": str(conflict)}}
    except NoTime:
        said = {"failure": {"kind": "time", "detail": ""}}
    except Exception:
        said = {"failure": {"kind": "error", "detail": traceback.format_exc()}}
    return said | {"read": list(tx.read), "asked": list(tx.asked)}


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while True:
            lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower().split("\r\n")
            headers = {name: value for name, _, value in (line.partition(":") for line in lines)}
            body = await reader.readexactly(int(headers.get("content-length", 0)))
            reply = "".join(json.dumps(answer(json.loads(run))) + "\n" for run in body.splitlines()).encode()
            if random.random() < 0.01:
                await asyncio.sleep(random.choice([0.01] * 30 + [0.1] * 10 + [0.7]))
            writer.write(b"HTTP/1.1 %d X\r\ncontent-length: %d\r\n\r\n%s" % (200 if body else 401, len(reply), reply))
    except (OSError, asyncio.IncompleteReadError):
        pass
    finally:
        writer.close()


async def main() -> None:
    server = await asyncio.start_server(serve, "192.0.2.100", int(sys.argv[1]), backlog=4096, reuse_address=True)
    await server.serve_forever()


asyncio.run(main())
