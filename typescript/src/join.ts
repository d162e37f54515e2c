import type { Call, Joined, Message, Outcome, Transaction } from "./transaction.js";

/** A call or a message of a join, which names its handler. */
export type Member = Omit<Call, "handler" | "context"> | Omit<Message, "handler" | "context">;

/** @internal An outcome of no join counts as a whole join of one. */
export function joinedIn(outcome: Outcome): Joined {
  return outcome.joined ?? { isWhole: true, outcomes: [{ ...outcome, index: 0 }] };
}

/** @internal Whether every effect of the join has succeeded. */
export function succeeded({ isWhole, outcomes }: Joined): boolean {
  return isWhole && outcomes.every((it) => it.state === "succeeded");
}

/** @internal */
export function failuresFirst({ outcomes }: Joined): Joined["outcomes"] {
  return outcomes.toSorted((a, b) => Number(a.state === "succeeded") - Number(b.state === "succeeded"));
}

/** @internal It stops at a purge, since the later handlers would bring the key's data back. */
export function handOnSingly<T extends { index: number }>(tx: Transaction, all: T[], handler: (one: T) => void): void {
  const left = [...all];
  tx.afterPurge(() => left.splice(0));
  for (let next = left.shift(); next !== undefined; next = left.shift()) {
    tx.turnTo(next.index);
    handler(next);
  }
}

/** One handler for the outcomes of several effects. Each outcome reaches exactly one of its join's handlers, once. */
export class Join {
  /** @internal That of its outcome handler. */
  readonly name: string;

  /** @internal */
  constructor(
    name: string,
    private readonly waitsForAll: boolean,
  ) {
    this.name = `~join/${name}`;
  }

  /** Emits from 1 to 32 calls and messages. Each of their outcomes gets the context. */
  emit(tx: Transaction, effects: readonly Member[], context = ""): void {
    if (effects.some((effect) => ["handler", "context"].some((field) => Reflect.get(effect, field) !== undefined))) {
      throw new TypeError("a join's effect takes no handler or context");
    }
    tx.emitJoined(
      effects.map((effect) => ({ ...effect, handler: this.name, context })),
      this.waitsForAll,
    );
  }
}
