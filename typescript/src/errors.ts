/**
 * An application's answer of no. A handler throws it to drop its writes and effects, and a client throws it to its
 * caller. A repeat of a refused command gets the same refusal.
 */
export class Refusal extends Error {
  override readonly name = "Refusal";

  constructor(
    readonly status: 400 | 404 | 409,
    detail: string,
  ) {
    super(detail);
  }

  /** The request makes no sense. */
  static invalid(detail: string): Refusal {
    return new Refusal(400, detail);
  }

  /** What the request names does not exist. */
  static notFound(detail: string): Refusal {
    return new Refusal(404, detail);
  }

  /** The key's present state does not allow the request. */
  static conflict(detail: string): Refusal {
    return new Refusal(409, detail);
  }
}

/** A call that ended with no answer from the application. */
export class SemelError extends Error {
  override readonly name = "SemelError";

  constructor(
    /** That of the cluster's last problem document, or `unreachable`, `timeout` or `closed`. */
    readonly code: string,
    detail: string,
    /** Whether any attempt may have run the command. If so, send it again with the same idempotency key. */
    readonly maybeApplied = false,
    readonly idempotencyKey: string | undefined = undefined,
  ) {
    super(detail);
  }
}

export function messageOf(thrown: unknown): string {
  return thrown instanceof Error ? thrown.message : String(thrown);
}
