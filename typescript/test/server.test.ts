import assert from "node:assert/strict";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Application, serve } from "../src/index.js";

test("a worker drops the runs of a request that its node has given up", async (context) => {
  let runs = 0;
  const app = new Application("shop").query("slow", () => {
    runs++;
    request.destroy();
    return Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 25);
  });
  const server = await serve(app, { port: 0, token: "token" });
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const options = { method: "POST", headers: { authorization: "Bearer token" } };
  const line = '{"app":"shop","kind":"query","name":"slow","key":"k","input":{},"records":{}}\n';
  const request = http.request(url, options).end(line.repeat(100));
  await new Promise((resolve) => request.on("error", resolve));
  assert.equal((await fetch(url, { ...options, body: line })).status, 200);
  assert.ok(runs < 50, `${runs} runs`);
});
