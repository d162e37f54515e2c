import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import type { AddressInfo } from "node:net";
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
  await assert.rejects(new Client({ nodes: [origin], deadlineMillis: Number.NaN }).query("a", "b", "c"), RangeError);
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
