import http2 from "node:http2";
import { messageOf } from "./errors.js";

export interface Request {
  path: string;
  headers?: http2.OutgoingHttpHeaders;
  /** Makes it a POST. */
  body?: string | undefined;
}

export interface Response {
  status: number;
  headers: http2.IncomingHttpHeaders;
  text: string;
}

/** A request under way. */
export interface Exchange {
  /** Gives the reason in place of a response that never came. */
  result: Promise<Response | string>;
  /** Whether its connection has opened, so that the node may have it. */
  maybeSent: () => boolean;
  abandon: (why: string) => void;
  /** Ends it if its connection proves dead. */
  probe: () => void;
}

type End = (result: Response | string) => void;

/** A connection that takes this long to open, or to answer a ping, is replaced. */
const SILENCE_MILLIS = 3000;

/** A connection has stream numbers only below 2^31, and Node leaves it open when they are used up. */
const LAST_STREAM = 2 ** 31 - 2 ** 16;

/** One HTTP/2 connection to each node. An idle one does not keep the process alive. */
export class Connections {
  readonly #sessions = new Map<string, http2.ClientHttp2Session>();
  /** For each connection that is being probed, the timer that ends it. */
  readonly #probed = new WeakMap<http2.ClientHttp2Session, NodeJS.Timeout>();
  /**
   * For each connection that is opening, what starts or fails its requests. Node would write a stream that was made
   * earlier even if it had been closed since, and so run a command that was reported as unsent.
   */
  readonly #waiting = new WeakMap<http2.ClientHttp2Session, Set<(failure?: string) => void>>();

  constructor(
    private readonly headers: http2.OutgoingHttpHeaders,
    private readonly options: http2.SecureClientSessionOptions,
  ) {}

  send(origin: string, request: Request, timeoutMillis: number): Exchange {
    const session = this.#sessionTo(origin);
    let stream: http2.ClientHttp2Stream | undefined;
    let end!: End;
    const result = new Promise<Response | string>((resolve) => {
      end = (value) => {
        clearTimeout(timer);
        this.#waiting.get(session)?.delete(start);
        resolve(value);
      };
    });
    const start = (failure?: string) => {
      if (failure !== undefined) return end(failure);
      try {
        stream = this.#write(origin, session, request, end);
      } catch (thrown) {
        end(`${origin}: ${messageOf(thrown)}`);
      }
    };
    const abandon = (why: string) => {
      end(why);
      stream?.close(http2.constants.NGHTTP2_CANCEL);
      this.#probe(session);
    };
    // Node takes any longer delay for 1 ms.
    const timer = setTimeout(abandon, Math.min(timeoutMillis, 2 ** 31 - 1), `${origin} did not answer in time`);
    const waiting = this.#waiting.get(session);
    if (waiting) waiting.add(start);
    else start();
    return { result, maybeSent: () => stream !== undefined, abandon, probe: () => this.#probe(session) };
  }

  close(): void {
    for (const session of this.#sessions.values()) session.destroy();
  }

  #write(origin: string, session: http2.ClientHttp2Session, request: Request, end: End): http2.ClientHttp2Stream {
    const method = request.body === undefined ? "GET" : "POST";
    const stream = session.request({ ":method": method, ":path": request.path, ...this.headers, ...request.headers });
    if ((stream.id ?? 0) > LAST_STREAM) {
      this.#sessions.delete(origin);
      stream.once("close", () => session.close());
    }
    stream.on("response", (headers) => {
      const chunks: Buffer[] = [];
      stream.on("data", (chunk: Buffer) => {
        chunks.push(chunk);
        // A busy connection's ping may wait behind its requests.
        this.#probed.get(session)?.refresh();
      });
      stream.on("end", () => {
        // A stream whose connection breaks ends too, with a part of its body.
        const body = Buffer.concat(chunks);
        if (!stream.rstCode && body.length === Number(headers["content-length"] ?? body.length)) {
          end({ status: Number(headers[":status"]), headers, text: body.toString() });
        }
      });
    });
    stream.on("error", (error: Error) => end(`${origin}: ${error.message}`));
    stream.on("close", () => end(`the connection to ${origin} broke`));
    if (request.body !== undefined) stream.end(request.body);
    return stream;
  }

  #sessionTo(origin: string): http2.ClientHttp2Session {
    const known = this.#sessions.get(origin);
    if (known !== undefined && !known.closed && !known.destroyed) return known;
    const session = http2.connect(origin, { maxSessionMemory: 1000, ...this.options });
    const release = (failure?: string) => {
      const waiting = this.#waiting.get(session) ?? [];
      this.#waiting.delete(session);
      for (const start of waiting) start(failure);
    };
    this.#waiting.set(session, new Set());
    session.once("connect", () => release());
    // Once it is open, each of its streams reports the error too.
    session.on("error", (error: Error) => release(`${origin}: ${error.message}`));
    session.once("close", () => release(`the connection to ${origin} broke`)).unref();
    this.#sessions.set(origin, session);
    return session;
  }

  #probe(session: http2.ClientHttp2Session): void {
    if (session.destroyed || this.#probed.has(session)) return;
    const timer = setTimeout(() => session.destroy(), SILENCE_MILLIS).unref();
    this.#probed.set(session, timer);
    const onHeard = () => {
      clearTimeout(timer);
      this.#probed.delete(session);
    };
    if (session.connecting) session.once("connect", onHeard);
    else session.ping(onHeard);
  }
}
