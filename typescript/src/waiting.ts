import { createHash } from "node:crypto";
import { parseJson, writeJson } from "./json.js";
import type { Call, Message, Transaction } from "./transaction.js";

/** A call or a message that waits its turn. Its library names its handler. */
export type Waiting = Omit<Call, "handler" | "name"> | Omit<Message, "handler">;

const MOST_BYTES = 256 << 10;

/** @internal Which run emits it depends on timing, so it has its identity from the one that stores it. */
export interface Stored {
  effect: Waiting;
  origin: string;
}

/** @internal The effect as a record, for a later run to emit. This run fails if that one would. */
export function stored(tx: Transaction, effect: Waiting, handler: string, origin = tx.newOrigin()): Stored {
  if (["handler", "name"].some((field) => Reflect.get(effect, field) !== undefined)) {
    throw new TypeError("an effect that waits its turn takes no handler or name");
  }
  const json = writeJson(effect);
  if (Buffer.byteLength(json) > MOST_BYTES) {
    throw new RangeError(`an effect that waits its turn has at most ${MOST_BYTES} bytes`);
  }
  const copy = parseJson(json) as Waiting;
  tx.check({ ...copy, handler });
  return {
    effect: copy,
    origin: "destination" in copy && copy.once === undefined ? `${origin}:${hashOf(copy)}` : origin,
  };
}

/** @internal The `once` name that its user has given it. */
export function onceOf({ effect }: Stored): string | undefined {
  return "once" in effect ? effect.once : undefined;
}

/** @internal Whether another call of its key has its `once` name. */
export function isSpent(tx: Transaction, record: Stored): boolean {
  const once = onceOf(record);
  return once !== undefined && tx.hasEmitted(once);
}

/** @internal */
export function emit(tx: Transaction, record: Stored, handler: string | undefined): void {
  const { context, ...effect } = record.effect;
  const then = handler === undefined ? {} : { handler, context: wellFormed(context) };
  tx.actFor(record.origin);
  if ("destination" in effect) tx.call({ ...effect, once: effect.once ?? ownName(record), ...then });
  else tx.send({ ...effect, ...then });
}

/** Below feature level 13, a node let a context be stored with half of a surrogate pair, which it cannot emit. */
function wellFormed(context = ""): string {
  return Buffer.from(context).toString();
}

/** Every release must give a stored call the same name, since its key follows from that. */
function ownName({ origin }: Stored): string {
  return origin.slice(origin.lastIndexOf("/") + 1);
}

/** A call's name covers its method and path, as a generated key does, since another history may change them. */
function hashOf({ method, path = "" }: Call): string {
  const target = method === undefined ? path : `${method} ${path}`;
  return createHash("sha256").update(target).digest("hex").slice(0, 8);
}
