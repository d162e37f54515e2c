"""A service that speaks the fenced protocol, on SQLite: python3 receiver.py PORT DATABASE TOKEN_FILE"""

import base64, hmac, json, pathlib, secrets, sqlite3, sys, threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT, DATABASE, TOKEN_FILE = sys.argv[1:]
AUTHORIZATION = "Bearer " + pathlib.Path(TOKEN_FILE).read_text("utf-8-sig").strip()
lock, db = threading.Lock(), sqlite3.connect(DATABASE, check_same_thread=False)
sql = db.execute
with db:
    sql("create table if not exists actions(path, body)")
    sql("create table if not exists taken(source, seq, request, status, body, primary key(source, seq))")
    sql("create table if not exists closed(source, first, last, primary key(source, first))")
    sql("create table if not exists marks(name primary key, value)")  # Fences, and highest sequences.
    sql(f"create table if not exists store as select '{secrets.token_hex(8)}' as identity")
(STORE,) = sql("select identity from store").fetchone()


def act(path: str, body: bytes) -> tuple[int, bytes]:
    """Your service. What it writes to db commits together with the effect's ID."""
    if b"declined" in body:
        return 402, b'{"error":"card declined"}'
    return 200, json.dumps({"action": sql("insert into actions values(?, ?)", (path, body)).lastrowid}).encode()


def raise_mark(name: str, value: int) -> int:
    sql("insert into marks values(?1, ?2) on conflict do update set value = max(value, ?2)", (name, value))
    return int(sql("select value from marks where name = ?", (name,)).fetchone()[0])


def take(source: str, seq: int, path: str, request: bytes) -> tuple[int, str, bytes]:
    if sql("select 1 from closed where source = ? and ? between first and last", (source, seq)).fetchone():
        return 409, "closed", b""
    if old := sql("select status, body, request from taken where source = ? and seq = ?", (source, seq)).fetchone():
        return (old[0], "duplicate", old[1]) if old[2] == request else (409, "different-body", b"")
    status, body = act(path, request)
    sql("insert into taken values(?, ?, ?, ?, ?)", (source, seq, request, status, body))
    raise_mark(source, seq)
    return status, "accepted", body


def control(source: str, path: str, request: bytes) -> dict[str, object]:
    ask = json.loads(request or "{}")
    if path.endswith("/taken"):
        query = "select seq, status, body from taken where source = ? and seq > ? and seq <= ? order by seq limit ?"
        rows = sql(query, (source, ask["after"], ask["through"], ask["limit"]))
        page = [[seq, status, base64.b64encode(body).decode()] for seq, status, body in rows]
        return {"taken": page, "through": page[-1][0] if len(page) == ask["limit"] else ask["through"]}
    if path.endswith("/closed"):
        spans = [(source, first, last) for first, last in ask["closed"]]
        db.executemany("delete from taken where source = ? and seq between ? and ?", spans)
        db.executemany("delete from closed where source = ? and first >= ? and last <= ?", spans)
        db.executemany("insert or ignore into closed values(?, ?, ?)", spans)
    return {"store": STORE, "highest": raise_mark(source, 0)}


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
        if not seq:
            return 200, reply | {"semel-result": "ok"}, json.dumps(control(source, self.path, request)).encode()
        status, result, body = take(source, int(seq[0]), self.path, request)
        return status, reply | {"semel-result": result}, body

    def do_POST(self) -> None:
        request = self.rfile.read(int(self.headers.get("content-length", 0)))
        try:
            with lock, db:  # One transaction, durable before the reply.
                status, headers, body = self.decide(request)
        except (AttributeError, LookupError, OverflowError, TypeError, ValueError):
            status, headers, body = 400, {}, b""
        self.send_response(status)
        for name, value in (headers | {"content-length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments: object) -> None:
        """Silent, since every node probes once a second."""


ThreadingHTTPServer.request_queue_size = 1024
ThreadingHTTPServer(("127.0.0.1", int(PORT)), Handler).serve_forever()
