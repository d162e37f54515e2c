"""Stops that an operator makes: a rolling upgrade, and those that Semel says are safe."""

import random
import signal
import time

from cluster import (
    booting,
    cli,
    get,
    held,
    lock,
    members,
    note,
    operating,
    over,
    rest,
    silent_groups,
    start,
    stop,
    tainted,
    upgraded,
)
from settings import ZONES, faults, now, options, state, zone_of


def stop_signal(rng: random.Random) -> int:
    return rng.choice([signal.SIGTERM] * 3 + [signal.SIGKILL] * ("kill" in faults))


def take(node: int) -> None:
    """Waits until this node can be held with at most a minority faulty."""
    while True:
        with lock:
            if node not in held and len(held | set(tainted) | {node}) <= max(1, options.size // 2):
                held.add(node)
                return
        time.sleep(0.02)


def upgrade_lane(rng: random.Random) -> None:
    """Upgrades node by node. Before the last, it takes one back and upgrades it again."""
    *first, last = rng.sample(members, len(members))
    steps = first + rng.sample(first, min(1, len(first))) * 2 + [last]
    for node in steps:
        over.wait(options.seconds / 3 / len(steps))
        take(node)
        note("begin", kind="term", nodes=[node])
        stop([node], stop_signal(rng))
        upgraded.symmetric_difference_update({node})
        note("upgraded", node=node, new=node in upgraded)
        start(node)
        note("end", kind="term", nodes=[node])
        held.remove(node)
        began = now()
        while get(node, "/readyz") is None and now() - began < 20:
            time.sleep(0.3)


def watch_members(_: random.Random) -> None:
    """Notes the zones of each new set of members that a primary names."""
    named: set[tuple[int, ...]] = set()
    while state["phase"] != "over":
        for node in list(members):
            for group in (get(node, "/v1/status") or {"groups": []})["groups"]:
                if group.get("view") is not None and (key := (group["group"], *group["members"])) not in named:
                    named.add(key)
                    note("members", group=group["group"], zones=[zone_of(each) for each in group["members"]])
        time.sleep(0.5)


def take_all() -> list[int]:
    """Holds every node once none is faulty. Gives none if the faults end first."""
    taken: list[int] = []
    state["closing"] = True  # No other fault of nodes begins.
    while not taken and not over.wait(0.02):
        with lock:
            taken = [] if held or tainted or booting else list(members)
            held.update(taken)
    state["closing"] = False
    return taken


def may_stop_lane(rng: random.Random) -> None:
    """Asks whether a zone, two nodes or any one node may stop, and stops them if so."""
    while not over.wait(rng.choice([1, 3, 10])) and (everyone := take_all()):
        zone, pair = rng.choice(ZONES), rng.sample(everyone, 2)
        in_zone = ([each for each in everyone if zone_of(each) == zone], f"nodes may-stop --zone {zone}")
        some, question = rng.choice(
            [in_zone, in_zone, (pair, f"nodes may-stop {pair[0]} {pair[1]}"), (pair[:1], "status")]
        )
        with operating:
            answer = cli(*question.split())
            note("asked", question=question, code=answer.returncode, said=(answer.stdout + answer.stderr)[-200:])
            if answer.returncode:
                held.difference_update(everyone)
                continue
            left = [each for each in everyone if each not in some]
            note("begin", kind="may-stop", nodes=some)
            stop(some, stop_signal(rng))
            note("permitted", question=question, silent=silent_groups(rng, left, 20))
        held.difference_update(left)
        rest(rng, [1, 4, 12])
        for node in some:
            start(node)
        note("end", kind="may-stop", nodes=some)
        held.difference_update(some)
