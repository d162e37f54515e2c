import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Connections, type Request, type Response } from "./connections.js";
import { Refusal, SemelError } from "./errors.js";
import { parseJson, writeJson } from "./json.js";
import { problemIn, type Route, Routing } from "./routing.js";

export interface ClientOptions {
  /**
   * The URLs of some nodes, most of which must answer or be in the cluster file. The client learns the other nodes, and
   * must reach each at its address in that file.
   */
  nodes: readonly string[];
  /** The client token of a cluster with security. */
  token?: string;
  /** The certificate of its authority, in PEM. */
  ca?: string | Buffer;
  /** How long a call is tried. By default 10 s. */
  deadlineMillis?: number;
}

export interface CallOptions {
  deadlineMillis?: number;
}

export interface SendOptions extends CallOptions {
  /** The command runs once for each. The default is random, which covers this call's own retries and no others. */
  idempotencyKey?: string;
  /** Waits up to this long, on top of the deadline, for the command's effects and those that follow. At most 60 s. */
  settleMillis?: number;
}

export interface Answer<T> {
  /** What the handler returned. The type is not checked. */
  result: T;
  /** The IDs of the calls that a command emitted. */
  effects: string[];
  /** Whether this is the stored answer of an earlier attempt. */
  repeated: boolean;
  /** Whether it has waited for the effects, and they have all closed. */
  settled: boolean;
}

const RETRIED = new Set(["unreachable", "not-primary", "no-majority", "not-ready", "overloaded"]);

/** After each such time with no answer, the group's other nodes are asked who leads it. */
const OVERDUE_MILLIS = 300;

/** Sends each call straight to its primary, and again with the same idempotency key until its deadline. */
export class Client {
  readonly #connections: Connections;
  readonly #routing: Routing;
  readonly #deadlineMillis: number;
  #isClosed = false;

  constructor({ nodes, token, ca, deadlineMillis = 10_000 }: ClientOptions) {
    if (nodes.length === 0 || nodes.some((node) => !/^https?:\/\//.test(node))) {
      throw new TypeError("a client needs the URLs of some nodes, such as http://127.0.0.1:7001");
    }
    this.#connections = new Connections(token ? { authorization: `Bearer ${token.trim()}` } : {}, ca ? { ca } : {});
    this.#routing = new Routing([...new Set(nodes.map((node) => new URL(node).origin))], this.#connections);
    this.#deadlineMillis = deadlineMillis;
  }

  /** Runs a command once. It throws the application's `Refusal`, or a `SemelError`. */
  async command<T = unknown>(
    app: string,
    key: string,
    name: string,
    input: unknown = {},
    { idempotencyKey = randomUUID(), settleMillis = 0, deadlineMillis = this.#deadlineMillis }: SendOptions = {},
  ): Promise<Answer<T>> {
    if (!/^[!-~]+$/.test(idempotencyKey) || idempotencyKey === '""') {
      throw new TypeError("an idempotency key is printable ASCII with no space, such as a UUID");
    }
    const body = writeJson(input);
    const settleEnd = performance.now() + settleMillis;
    const response = await this.#deliver(key, deadlineMillis + settleMillis, idempotencyKey, () => {
      const left = Math.max(1, Math.floor(settleEnd - performance.now()));
      return { path: pathOf(app, key, name) + (settleMillis > 0 ? `?wait=settled&timeout=${left}ms` : ""), body };
    });
    return answerIn(response, settleMillis > 0);
  }

  /** Reads linearizably. It throws as `command` does. */
  async query<T = unknown>(
    app: string,
    key: string,
    name: string,
    parameters: Readonly<Record<string, string>> = {},
    { deadlineMillis = this.#deadlineMillis }: CallOptions = {},
  ): Promise<Answer<T>> {
    const query = Object.entries(parameters).map((pair) => pair.map(encodeURIComponent).join("="));
    const path = pathOf(app, key, name) + (query.length > 0 ? `?${query.join("&")}` : "");
    return answerIn(await this.#deliver(key, deadlineMillis, undefined, () => ({ path })), false);
  }

  /** Ends the connections, and fails the calls that are open. */
  close(): void {
    this.#isClosed = true;
    this.#routing.close();
    this.#connections.close();
  }

  async #deliver(key: string, millis: number, idempotencyKey: string | undefined, request: () => Request) {
    if (Number.isNaN(millis)) throw new RangeError("deadlineMillis and settleMillis must be numbers");
    const end = performance.now() + millis;
    const headers = { "semel-direct": "true", "idempotency-key": idempotencyKey };
    let failure = new SemelError("timeout", "the deadline passed before any attempt");
    let maybeApplied = false;
    for (let attempts = 0; performance.now() < end && !this.#isClosed; attempts++) {
      const route = await this.#routing.routeOf(key);
      if (route instanceof Error) {
        failure = route;
      } else {
        const [response, maybeSent] = await this.#attempt(
          key,
          route,
          { ...request(), headers: { ...headers, "semel-cluster": route.cluster } },
          end,
        );
        if (typeof response !== "string" && response.status < 300) return response;
        failure = typeof response === "string" ? new SemelError("unreachable", response) : problemIn(response);
        if (typeof response !== "string" && failure.code === "refused") {
          throw new Refusal(response.status as Refusal["status"], failure.message);
        }
        maybeApplied ||= typeof response === "string" ? maybeSent : response.headers["semel-applied"] !== "no";
      }
      if (!RETRIED.has(failure.code)) break;
      // Only a first retry for a change of primary is immediate, so that retries cannot multiply a cluster's load.
      const longest = failure.code === "overloaded" ? 100 * 2 ** attempts : 10 * (2 ** attempts - 1);
      await sleep(Math.max(0, Math.min(Math.min(longest, 1000) * (0.5 + Math.random() / 2), end - performance.now())));
    }
    const [code, detail] = this.#isClosed ? ["closed", "the client was closed"] : [failure.code, failure.message];
    throw new SemelError(code, detail, maybeApplied && idempotencyKey !== undefined, idempotencyKey);
  }

  async #attempt(key: string, route: Route, request: Request, end: number): Promise<[Response | string, boolean]> {
    const node = route.primary;
    const exchange = this.#connections.send(node, request, end - performance.now());
    let hasEnded = false;
    const overdue = setInterval(async () => {
      exchange.probe();
      const latest = await this.#routing.routeOf(key);
      const hasMoved = !(latest instanceof Error) && (await latest.hasMovedFrom(node));
      if (hasMoved && !hasEnded) exchange.abandon(`${node} no longer leads the group`);
    }, OVERDUE_MILLIS);
    const result = await exchange.result;
    hasEnded = true;
    clearInterval(overdue);
    const response = typeof result === "string" ? undefined : result;
    if (response === undefined || response.status === 421 || response.status === 503) {
      route.passOver(node, response);
      this.#routing.doubt(response);
    }
    return [result, exchange.maybeSent()];
  }
}

function pathOf(...segments: string[]): string {
  return `/v1/apps/${segments.map(encodeURIComponent).join("/")}`;
}

function answerIn<T>(response: Response, hasWaited: boolean): Answer<T> {
  const { result, effects = [] } = parseJson(response.text) as { result: T; effects?: string[] };
  const repeated = response.headers["semel-repeated"] === "true";
  return { result, effects, repeated, settled: hasWaited && response.status === 200 };
}
