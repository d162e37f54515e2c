import { createHash, timingSafeEqual } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { setImmediate } from "node:timers/promises";
import type { Application } from "./application.js";
import { messageOf } from "./errors.js";

export interface ServeOptions {
  /** The `token` of the cluster file's `[remote.NAME]`. Give the old and the new one while you replace it. */
  token: string | readonly string[];
  port: number;
  /** By default `127.0.0.1`. */
  host?: string;
  /** A `key` and a `cert`. A cluster with security calls another machine only over TLS. */
  tls?: https.ServerOptions;
}

/** Longer than a node keeps an idle connection, so that it is always the node that closes one. */
const KEEP_ALIVE_MILLIS = 600_000;

/** A busy worker looks at its connections this often, and drops the runs that a node has given up. */
const DEAF_MILLIS = 20;

/** Starts a worker, which runs the application's handlers for a cluster. It holds no state. */
export async function serve(app: Application, options: ServeOptions): Promise<http.Server> {
  const tokens = [options.token ?? ""].flat().map((token) => token.trim());
  if (tokens.length === 0 || tokens.includes("")) throw new TypeError("a worker needs the token of its cluster");
  const expected = tokens.map((token) => digestOf(`Bearer ${token}`));

  // Requests take turns, so that a burst makes only the last ones late.
  let turn = Promise.resolve();
  let listenedAt = 0;
  const answer = async (body: string, response: http.ServerResponse) => {
    let answers = "";
    for (const line of body.split("\n")) {
      if (performance.now() - listenedAt > DEAF_MILLIS) {
        await setImmediate();
        listenedAt = performance.now();
      }
      if (!response.req.socket.writable) return;
      if (line !== "") answers += `${app.answer(line)}\n`;
    }
    response.setHeader("content-type", "application/jsonl").end(answers);
  };

  const listener: http.RequestListener = (request, response) => {
    const given = digestOf(request.headers.authorization ?? "");
    if (!expected.some((digest) => timingSafeEqual(digest, given))) {
      response.writeHead(401, { "www-authenticate": "Bearer" }).end("the token is not this worker's\n");
      return;
    }
    let body = "";
    request.setEncoding("utf8");
    request.on("data", (chunk: string) => {
      body += chunk;
    });
    request.on("end", () => {
      turn = turn
        .then(() => answer(body, response))
        .catch((thrown) => {
          response.writeHead(400).end(`a line is not a run: ${messageOf(thrown)}\n`);
        });
    });
  };
  const server = options.tls ? https.createServer(options.tls, listener) : http.createServer(listener);
  server.keepAliveTimeout = KEEP_ALIVE_MILLIS;
  await once(server.listen(options.port, options.host ?? "127.0.0.1"), "listening");
  return server;
}

function digestOf(text: string): Buffer {
  return createHash("sha256").update(text).digest();
}
