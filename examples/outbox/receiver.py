"""A service that speaks the fenced protocol, on SQLite: python3 receiver.py PORT DATABASE TOKEN_FILE"""

import base64, hmac, json, os, pathlib, secrets, sqlite3, sys, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT, DATABASE, TOKEN_FILE = sys.argv[1:]
AUTHORIZATION = "Bearer " + pathlib.Path(TOKEN_FILE).read_text("utf-8-sig").strip()
os.umask(0o077)
lock, db = threading.Lock(), sqlite3.connect(DATABASE, check_same_thread=False)
sql = db.execute
sql("pragma synchronous = extra")  # By default, a power cut can undo the latest commit.
with db:
    sql("create table if not exists actions(path, body)")
    sql("create table if not exists taken(source, seq, request, status, body, primary key(source, seq))")
    sql("create table if not exists closed(source, first, last, primary key(source, first))")
    sql("create table if not exists marks(name primary key, value)")  # Fences, and highest sequences.
    sql(f"create table if not exists store as select '{secrets.token_hex(8)}' as identity")
(STORE,) = sql("select identity from store").fetchone()
CLOCK, STARTED = secrets.token_hex(8), time.monotonic()  # A new process has a new clock, which ends every lease.
leases: dict[str, tuple[int, int]] = {}  # For each group, its view and the end of that view's latest lease.
PAGE_BYTES = 256 * 1024


def act(path: str, body: bytes) -> tuple[int, bytes]:
    """Your service. What it writes to db commits together with the effect's ID."""
    if b"declined" in body:
        return 402, b'{"error":"card declined"}'
    if path == "/refunds" and b"no-refund" in body or path == "/voids" and b"no-void" in body:
        return 402, b'{"error":"balance too low"}'
    return 200, json.dumps({"action": sql("insert into actions values(?, ?)", (path, body)).lastrowid}).encode()


def raise_mark(name: str, value: int) -> int:
    sql("insert into marks values(?1, ?2) on conflict do update set value = max(value, ?2)", (name, value))
    return int(sql("select value from marks where name = ?", (name,)).fetchone()[0])


def now() -> int:
    return int((time.monotonic() - STARTED) * 1000)


def extend_lease(group: str, view: int, lease: str) -> int:
    """Notes a lease of the group's current view, and returns the end of that view's latest."""
    clock, millis = lease.strip().split(".")
    if clock != CLOCK:
        return 0  # The store may have been restored since, so no renewal covers this call.
    known_view, known_end = leases.get(group, (view, 0))
    leases[group] = view, max(known_end if known_view == view else 0, int(millis))
    return leases[group][1]


def take(source: str, seq: int, path: str, request: bytes, lease_end: float) -> tuple[int, str, bytes]:
    if sql("select 1 from closed where source = ? and ? between first and last", (source, seq)).fetchone():
        return 409, "closed", b""
    if old := sql("select status, body, request from taken where source = ? and seq = ?", (source, seq)).fetchone():
        return (old[0], "duplicate", old[1]) if old[2] == request else (409, "different-body", b"")
    if now() >= lease_end:
        return 409, "lease-expired", b""
    status, body = act(path, request)
    sql("insert into taken values(?, ?, ?, ?, ?)", (source, seq, request, status, body))
    raise_mark(source, seq)
    return status, "accepted", body


def list_taken(source: str, after: int, through: int, limit: int) -> dict[str, object]:
    query = "select seq, status, body from taken where source = ? and seq > ? and seq <= ? order by seq"
    page, size = [], 0
    for seq, status, body in sql(query, (source, after, through)):
        page.append([seq, status, base64.b64encode(body).decode()])
        size += len(body)
        if len(page) >= min(limit, 10_000) or size >= PAGE_BYTES:
            return {"taken": page, "through": seq}
    return {"taken": page, "through": through}


def knows_all(source: str, first: int, last: int) -> bool:
    """Whether each sequence from first to last is taken or closed."""
    query = """select first, last from closed where source = ?1 and last >= ?2 and first <= ?3
        union all select seq, seq from taken where source = ?1 and seq between ?2 and ?3 order by 1"""
    for start, end in sql(query, (source, first, last)):
        if start <= first <= end:
            first = end + 1
    return first > last


def close(source: str, ranges: list[list[int]], accepted_above: "int | None") -> bool:
    """Closes the ranges, unless the store has lost an effect in them that it once accepted."""
    if accepted_above is not None:
        if not all(knows_all(source, max(first, accepted_above + 1), last) for first, last in ranges):
            return False
    spans = [(source, first, last) for first, last in ranges]
    db.executemany("delete from taken where source = ? and seq between ? and ?", spans)
    db.executemany("delete from closed where source = ? and first >= ? and last <= ?", spans)
    db.executemany("insert or ignore into closed values(?, ?, ?)", spans)
    return True


def control(source: str, path: str, request: bytes) -> tuple[int, str, bytes]:
    ask = json.loads(request or "{}")
    if path.endswith("/taken"):
        return 200, "ok", json.dumps(list_taken(source, ask["after"], ask["through"], ask["limit"])).encode()
    if path.endswith("/closed") and not close(source, ask["closed"], ask.get("acceptedAbove")):
        return 409, "restored", b""
    return 200, "ok", json.dumps({"store": STORE, "highest": raise_mark(source, 0)}).encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def decide(self, request: bytes) -> tuple[int, dict[str, object], bytes]:
        if not hmac.compare_digest(self.headers.get("authorization", "").encode(), AUTHORIZATION.encode()):
            return 401, {}, b""
        echo = "semel-effect" if "semel-effect" in self.headers else "semel-source"
        cluster, group, destination, *seq = self.headers[echo].split("-")
        source, view = f"{cluster}-{group}-{destination}", int(self.headers["semel-view"])
        reply: dict[str, object] = {echo: self.headers[echo]}
        if (seq or not self.path.endswith("/fence")) and self.headers["semel-store"].strip() != STORE:
            return 409, reply | {"semel-result": "wrong-store"}, b""
        if (fence := raise_mark(f"{cluster}-{group}", view)) > view:
            return 409, reply | {"semel-result": "stale-view", "semel-view": fence}, b""
        lease = self.headers.get("semel-lease")
        lease_end = extend_lease(f"{cluster}-{group}", view, lease) if lease is not None else float("inf")
        if not seq:
            status, result, body = control(source, self.path, request)
            reply["semel-clock"] = f"{CLOCK}.{now()}"
        elif int(self.headers.get("semel-acknowledged", 0)) > raise_mark(source, 0):
            status, result, body = 409, "restored", b""
        else:
            status, result, body = take(source, int(seq[0]), self.path, request, lease_end)
        return status, reply | {"semel-result": result}, body

    def read_body(self) -> bytes:
        """This server passes on a request whose connection ended in its head or its body."""
        length = int(self.headers["content-length"])
        if len(body := self.rfile.read(length)) != length:
            raise ValueError("the request was cut short")
        return body

    def do_POST(self) -> None:
        try:
            request = self.read_body()
            with lock, db:  # One transaction, durable before the reply.
                status, headers, body = self.decide(request)
        except (AttributeError, LookupError, OverflowError, TypeError, ValueError):
            status, headers, body = 400, {"connection": "close"}, b""
        self.send_response(status)
        for name, value in (headers | {"content-length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments: object) -> None:
        """Silent, since every node probes once a second."""


ThreadingHTTPServer.request_queue_size = 1024
ThreadingHTTPServer(("127.0.0.1", int(PORT)), Handler).serve_forever()
