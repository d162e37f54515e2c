import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import net, { type AddressInfo } from "node:net";
import { test } from "node:test";
import { Connections } from "../src/connections.js";
import { Client } from "../src/index.js";

test("a request with no deadline waits for its answer", async (context) => {
  const server = http2.createServer((_, response) => setTimeout(() => response.end("{}"), 50)).listen(0, "127.0.0.1");
  const connections = new Connections({}, {});
  context.after(() => {
    connections.close();
    server.close();
  });
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const answer = await connections.send(origin, { path: "/" }, Number.POSITIVE_INFINITY).result;
  assert.equal(typeof answer === "string" ? answer : answer.status, 200);
  const quick = new Client({ nodes: [origin], deadlineMillis: 0 });
  await assert.rejects(quick.command("a", "b", "c", {}, { idempotencyKey: '""' }), TypeError);
  await assert.rejects(new Client({ nodes: [origin], deadlineMillis: Number.NaN }).query("a", "b", "c"), RangeError);
});

test("a request that ends while its connection opens is never written", async (context) => {
  const paths: string[] = [];
  const server = http2.createServer().listen(0, "127.0.0.1");
  server.on("stream", (stream, headers) => {
    paths.push(headers[":path"] ?? "");
    stream.on("error", () => {}).resume();
    if (headers[":path"] === "/last") stream.respond({}, { endStream: true });
  });
  const connections = new Connections({}, {});
  context.after(() => {
    connections.close();
    server.close();
  });
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  for (const path of ["/1", "/2", "/3", "/4"]) {
    const exchange = connections.send(origin, { path, body: "{}" }, 10_000);
    exchange.abandon("too late");
    assert.equal(exchange.maybeSent(), false);
  }
  const last = connections.send(origin, { path: "/last", body: "{}" }, 10_000);
  await last.result;
  assert.deepEqual([paths, last.maybeSent()], [["/last"], true]);
});

test("a request whose connection never opens ends with the cause, and is unsent", async () => {
  const server = http2.createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await once(server.close(), "close");
  const exchange = new Connections({}, {}).send(origin, { path: "/", body: "{}" }, 10_000);
  assert.match(String(await exchange.result), /ECONNREFUSED/);
  assert.equal(exchange.maybeSent(), false);
});

test("closing ends a request whose handshake hangs", async (context) => {
  const silent = net.createServer((socket) => socket.on("error", () => {}).resume()).listen(0, "127.0.0.1");
  context.after(() => silent.close());
  await once(silent, "listening");
  const connections = new Connections({}, {});
  const exchange = connections.send(
    `https://127.0.0.1:${(silent.address() as AddressInfo).port}`,
    { path: "/" },
    10_000,
  );
  await once(silent, "connection");
  connections.close();
  assert.match(String(await exchange.result), /broke/);
  assert.equal(exchange.maybeSent(), false);
});

test("a connection is replaced before its stream numbers run out", async (context) => {
  const server = http2.createServer((_, response) => response.end("{}")).listen(0, "127.0.0.1");
  const connect = context.mock.method(http2, "connect");
  const connections = new Connections({}, {});
  context.after(() => {
    connections.close();
    server.close();
  });
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const status = async () => {
    const answer = await connections.send(origin, { path: "/" }, 10_000).result;
    return typeof answer === "string" ? answer : answer.status;
  };
  await status();
  // Node has this method, and its types lack it.
  const session = connect.mock.calls[0]?.result as unknown as { setNextStreamID(id: number): void };
  session.setNextStreamID(2 ** 31 - 5);
  assert.deepEqual(await Promise.all(Array.from({ length: 9 }, status)), Array(9).fill(200));
});
