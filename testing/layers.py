"""Divides the nodes' CPU among Semel's layers, from the stacks that testing/profile has sampled.

    layers.py FOLDER    prints microseconds an order, on all nodes together
    layers.py --check   only checks that every package and class named here exists
"""

import json
import re
import sys
from collections import Counter
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# As testing/profile starts the profiler.
SAMPLED_SECONDS = 12
MICROS_A_SAMPLE = 2000

STORE_WRITES = "Writing the store"
STORE_READS = "Reading the store"
LOOP = "Kernel, loop and Netty"
REQUESTS = "Requests, and the code around them"
OUTBOX = "Outbox and calls"
REPLICATION = "Replication and host"
COMPRESSION = "Compression"
ROWS = "Rows in memory"
HANDLERS = "Handlers and JSON"
LOG = "Log writer"
RUNTIME = "Collector, compiler and control"
LAYERS = [STORE_WRITES, STORE_READS, LOOP, REQUESTS, OUTBOX, REPLICATION, COMPRESSION, ROWS, HANDLERS, LOG, RUNTIME]

COMPRESSORS = re.compile(r"zstd", re.IGNORECASE)

# A thread whose name starts like this works for one layer. Any other but the loops' counts as RUNTIME.
THREADS = {"log-": LOG, "store-read": STORE_READS, "store-": STORE_WRITES, "rocksdb": STORE_WRITES}
LOOP_THREADS = ("loop", "handler")

# On a loop, a sample belongs to its innermost frame that is listed here, by the longest match.
# A name that ends in a slash is a package with those below it, and any other is a class.
CODE = {
    "dev/semel/storage/": STORE_READS,
    "dev/semel/storage/wal/": LOG,
    "dev/semel/host/checkpoint/": STORE_WRITES,
    "dev/semel/rows/": ROWS,
    "dev/semel/primary/state/": ROWS,
    "dev/semel/primary/expiry/": ROWS,
    "dev/semel/format/": REPLICATION,
    "dev/semel/vsr/": REPLICATION,
    "dev/semel/host/": REPLICATION,
    "dev/semel/server/peer/": REPLICATION,
    "dev/semel/outbox/": OUTBOX,
    "dev/semel/server/destinations/": OUTBOX,
    "dev/semel/http/client/": OUTBOX,
    "dev/semel/app/json/": HANDLERS,
    "dev/semel/server/apps/": HANDLERS,
    "dev/semel/larkfield/": HANDLERS,
    "com/example/larkfield/": HANDLERS,
    "dev/semel/engine/": REQUESTS,
    "dev/semel/primary/": REQUESTS,
    "dev/semel/app/": REQUESTS,
    "dev/semel/server/api/": REQUESTS,
    "dev/semel/http/server/": REQUESTS,
}

# A loop's work with sockets counts as the kernel's, whichever layer asked for it.
SOCKETS = ("io/netty/channel/epoll/", "io/netty/channel/unix/", "sun/nio/ch/SocketChannelImpl")


def missing_code() -> list[str]:
    sources = [str(file).partition("/src/main/java/")[2] for file in ROOT.glob("**/src/main/java/**/*.java")]
    return [name for name in CODE if not any(covers(name, source) for source in sources)]


def covers(name: str, frame: str) -> bool:
    return frame.startswith(name if name.endswith("/") else (name + ".", name + "$"))


@cache
def layer_of_frame(frame: str) -> str | None:
    if frame.startswith(SOCKETS):
        return LOOP
    matches = [name for name in CODE if covers(name, frame)]
    return CODE[max(matches, key=len)] if matches else None


def layer_of(stack: str) -> str:
    thread, *frames = stack.removeprefix("[").split(";")
    if COMPRESSORS.search(stack):
        return COMPRESSION
    for prefix, layer in THREADS.items():
        if thread.startswith(prefix):
            return layer
    if not thread.startswith(LOOP_THREADS):
        return RUNTIME
    return next(filter(None, map(layer_of_frame, reversed(frames))), LOOP)


def print_costs(folder: Path) -> None:
    files = list(folder.glob("node-*.stacks"))
    samples: Counter[str] = Counter()
    for file in files:
        for line in file.read_text().splitlines():
            stack, _, count = line.rpartition(" ")
            samples[layer_of(stack)] += int(count)
    if not files or not all(file.stat().st_size for file in files):
        sys.exit(
            f"{folder} lacks the stacks of a node. The load must go on for {SAMPLED_SECONDS} s after sampling begins."
        )
    orders = SAMPLED_SECONDS * json.loads((folder / "report.json").read_text())["settled_orders_per_s"]
    print(f"\nus an order on {len(files)} nodes, from {samples.total():,} samples")
    for layer in LAYERS:
        print(f"{layer:36}{samples[layer] * MICROS_A_SAMPLE / orders:7.1f}")
    print(f"{'All':36}{samples.total() * MICROS_A_SAMPLE / orders:7.1f}")


def main(arguments: list[str]) -> None:
    if len(arguments) != 1:
        sys.exit(__doc__)
    if missing := missing_code():
        sys.exit(f"testing/layers.py names code that does not exist: {', '.join(missing)}")
    if arguments != ["--check"]:
        print_costs(Path(arguments[0]))


if __name__ == "__main__":
    main(sys.argv[1:])
