"""The customers, providers, support and operator of examples/marketplace: market.py FOLDER f."""

import asyncio
import base64
import functools
import hmac
import json
import os
import time
from typing import Any

from records import LISTED, MARKET_PORT, Json
from session import ask, done, each_of, folder, http, launch, log, lull, main, now, plan, recent, rng, state

SECRET = b"0123456789abcdef0123456789abcdef"
SKUS = [f"s{number}" for number in range(60)]
ENDS = ("paid", "cancelled", "capture-failed", "needs-staff", "new")  # A restore may drop the placing.
CHECKOUT = f"Authorization: Bearer {open(f'{folder}/certs/checkout.token').read().strip()}\r\n" if plan["tls"] else ""
renewals: list[str] = []
orders: dict[str, Json] = {}
names: list[str] = []
Action = tuple[str, str, str]  # The order, the path, and for a payout the item
keys: dict[str, Action] = {}
answers: dict[str, tuple[int, int]] = {}
done_before: dict[Action, tuple[int, int]] = {}
first_sent: dict[tuple[str, str], float] = {}


def action_of(path: str, body: Json) -> Action:
    return body["order"], path, body["what"]["sku"] if path == "/payouts" else ""


def act(action: Action, key: str) -> tuple[int, int]:
    order, path, item = action
    status, number = 402 if "/events/" not in path and rng.random() < 0.1 else 200, len(answers)
    keys[key], answers[key], done_before[action] = action, (status, number), (status, number)
    log(e="verdict", t=now(), order=order, path=path, item=item, status=status, n=number, key=key)
    return status, number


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
                act(action_of(path, body), key)
            elif keys[key] != action_of(path, body):
                log(e="reuse", t=now(), key=key, first=keys[key], then=action_of(path, body))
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
    if first_sent.setdefault((order, command), now()) < state.get("retries-over", 0):
        return True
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
        headers = f"Idempotency-Key: {command}\r\n" + CHECKOUT * (command == "place")
        got = await ask(order, "POST", f"/v1/apps/market/{order}/{command}", body, headers)
    log(
        e="sent",
        order=order,
        command=command,
        s=got["s"],
        first=first_sent[order, command],
        t1=got["t1"],
        last=state["phase"] == "repeat",
    )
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


async def overstep(order: str) -> None:
    """Asks for an internal command, or with the checkout's token for what that may not do."""
    method, target = rng.choice(
        [("POST", "/v1/apps/market/sku:s0/take")]
        + [("POST", f"/v1/apps/market/{order}/cancel"), ("GET", f"/v1/keys/market/{order}/history")] * plan["tls"]
    )
    headers = f"Idempotency-Key: beyond-{order}\r\n{CHECKOUT}"
    log(e="overstep", target=target, **await ask(None, method, target, b"1" * (method == "POST"), headers))


async def renew(key: str) -> None:
    """Starts a schedule, and may stop it."""
    renewals.append(key)
    for command, seconds in [("start", 0)] + [("stop", 120 * rng.random())] * (rng.random() < 0.3):
        until = now() + seconds
        while now() < until and state["phase"] == "load":
            await asyncio.sleep(0.2)
        while state["phase"] == "load":
            got = await ask(key, "POST", f"/v1/apps/renewals/{key}/{command}", b"0", f"Idempotency-Key: {command}\r\n")
            if got["s"] in (200, 409):
                break
            await asyncio.sleep(0.5)


async def read_series(key: str, until: float) -> bool:
    """Gives whether it has stopped, or has had time to run for this wall time."""
    if (got := await ask(key, "GET", f"/v1/apps/renewals/{key}/series"))["s"] != 200:
        return False
    for series in got["r"]["result"]:
        if is_last():
            log(e="series", key=key, until=until, **series)
        elif series["runsAtStop"] < 0:
            return bool(max([series["beganMillis"], *(due for due, _ in series["runs"])]) // 60000 >= until // 60)
    return True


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
    """One try, which looks the call up by its content. If it fails, the next listing shows the effect again."""
    if (shown := await ask(None, "GET", f"/v1/effects/{effect['id']}", among=[node]))["s"] != 200:
        return True
    (effect,) = shown["r"]["effects"]
    if effect["state"] != "unknown":
        return True
    action = action_of(effect["path"], json.loads(effect["bodies"]["request"]["text"]))
    if action not in done_before and not effect["repeatable"]:
        act(action, f"operator-{len(answers)}")
    status, number = done_before.get(action, (0, 0))
    verb = f"resolve?outcome={'succeeded' if status == 200 else 'refused&expect=unknown'}&status={status}&"
    target = f"/v1/effects/{effect['id']}/{verb if status else 'repeat?'}repeats={effect['repeats']}"
    got = await ask(None, "POST", target, json.dumps({"n": number}).encode() * bool(status), among=[node])
    log(e="settled", t=now(), order=action[0], target=target, path=action[1], why=effect["detail"], s=got["s"])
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
            await asyncio.sleep(1)

    async def resend() -> None:
        """After a restore from an incomplete archive, the last commands come again before the release, in any order."""
        while True:
            if (since := state.get("resend")) and not os.path.exists(f"{folder}/done-f-resend-{since}"):
                again = [each for each, t in first_sent.items() if t > since]
                await each_of(rng.sample(again, len(again)), lambda each: send(*each))
                done(f"resend-{since}")
            await asyncio.sleep(0.1)

    async def repeat(order: str) -> bool:
        return all([await send(order, command) for command in orders[order]["commands"]])

    async def has_ended(order: str) -> bool:
        return await read_state(order) in ENDS

    await asyncio.start_server(provide, "192.0.2.100", MARKET_PORT, backlog=4096)
    running: set[asyncio.Task[Any]] = set()
    waiting: set[asyncio.Task[Any]] = set()
    launch(running, operate())
    _ = asyncio.create_task(resend())
    while state["phase"] in ("load", "heal"):
        await lull()
        if state["phase"] == "load" and len(running) < 400:
            launch(running, shop(f"o{len(orders)}"))
            if names and rng.random() < 0.2:
                launch(running, support())
                launch(running, overstep(recent(names)))
            if len(renewals) < 150 and rng.random() < 0.2:
                launch(waiting, renew(f"r{len(renewals)}"))
        await asyncio.sleep(rng.expovariate(plan["market"]))
    read_renewal = functools.partial(read_series, until=time.time())
    await each_of(names, repeat)
    done("repeat")
    await asyncio.gather(*running, *waiting)
    ending = asyncio.gather(each_of(names, has_ended), each_of(renewals, read_renewal))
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
    await each_of(renewals, read_renewal)
    done("sweep")


asyncio.run(main(market))
