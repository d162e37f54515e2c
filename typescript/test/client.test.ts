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
