"""Faults of nodes, their disks and the links between them."""

import contextlib
import os
import random
import shutil
import signal

from cluster import (
    addresses,
    booting,
    cut,
    delay_syncs,
    disk,
    firewall,
    get,
    held,
    image,
    lock,
    members,
    mount,
    nodes,
    note,
    over,
    rest,
    set_clock,
    sh,
    silent_groups,
    spaces,
    start,
    stop,
    tainted,
)
from settings import (
    SEVERAL_NODES_FAULTS,
    DISK_FAULTS,
    NODE_FAULTS,
    OTHER_FAULTS,
    PORT,
    faults,
    folder,
    now,
    options,
    state,
)


def slow_down(some: list[int], seconds: float, rng: random.Random) -> None:
    for node in some:
        delay_syncs(node, seconds)
    rest(rng, [3, 8, 15])
    for node in some:
        delay_syncs(node, 0)


def node_fault(kind: str, node: int, rng: random.Random) -> None:
    others = [each for each in spaces if each != node]
    if kind in ("kill", "term", "power"):
        stop([node], signal.SIGTERM if kind == "term" else signal.SIGKILL, kind == "power")
        rest(rng)
        start(node)
    elif kind in ("pause", "stutter"):
        for _ in range(1 if kind == "pause" else 8):
            nodes[node].send_signal(signal.SIGSTOP)
            rest(rng) if kind == "pause" else rest(rng, [0.1, 0.3, 0.5])
            nodes[node].send_signal(signal.SIGCONT)
            rest(rng, [0.02, 0.2, 0.5])
    elif kind == "freeze":
        sh("fsfreeze", "-f", disk(node))
        rest(rng)
        sh("fsfreeze", "-u", disk(node))
    elif kind == "slow":
        slow_down([node], rng.choice([0.03, 0.15, 0.8, 3]), rng)
    elif kind in NODE_FAULTS:
        some = rng.sample([each for each in members if each != node], min(len(members) - 1, rng.randint(1, 3)))
        way = rng.choice([("output", "ip daddr"), ("input", "ip saddr")])
        lines = {
            "isolate": cut(node, others),
            "link": cut(node, some),
            "reset": cut(node, rng.choice([others, some]), "reject with tcp reset"),
            "lossy": [
                (
                    "input",
                    f"ip saddr {addresses(others + [100] * rng.randint(0, 1))} numgen random mod 100 < {rng.choice([3, 10, 30])} drop",
                )
            ],
            "oneway": [
                (
                    way[0],
                    f"{way[1]} {addresses(rng.choice([others, some]))} {rng.choice(['', f'tcp dport {PORT + 1}', f'tcp dport {PORT}'])} drop",
                )
            ],
            "unreachable": [
                (
                    way[0],
                    f"{way[1]} 192.0.2.100 tcp {'dport' if way[0] == 'output' else 'sport'} {rng.choice(['20010-20029', '{ 20010, 20020 }', '{ 20013, 20023 }'])} drop",
                )
            ],
        }[kind]
        if kind == "isolate" and rng.random() < 0.3:
            lines.append(("input", "ip saddr 192.0.2.100 tcp sport 20010-20029 drop"))
        firewall(node, "own", lines)
        note("rules", node=node, rules=[text for _, text in lines], kind=kind)
        rest(rng)
        note("unrules", node=node, kind=kind)
        firewall(node, "own", [])
    else:
        data, saved = disk(node) / "data", folder / f"images/saved-{node}"
        if kind in ("copy", "snapshot"):
            stop([node], rng.choice([signal.SIGKILL, signal.SIGTERM]))
            if kind == "snapshot":
                sh("umount", disk(node))
                sh("cp", "--sparse=always", image(node), saved)
                mount(node)
            else:
                sh("cp", "-a", data, saved)
            start(node)
            rest(rng, [5, 8, 15])
        elif kind == "rot":  # The node runs on while its stored blocks and tables spoil, and only then is restarted.
            for _ in range(rng.randint(1, 4)):
                for file in [*data.glob("current/store/**/*.blocks"), *data.glob("current/store/**/*.sst")]:
                    with contextlib.suppress(OSError, ValueError, IndexError), open(file, "r+b") as opened:
                        if rng.random() < 0.3:
                            at = rng.randrange(os.fstat(opened.fileno()).st_size)
                            os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 4]), at)
                rest(rng, [2, 5])
        stop([node])
        if kind == "snapshot":
            sh("umount", disk(node))
            os.replace(saved, image(node))
            mount(node)
        elif kind == "damage":
            files = [each for each in data.glob("current/**/*") if each.is_file() and each.stat().st_size]
            for file in rng.sample(files, min(len(files), rng.choice([1, 1, 3]))):
                size, how = file.stat().st_size, rng.choice(["flip", "flip", "flip", "zero", "cut", "delete"])
                at = rng.randrange(min(size, rng.choice([size, 1 << 20])))
                note("damage", node=node, file=str(file.relative_to(data)), size=size, at=at, how=how)
                with open(file, "r+b") as opened:
                    opened.seek(at)
                    byte = opened.read(1)
                    opened.seek(at)
                    opened.write(
                        bytes([byte[0] ^ 16])
                        if how == "flip"
                        else bytes(min(4096, size - at))
                        if how == "zero"
                        else b""
                    )
                os.truncate(file, at) if how == "cut" else file.unlink() if how == "delete" else None
        elif kind != "rot":
            shutil.rmtree(data)
            data.mkdir()
            if kind == "copy":
                sh("cp", "-aT", saved, data)
                shutil.rmtree(saved)
        sh("sync", "-f", disk(node))
        rest(rng, [0.1, 1, 3])
        start(node)


