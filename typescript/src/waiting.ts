import { parseJson, writeJson } from "./json.js";
import type { Call, Message, Transaction } from "./transaction.js";

/** A call or a message that waits its turn. Its library names its handler. */
export type Waiting = Omit<Call, "handler" | "name"> | Omit<Message, "handler">;

const MOST_BYTES = 256 << 10;

/** @internal The effect as a record, for a later run to emit. */
export function stored(effect: Waiting): Waiting {
  if (["handler", "name"].some((field) => Reflect.get(effect, field) !== undefined)) {
    throw new TypeError("an effect that waits its turn takes no handler or name");
  }
  const json = writeJson(effect);
  if (Buffer.byteLength(json) > MOST_BYTES) {
    throw new RangeError(`an effect that waits its turn has at most ${MOST_BYTES} bytes`);
  }
  return parseJson(json) as Waiting;
}

/** @internal Whether its key has emitted its `once` name, so that emitting it would fail the run. */
export function isSpent(tx: Transaction, effect: Waiting): boolean {
  return "once" in effect && effect.once !== undefined && tx.hasEmitted(effect.once);
}

/** @internal */
export function emit(tx: Transaction, effect: Waiting, handler: string): void {
  if ("destination" in effect) tx.call({ ...effect, handler });
  else tx.send({ ...effect, handler });
}
