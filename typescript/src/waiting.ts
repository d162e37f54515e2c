import { parseJson, writeJson } from "./json.js";
import type { Call, Message, Transaction } from "./transaction.js";

/** A call or a message that waits its turn. Its library names its handler. */
export type Waiting = Omit<Call, "handler" | "name" | "once"> | Omit<Message, "handler">;

const MOST_BYTES = 256 << 10;

/** @internal The effect as a record, for a later run to emit. */
export function stored(effect: Waiting): Waiting {
  if (["handler", "name", "once"].some((field) => Reflect.get(effect, field) !== undefined)) {
    throw new TypeError("an effect that waits its turn takes no handler, name or once");
  }
  const json = writeJson(effect);
  if (Buffer.byteLength(json) > MOST_BYTES) {
    throw new RangeError(`an effect that waits its turn has at most ${MOST_BYTES} bytes`);
  }
  return parseJson(json) as Waiting;
}

/** @internal */
export function emit(tx: Transaction, effect: Waiting, handler: string): void {
  if ("destination" in effect) tx.call({ ...effect, handler });
  else tx.send({ ...effect, handler });
}