def has_left(node: int, witness: int) -> bool:
    """A node that has been removed meanwhile never becomes ready."""
    routing = get(witness, "/v1/routing")
    return bool(routing) and not any(node in group for group in routing["groups"])


def several_nodes_fault(kind: str, rng: random.Random) -> None:
    some = rng.sample(members, 3 if kind == "killthree" else len(members))
    if kind == "split":
        sides = rng.choice([[some[:2], some[2:]], [some[:2], some[2:4], some[4:]], [some[:3], some[2:]]])
        note("sides", sides=sides)
        for node in some:
            if others := [each for each in spaces if not any(node in side and each in side for side in sides)]:
                firewall(node, "split", cut(node, others))
        rest(rng, [1, 3, 8])
        for node in some:
            firewall(node, "split", [])
    elif kind == "bare":
        wrong = set_clock(some[0], rng.choice([3, 20, 1800]) * rng.choice([-1, 1]))
        stop(down := [each for each in some if each != wrong][: options.size // 2])
        rest(rng, [5, 12])
        set_clock(wrong, 0)
        rest(rng, [0, 2])
        for node in down:
            start(node)
    elif kind == "slowall":
        slow_down(some, rng.choice([0.03, 0.15, 0.5]), rng)
    elif kind == "behind":  # A node that has missed much returns just as its groups need it for a majority.
        stop(some[:1])
        rest(rng, [10, 30])
        start(some[0])
        stop(down := some[1 : 1 + options.size // 2])
        began, silent = now(), silent_groups(rng, [each for each in some if each not in down], 150)
        note("needed", node=some[0], silent=silent, seconds=now() - began)
        for node in down:
            start(node)
    elif kind == "roll":
        for node in some[:2]:
            stop([node], signal.SIGTERM)
            start(node)
            while not over.wait(0.3) and get(node, "/readyz") is None and not has_left(node, some[-1]):
                pass
    elif kind == "tangle":
        for _ in range(rng.randint(5, 25)):
            node = rng.choice(some)
            others = rng.sample(
                [each for each in some if each != node], min(len(some) - 1, rng.choice([0, 0, 1, 2, 3, 4]))
            )
            lines = (
                []
                if not others
                else rng.choice(
                    [
                        cut(node, others),
                        cut(node, others, "reject with tcp reset"),
                        [("output", f"ip daddr {addresses(others)} tcp dport {PORT + 1} drop")],
                    ]
                )
            )
            firewall(node, "split", lines)
            note("tangle", node=node, rules=[text for _, text in lines])
            rest(rng, [0.02, 0.1, 0.3, 0.8])
        for node in some:
            firewall(node, "split", [])
    elif kind == "pauseall":
        for number in signal.SIGSTOP, signal.SIGCONT:
            for node in some:
                nodes[node].send_signal(number)
            rest(rng, [0.5, 2, 4])
    else:
        stop(some, power=kind == "powerall")
        for node in some:
            rest(rng, [0, 0, 0.5, 2])
            start(node)


def node_lane(rng: random.Random) -> None:
    """Holds one node at a time, or all. With a bad disk about, at most two nodes are faulty, as the promises need."""
    kinds = [each for each in faults if each not in OTHER_FAULTS]
    while kinds and not over.wait(rng.choice([0.1, 1, 2, 4]) / options.haste):
        kind = rng.choice(kinds)
        with lock:
            faulty = (
                held
                | set(tainted)
                | (booting & set(members) if tainted or kind in DISK_FAULTS or rng.random() < 0.85 else set())
            )
            free = [
                each
                for each in members
                if each not in held
                and len(faulty | {each}) <= max(1, options.size // 2)
                and (each not in faulty or rng.random() < 0.25)
                and (kind not in DISK_FAULTS or each not in tainted)
            ]
            taken = (
                (list(members) if not faulty else []) if kind in SEVERAL_NODES_FAULTS else free and [rng.choice(free)]
            )
            taken = [] if state.get("closing") else taken
            held.update(taken)
        if taken:
            note("begin", kind=kind, nodes=taken)
            several_nodes_fault(kind, rng) if kind in SEVERAL_NODES_FAULTS else node_fault(kind, taken[0], rng)
            note("end", kind=kind, nodes=taken)
            with lock:
                held.difference_update(taken)
                if kind in DISK_FAULTS:
                    tainted[taken[0]] = now()
