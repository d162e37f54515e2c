"""The customers, providers, support and operator of examples/marketplace: market.py FOLDER f."""

import asyncio
import base64
import functools
import hmac
import json
import time
from typing import Any

from records import LISTED, MARKET_PORT, Json
from session import ask, done, each_of, http, launch, log, lull, main, now, plan, recent, rng, state

SECRET = b"0123456789abcdef0123456789abcdef"
SKUS = [f"s{number}" for number in range(60)]
ENDS = ("paid", "cancelled", "capture-failed", "needs-staff")
orders: dict[str, Json] = {}
names: list[str] = []
answers: dict[str, tuple[int, int]] = {}


async def provide(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Keyed providers, which refuse some calls, put some off, and lose some answers."""
    try:
        while True:
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")[:-2]
            headers = {key.lower(): text.strip() for key, _, text in (line.partition(":") for line in lines)}
            body, path = json.loads(await reader.readexactly(int(headers["content-length"]))), first.split(" ")[1]
            key, faulty = headers["idempotency-key"], state["phase"] == "load"
            replayed = key in answers
            if faulty and rng.random() < 0.03:
                writer.write(b"HTTP/1.1 429 X\r\ncontent-length: 0\r\n\r\n")
                continue
            if not replayed:
                answers[key] = 402 if "/events/" not in path and rng.random() < 0.1 else 200, len(answers)
                log(e="verdict", t=now(), order=body["order"], path=path, status=answers[key][0], n=answers[key][1])
            await asyncio.sleep(rng.choice([0] * 10 + [0.05, 0.5]))
            if faulty and rng.random() < 0.02:
                break
            status, content = answers[key][0], json.dumps({"n": answers[key][1]})
            more = "idempotent-replayed: true\r\n" * replayed
            writer.write(f"HTTP/1.1 {status} X\r\n{more}content-length: {len(content)}\r\n\r\n{content}".encode())
    except (OSError, asyncio.IncompleteReadError):
        pass
    finally:
        writer.close()


async def send(order: str, command: str) -> bool:
    """Gives whether it was answered. The courier's scan is a signed webhook."""
    if command == "scan":
        body, stamp = json.dumps({"order": order, "signedBy": "Ada"}).encode(), int(time.time())
        signature = base64.b64encode(hmac.digest(SECRET, f"{order}.{stamp}.".encode() + body, "sha256")).decode()
        headers = f"webhook-id: {order}\r\nwebhook-timestamp: {stamp}\r\nwebhook-signature: v1,{signature}\r\n"
        node = rng.choice(state["nodes"])
        status, _, _ = await http(
            f"192.0.2.{node}", plan["port"] + 2, "POST", "/v1/webhooks/hook", body, headers, secure=False
        )
        got: Json = {"s": status, "t1": now()}
    else:
        body = json.dumps(orders[order]["basket"] if command == "place" else "").encode()
        got = await ask(order, "POST", f"/v1/apps/market/{order}/{command}", body, f"Idempotency-Key: {command}\r\n")
    log(e="sent", order=order, command=command, s=got["s"], t1=got["t1"], last=state["phase"] == "repeat")
    return got["s"] in (200, 409)


async def shop(order: str) -> None:
    """The scan or the cancellation comes at any moment, or neither does."""
    skus = {SKUS[min(len(SKUS) - 1, int(rng.expovariate(0.1)))] for _ in range(rng.randint(1, 4))}
    items = [{"sku": sku, "count": rng.randint(1, 2), "seller": sku, "cents": 5} for sku in sorted(skus)]
    commands = ["place"] + ["cancel"] * (rng.random() < 0.25) + ["scan"] * (rng.random() < 0.8)
    orders[order] = {"basket": {"card": "visa", "items": items}, "commands": commands}
    names.append(order)
    log(e="order", order=order, items=items)
    for command in commands:
        while not await send(order, command) and state["phase"] == "load":
            await asyncio.sleep(0.5)
        await asyncio.sleep(rng.choice([0, 0.02, 0.1, 0.5, 2]) * rng.random())


async def read_state(order: str) -> Any:
    got = await ask(order, "GET", f"/v1/apps/market/{order}/state")
    if got["s"] == 200:
        orders[order]["seen"] = got["r"]["result"]
        log(e="state", order=order, state=got["r"]["result"], n=got["n"], t0=got["t0"], t1=got["t1"], last=is_last())
    return got["s"] == 200 and got["r"]["result"]


async def read_pages(target: str, field: str, **what: str) -> bool:
    """Logs all the pages, from one cluster."""
    found, after, t0, among = [], "", now(), state["nodes"]
    while (got := await ask(None, "GET", f"{target}?limit={rng.choice([7, 1000])}{after}", among=among))["s"] == 200:
        found += got["r"][field]
        if "next" not in got["r"]:
            log(e=field, found=found, n=got["n"], t0=t0, t1=now(), last=is_last(), **what)
            return True
        after = "&after=" + got["r"]["next"]
    return False


async def read_history(order: str) -> bool:
    return await read_pages(f"/v1/keys/market/{order}/history", "runs", order=order)


async def read_list(listed: str) -> bool:
    return await read_pages(f"/v1/lists/market/{listed}", "keys", state=listed)


async def read_stock(sku: str) -> bool:
    if (got := await ask(None, "GET", f"/v1/apps/market/sku:{sku}/stock"))["s"] == 200:
        log(e="stock", sku=sku, left=got["r"]["result"])
    return bool(got["s"] == 200)


async def support() -> None:
    """Reads some states just before and after a listing, so that a lag of any length would show."""
    listed = rng.choice([LISTED[0], *LISTED])
    known = [order for order in names if orders[order].get("seen") == listed]
    some = {*known[-2:], rng.choice(names), *(recent(names) for _ in range(4))}
    await asyncio.gather(*map(read_state, some), read_history(min(some)))
    await read_list(listed)
    await asyncio.gather(*map(read_state, some), read_history(min(some)))


async def settle(node: int, effect: Json) -> bool:
    """One try. If it fails, the next listing shows the effect again."""
    status, number = answers.get(effect["idempotencyKey"], (0, 0) if effect["repeatable"] else (402, -1))
    verb = f"resolve?outcome={'succeeded' if status == 200 else 'refused&expect=unknown'}&status={status}&"
    target = f"/v1/effects/{effect['id']}/{verb if status else 'repeat?'}repeats={effect['repeats']}"
    await ask(None, "POST", target, json.dumps({"n": number}).encode() * bool(status), among=[node])
    return True


async def attend() -> int:
    """Settles what is unknown by the providers' records, and gives how much is still open."""
    left = 0
    for group in range(plan["groups"]):
        effects = await ask(None, "GET", f"/v1/groups/{group}/effects?limit=1000&stuck=false", seconds=2)
        messages = await ask(None, "GET", f"/v1/groups/{group}/messages?state=unknown", seconds=2)
        if effects["s"] != 200 or messages["s"] != 200:
            return 1
        left += len(effects["r"]["effects"]) + sum(
            messages["r"]["counts"][each] for each in ("waiting", "stuck", "outcomePending", "unknown")
        )
        for message in messages["r"]["messages"]:
            await ask(None, "POST", f"/v1/messages/{message['id']}/repeat", among=[messages["n"]])
        unknown = [each for each in effects["r"]["effects"] if each["state"] == "unknown"]
        await each_of(unknown, functools.partial(settle, effects["n"]))
    if not state.get("restoring"):
        await ask(None, "POST", "/v1/release", seconds=3)
    return left


def is_last() -> bool:
    return bool(state["phase"] == "sweep")


async def market() -> None:
    async def operate() -> None:
        while state["phase"] in ("load", "heal", "repeat"):
            await attend()
            if state.get("resend"):  # Only the rules for lists judge a run that needs this.
                done(f"resend-{state['resend']}")
            await asyncio.sleep(1)

    async def repeat(order: str) -> bool:
        return all([await send(order, command) for command in orders[order]["commands"]])

    async def has_ended(order: str) -> bool:
        return await read_state(order) in ENDS

    await asyncio.start_server(provide, "192.0.2.100", MARKET_PORT, backlog=4096)
    running: set[asyncio.Task[Any]] = set()
    launch(running, operate())
    while state["phase"] in ("load", "heal"):
        await lull()
        if state["phase"] == "load" and len(running) < 400:
            launch(running, shop(f"o{len(orders)}"))
            if names and rng.random() < 0.2:
                launch(running, support())
        await asyncio.sleep(rng.expovariate(plan["market"]))
    await each_of(names, repeat)
    done("repeat")
    await asyncio.gather(*running)
    ending = asyncio.create_task(each_of(names, has_ended))
    calm = 0
    while calm < 2 and not is_last():
        calm = calm + 1 if not await attend() and ending.done() else 0
        await asyncio.sleep(0.5)
    done("drain")
    ending.cancel()
    while not is_last():
        await asyncio.sleep(0.1)
    for task, items in (read_state, names), (read_history, names), (read_list, LISTED), (read_stock, SKUS):
        await each_of(items, task)
    done("sweep")


asyncio.run(main(market))
