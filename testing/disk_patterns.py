#!/usr/bin/env python3
"""Writes as five nodes do at the peak, in several layouts, and prints how long their logs' syncs take.

testing/disk_patterns.py FOLDER log copy once
"""

import multiprocessing
import os
import resource
import shutil
import sys
import threading
import time
from collections import deque
from pathlib import Path

NODES, SECONDS, RETAINED_SECONDS = 5, 7, 3
LOG_RATE, STORE_RATE, INDEX_RATE = 66_000_000, 62_000_000, 8_000_000

# A stream is its bytes a second, the bytes of a sync, those of a file, and what becomes of an old file.
Stream = tuple[int, int, int, str]
LOG: Stream = (LOG_RATE, 128 << 10, 16 << 20, "reuse")
LAYOUTS: dict[str, list[Stream]] = {
    "log": [LOG],
    "copy": [LOG, (STORE_RATE, 896 << 10, 14 << 20, "delete")],
    "copy-keep": [LOG, (STORE_RATE, 896 << 10, 14 << 20, "keep")],
    "copy-reuse": [LOG, (STORE_RATE, 896 << 10, 14 << 20, "reuse")],
    "copy-shrink": [LOG, (STORE_RATE, 896 << 10, 14 << 20, "shrink")],
    "once": [(LOG_RATE, 128 << 10, 16 << 20, "delete"), (INDEX_RATE, 896 << 10, 1792 << 10, "delete")],
    "once-keep": [(LOG_RATE, 128 << 10, 16 << 20, "keep"), (INDEX_RATE, 896 << 10, 1792 << 10, "keep")],
}


def write(folder: Path, stream: Stream) -> list[float]:
    """The milliseconds that each write and its sync took, once files have begun to expire."""
    rate, piece, file_bytes, fate = stream
    folder.mkdir(parents=True)
    data, files, waits, began = os.urandom(piece), deque[Path](), [], time.monotonic()
    pieces = file_bytes // piece
    for index in range(SECONDS * rate // piece):
        due = index * piece / rate
        if index % pieces == 0:
            files.append(folder / str(index))
            if fate == "reuse" and due > RETAINED_SECONDS / 3:
                files.popleft().rename(files[-1])
            elif fate in ("delete", "shrink") and due > RETAINED_SECONDS - 1:
                old = files.popleft()
                threading.Thread(target=free, args=[old, fate == "shrink"]).start()
            if index:
                os.close(file)
            file: int = os.open(files[-1], os.O_CREAT | os.O_WRONLY)
        time.sleep(max(0, began + due - time.monotonic()))
        start = time.monotonic()
        os.write(file, data)
        os.fdatasync(file)
        if due > RETAINED_SECONDS:
            waits.append(1000 * (time.monotonic() - start))
    return waits


def free(file: Path, gradually: bool) -> None:
    for size in range(file.stat().st_size, 0, -(1 << 20)) if gradually else []:
        os.truncate(file, size)
        time.sleep(0.005)
    file.unlink()


def main(folder: Path, names: list[str]) -> None:
    for name in names:
        streams = LAYOUTS[name]
        jobs = [(folder / f"{node}-{at}", each) for at, each in enumerate(streams) for node in range(NODES)]
        before, began = resource.getrusage(resource.RUSAGE_CHILDREN).ru_stime, time.monotonic()
        with multiprocessing.Pool(len(jobs)) as pool:
            waits = sorted(sum(pool.starmap(write, jobs, 1)[:NODES], []))
        cores = (resource.getrusage(resource.RUSAGE_CHILDREN).ru_stime - before) / SECONDS
        shares = " / ".join(f"{waits[int(share * (len(waits) - 1))]:.1f}" for share in (0.5, 0.99, 0.999, 1))
        slow = sum(each for each in waits if each > 5) / 1000 / NODES / (SECONDS - RETAINED_SECONDS)
        took = time.monotonic() - began
        print(f"{name}: {shares} ms, {slow:.0%} of the time in syncs over 5 ms, {cores:.2f} cores, {took:.1f} s")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
