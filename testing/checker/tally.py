"""A client of Tally.java and of the built-in outbox: tally.py FOLDER NAME."""

import asyncio
import itertools
import json
from collections.abc import Iterator
from typing import Any

from records import Json, is_answer
from session import (
    ask,
    done,
    each_of,
    groups,
    launch,
    log,
    lull,
    main,
    me,
    now,
    plan,
    reach,
    recent,
    rng,
    state,
    value,
    versions,
)

commands: list[Json] = []
named: list[tuple[str, str]] = []


def pick_key() -> str:
    draw = rng.random()
    number = (
        int(rng.expovariate(0.7)) if draw < 0.4 else rng.randrange(200) if draw < 0.75 else rng.randrange(plan["keys"])
    )
    return f"{rng.choice(['outbox', 'tally'])}/k{number}"


def effects(tag: str, depth: int) -> list[Json]:
    calls = []
    wide = not depth and rng.random() < plan.get("wide", 0)
    for index in range(60 if wide else rng.choice([1, 1, 1, 2, 3] if not depth else [1, 1, 2])):
        own = f"{tag}{index}"
        call = {
            "destination": rng.choice(plan["destinations"]),
            "path": f"/x/{own}",
            "body": {"t": own, "no": rng.random() < 0.15},
        }
        if rng.random() < 0.02:
            call["body"]["pad"] = value(own, 1500)
        if rng.random() < 0.8 or wide and call["body"]["no"]:
            call["name"] = own
            for branch in ("then", "otherwise"):
                if depth < 2 and not wide and rng.random() < 0.25:
                    call[branch] = effects(own + branch[0], depth + 1)
        calls.append(call)
    return calls


def every(calls: list[Json]) -> Iterator[Json]:
    for call in calls:
        yield call
        yield from every(call.get("then", []) + call.get("otherwise", []))


def strip(calls: list[Json]) -> list[Json]:
    for call in every(calls):
        call["body"].pop("pad", None)
    return calls


async def attempt(command: Json, wait: str = "", other: bool = False, **options: Any) -> Json:
    if plan.get("forget") and now() - command["born"] > plan["forget"] / 2:
        return {"s": 200}
    got = await ask(
        command["key"],
        "POST",
        f"/v1/apps/{command['key']}/transact{wait}",
        command["bytes"] + b" " * other,
        f"Idempotency-Key: {command['c']}\r\n" if rng.random() < 0.9 else f"Idempotency-Key: \"{command['c']}\"\r\n",
        **options,
    )
    log(e="try", c=command["c"], wait=bool(wait), other=other, **got)
    command["answered"] |= is_answer(got)
    return got


async def new_command(number: int) -> None:
    name, key = f"{me}c{number}", pick_key()
    body: Json = {}
    if rng.random() < 0.25:
        body["expectedVersion"] = versions.get(key, 0)
    names = rng.sample("abcd", rng.choice([0, 1, 1, 2, 3]))
    body["delete"] = [each for each in names if rng.random() < 0.25]
    body["put"] = {
        each: value(name, rng.choice([4] * 30 + [200] * 10 + [plan["large"]]))
        for each in names
        if each not in body["delete"]
    }
    if key.startswith("tally"):
        body["ttl"] = {
            each: rng.choice([500, 2000, 5000, 15000, 40000, 3600000]) for each in body["put"] if rng.random() < 0.65
        }
        if rng.random() < 0.002:
            body["boom"] = True
    body["effects"] = effects(name + "e", 0) if rng.random() < plan["effects"] else []
    command = {"c": name, "key": key, "bytes": json.dumps(body).encode(), "answered": "boom" in body, "born": now()}
    log(e="cmd", c=name, key=key, body=body | {"put": list(body["put"]), "effects": strip(body["effects"])})
    commands.append(command)
    named.extend((key, call["name"]) for call in every(body["effects"]) if "name" in call)
    wait = (
        f"?wait=settled&timeout={rng.choice(['5ms', '300ms', '2s', '10s'])}"
        if body["effects"] and rng.random() < 0.3
        else ""
    )
    if rng.random() < 0.05:
        await asyncio.gather(*(attempt(command, wait) for _ in range(3)))
    for _ in range(rng.choice([1, 1, 2, 5, 20])):
        if command["answered"] and "boom" not in body or state["phase"] != "load":
            break
        if not is_answer(await attempt(command, wait)):
            await asyncio.sleep(rng.random() * 0.3)


async def read(key: str, query: str, name: str | None = None, **options: Any) -> bool:
    got = await ask(key, "GET", f"/v1/apps/{key}/{query}" + (f"?name={name}" if name else ""), **options)
    log(e="read", key=key, q=query, name=name, last=state["phase"] == "sweep", **got)
    return is_answer(got)


async def one(number: int) -> None:
    draw = rng.random()
    if draw < 0.5 or not named:
        await new_command(number)
    elif draw < 0.6:
        command = recent(commands)
        if command["answered"] and b'"boom"' not in command["bytes"] and rng.random() < 0.1:
            await attempt(command, other=True)
        elif command["answered"] or rng.random() < 0.3:
            await attempt(command, rng.choice(["", "?wait=settled&timeout=5ms", "?wait=settled&timeout=1s"]))
    elif draw < 0.72:
        key, name = recent(named)
        await read(key, "outcome", name)
    else:
        key = pick_key() if rng.random() < 0.6 else recent(commands)["key"]
        await (
            read(key, "all")
            if key.startswith("tally")
            else read(key, "record", rng.choice("abcd"))
            if draw < 0.95
            else read(key, "version")
        )


async def naps() -> None:
    """Unrecorded queries that fill event loops, so that groups move between loops and nodes, and requests are refused."""
    running: set[asyncio.Task[Any]] = set()
    while state["phase"] == "load":
        await lull()
        rate, keys, first = state.get("naps") or (0, 0, 0)
        await asyncio.sleep(rng.expovariate(rate) if rate else 0.1)
        if rate and len(running) < 60:
            key = f"tally/k{first + rng.randrange(keys)}"
            launch(running, ask(key, "GET", f"/v1/apps/{key}/nap?ms=12", seconds=2))


async def client() -> None:
    running: set[asyncio.Task[Any]] = set()
    due, napping = now(), asyncio.create_task(naps())
    for number in itertools.count():
        if state["phase"] != "load":
            break
        await lull()
        due = max(due, now() - 0.2) + rng.expovariate(plan["rate"] * state["pace"])
        if due > now() + 0.002 or number % 20 == 0:
            await asyncio.sleep(due - now())
        if len(running) < 1000:
            launch(running, one(number))
    await asyncio.gather(napping, *running)
    await reach("repeat")

    async def repeat(command: Json) -> bool:
        if command["key"] not in groups:
            await read(
                command["key"], "all" if command["key"].startswith("tally") else "version", direct=False, seconds=5
            )
        return is_answer(await attempt(command, direct=True, seconds=5))

    await each_of(
        [each for each in commands if b'"boom"' not in each["bytes"] and (not each["answered"] or rng.random() < 0.15)],
        repeat,
    )
    done("repeat")
    await reach("sweep")
    keys = {each["key"] for each in commands}
    reads = [(key, "all") for key in keys if key.startswith("tally")] + [
        (key, "record", name) for key in keys if key.startswith("outbox") for name in "abcd"
    ]
    await each_of(
        reads + [(key, "outcome", name) for key, name in named], lambda item: read(*item, direct=True, seconds=5)
    )
    done("sweep")


asyncio.run(main(client))
