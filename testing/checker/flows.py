"""A client and webhook provider of Flow.java (flows.py FOLDER f), or two readers of every feed (FOLDER feed)."""

import asyncio
import base64
import hmac
import itertools
import json
import time
from collections.abc import Callable
from typing import Any

from records import Json, is_answer
from session import ask, done, each_of, http, launch, log, lull, main, me, now, plan, reach, recent, rng, state

KEYS, PURGED, SECRET = 300, 24, b"0123456789abcdef0123456789abcdef"
roots: list[Json] = []


def chance(share: float) -> bool:
    return rng.random() < share


def pad() -> int:
    return int(rng.choice([0, plan["pad"] // 10, plan["pad"]]))


def pick_key() -> str:
    draw = rng.random()
    return (
        f"k{min(KEYS - 1, int(rng.expovariate(.7)))}"
        if draw < 0.4
        else f"k{rng.randrange(KEYS)}"
        if draw < 0.85
        else f"p{min(PURGED - 1, int(rng.expovariate(.15)))}"
    )


def soon(choices: list[int]) -> int:
    return int(time.time() * 1000) + rng.choice(choices)


def call(name: str) -> Json:
    made = {"tag": name, "destination": rng.choice(plan["destinations"]), "no": chance(0.15), "pad": pad()}
    if chance(plan["once"]):
        made["once"] = name
    if chance(0.5):
        made["name"] = rng.choice("xyz")
    if chance(0.25):
        made["notAfter"] = soon([-1000, 5, 30, 300, 2000, 8000, 25000, 1200000])
    return made


def contested_name() -> str:
    """A once name that every step picks for a while, so that some outlast a fault, a purge or a restore."""
    seconds = rng.choice([1, 5, 30])
    return f"race-{seconds}-{int(now() / seconds)}"


def step(name: str, key: str, depth: int) -> Json:
    made: Json = {"id": name, "hours": rng.choice([0, 0, 1, 5, 900]), "pad": pad() // 4}
    names = rng.sample(["da", "db", "dc"], rng.choice([0, 1, 1, 2]))
    made |= {
        flag: True
        for flag, share in (("look", 0.5), ("list", 0.1), ("purge", 0.025 * (key[0] == "p" and not plan["lossy"])))
        if chance(share)
    }
    made |= {"delete": names[:1], "put": names[1:]} if chance(0.3) else {"put": names}
    made |= {field: [rng.choice("xyz")] for field in ("cancel", "unschedule") if chance(0.15)}
    wide = rng.choice([0.1, 0.5, 0.9]) if not depth and chance(plan["wide"]) else 0  # Sixty timers, messages or calls.
    count, depth = (60, 2) if wide else (rng.choice([[0, 1, 1, 1, 2, 3], [0, 0, 1, 2], [0, 0, 1], [0]][depth]), depth)
    for index in range(count):
        own, draw = f"{name}.{index}", wide or rng.random()
        if draw < 0.3:
            delays = [0, 20, 200, 200, 1000, 1000, 3000, 8000, 15000, 1200000]
            timer = {
                "name": rng.choice(["x", "y", "z", own, own]),
                "step": step(own, key, depth + 1) | {"timed": True},
                "pad": pad(),
            }
            made.setdefault("timers", []).append(
                timer | ({"after": rng.choice(delays)} if chance(0.6) else {"at": soon(delays) // 500 * 500})
            )
            continue
        if draw < 0.6:
            target = key if chance(0.05) else pick_key()
            effect: Json = {
                "id": own,
                "to": target,
                "pad": pad(),
                "step": step(own, target, depth + 1)
                | ({"receipt": True} if plan["lossy"] else {})
                | ({"even": True} if chance(0.1) else {}),
            }
        else:
            effect = {"id": own} | call(own)
        if chance(0.15):
            effect["bare"] = True
        else:
            effect |= {branch: step(own + branch[0], key, depth + 1) for branch in ("then", "otherwise") if chance(0.4)}
            if "to" in effect and key[0] == "k":
                effect["step"]["gift"] = rng.randint(1, 20)
        made.setdefault("effects", []).append(effect)
    for each in made.get("timers", []) + made.get("effects", []) if wide else ():
        each["pad"] = min(each["pad"], 4000)
    calls = [each for each in made.get("effects", []) if "tag" in each]
    if calls and chance(plan["races"]):
        rng.choice(calls).update(once=contested_name(), ask=True)
    return made


async def deliver(root: Json, forged: bool = False, seconds: float | None = None) -> bool:
    body, stamp, node, t0 = root["bytes"] + b" " * rng.randrange(2), int(time.time()), rng.choice(state["nodes"]), now()
    signature = base64.b64encode(
        hmac.digest(SECRET + b"x" * forged, f"{root['id']}.{stamp}.".encode() + body, "sha256")
    ).decode()
    status, _, reply = await http(
        f"192.0.2.{node}",
        plan["port"] + 2,
        "POST",
        "/v1/webhooks/hook",
        body,
        f"webhook-id: {root['id']}\r\nwebhook-timestamp: {stamp}\r\nwebhook-signature: v1,{signature}\r\n",
        seconds or rng.choice([0.03, 1, 3, 3]),
        secure=False,
    )
    log(e="event", c=root["id"], forged=forged, n=node, t0=t0, t1=now(), s=status, r=reply)
    root["answered"] |= status in (200, 409)
    return status in (200, 409) or b'"even"' in root["bytes"] and status == 503 and " at " in " " + reply["detail"]


async def attempt(root: Json, **options: Any) -> bool:
    if (
        root["born"] < state.get("retries-over", 0) or plan["forget"] and root.get("sent")
    ):  # A short retention would let a late repeat run again.
        return True
    root["sent"] = True
    if root["event"]:
        return await deliver(root, seconds=options.get("seconds"))
    wait = "?wait=settled&timeout=2s" * (not options and chance(0.15))
    got = await ask(
        root["key"],
        "POST",
        f"/v1/apps/{root['key']}/do{wait}",
        root["bytes"],
        f"Idempotency-Key: {root['id']}\r\n",
        **options,
    )
    log(e="do", c=root["id"], wait=bool(wait), **got)
    root["answered"] |= (final := is_answer(got) or got["s"] in (409, 410, 422))
    return final


async def send(body: Json, key: str) -> None:
    """Sends a new step as a command or an event. Half of the commands emit a contested name without asking."""
    body |= {"root": True, "key": key} | ({"even": True} if chance(0.1) else {})
    event = chance(0.2)
    for effect in body.get("effects", []) if not event and chance(0.5) else ():
        effect.pop("ask", None)
    root = {
        "id": body["id"],
        "key": f"flow/{key}",
        "bytes": json.dumps(body).encode(),
        "event": event,
        "answered": False,
        "born": now(),
    }
    log(e="step", step=body, event=event, t=now())
    if event and chance(0.05):
        await deliver(root, forged=True)
        return
    roots.append(root)
    if chance(0.05):
        await asyncio.gather(*(attempt(root) for _ in range(3)))
    for _ in range(rng.choice([1, 1, 2, 5, 20])):
        if root["answered"] or state["phase"] != "load" or await attempt(root) and not event:
            break
        await asyncio.sleep(rng.random() * 0.3)


async def race(name: str, key: str) -> None:
    """Three different commands or events, each through its own connection, emit one name at once."""
    once = rng.choice([name, contested_name()])
    rivals = [
        {"id": own, "effects": [{"id": f"{own}.0"} | call(f"{own}.0") | {"once": once, "ask": True}]}
        for own in (name + letter for letter in "abc")
    ]
    await asyncio.gather(*(send(each, key) for each in rivals))


async def one(number: int) -> None:
    draw, key, name = rng.random(), pick_key(), f"{me}{number}"
    if draw < 0.6 or not roots:
        await asyncio.gather(send(step(name, key, 0), key), *([race(name, key)] if chance(plan["races"] / 5) else []))
    elif draw < 0.75:
        await attempt(recent(roots))
    else:
        log(e="head", of=key, **await ask(f"flow/{key}", "GET", f"/v1/apps/flow/{key}/head"))


async def pages(key: str | None, path: str, following: Callable[[Json], tuple[list[Any], Any]], what: Json) -> bool:
    """Reads a list to its end."""
    found, after = [], ""
    while (got := await ask(key, "GET", path + after, direct=False, seconds=5))["s"] == 200:
        items, after = following(got["r"])
        found += items
        if not after:
            log(**what, lines=found, t=now())
            return True
    return False


async def resend() -> None:
    """After a restore from an incomplete archive, most of the last commands and events come again before the release."""
    while True:
        if since := state.get("resend"):
            await each_of(
                [each for each in roots if each["born"] > since and chance(0.7)],
                lambda root: attempt(root, direct=False, seconds=8),
            )
            done(f"resend-{since}")
            while state.get("resend"):
                await asyncio.sleep(0.1)
        await asyncio.sleep(0.1)


async def client() -> None:
    running: set[asyncio.Task[Any]] = set()
    _ = asyncio.create_task(resend())
    for number in itertools.takewhile(lambda _: state["phase"] == "load", itertools.count()):
        await asyncio.sleep(rng.expovariate(plan["flows"] * state["pace"]))
        await lull()
        if len(running) < 500:
            launch(running, one(number))
    await asyncio.gather(*running)
    await reach("repeat")
    await each_of(
        [each for each in roots if not each["answered"] or chance(0.5 if "restore" in plan["faults"] else 0.15)],
        lambda root: attempt(root, direct=False, seconds=8),
    )
    done("repeat")
    await reach("sweep")
    keys = [f"k{each}" for each in range(KEYS)] + [
        f"{prefix}p{each}" for each in range(PURGED) for prefix in ("", "kept-")
    ]
    await each_of(
        keys,
        lambda key: pages(
            None,
            f"/v1/apps/flow/{key}/journal?",
            lambda r: (r["result"]["lines"], r["result"]["after"] and "after=" + r["result"]["after"]),
            {"e": "journal", "of": key},
        ),
    )
    await each_of(
        range(plan["groups"]),
        lambda group: pages(
            None,
            f"/v1/groups/{group}/timers?limit=1000",
            lambda r: (
                [[each["key"], each["name"], each["dueMillis"]] for each in r["timers"]],
                r.get("next") and "&cursor=" + r["next"],
            ),
            {"e": "timers"},
        ),
    )
    done("sweep")


async def follow(reader: int, group: int) -> None:
    """Reader 0 keeps up. Reader 1 dawdles, and now and then starts afresh."""
    cursor = None
    while True:
        await lull()
        last = state["phase"] == "sweep"
        got = await ask(
            None,
            "GET",
            f"/v1/groups/{group}/changes?app=flow" + f"&after={cursor}" * bool(cursor),
            direct=False,
            seconds=3,
        )
        lines, end = got.pop("r"), {}
        if got["s"] == 200:
            end = lines[-1]

            def brief(name: str, value: Any) -> Any:
                return value and (
                    [each["nonce"] for each in value]
                    if name[0] == "j"
                    else value | {"tail": 0}
                    if name == "head"
                    else value.split(" ")[0]
                )

            got |= {
                "state": end["state"],
                "op": end["op"],
                "reset": any("reset" in each for each in lines),
                "lines": [
                    [each["op"], each["key"], each["name"], brief(each["name"], each.get("value"))]
                    for each in lines
                    if each.get("name", "w")[0] != "w"
                ],
            }
        if got["s"] in (200, 400, 410, 500):
            log(e="page", reader=reader, group=group, fresh=not cursor, last=last, **got)
        cursor = None if got["s"] == 410 else end.get("cursor", cursor)
        if end.get("state") == "current" and last:
            return
        if end.get("state") == "current" and reader and state["phase"] == "load" and chance(0.15):
            cursor = None
        if reader or end.get("state") not in ("copying", "behind"):
            await asyncio.sleep(rng.choice([0.1, 0.5, 1, 6]) if reader and not last else 0.5)


async def feed() -> None:
    await asyncio.gather(*(follow(reader, group) for reader in (0, 1) for group in range(plan["groups"])))
    done("sweep")


asyncio.run(main(feed if me == "feed" else client))
