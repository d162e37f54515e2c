/** Any result but a promise, since nothing waits inside a handler. */
export type Immediate<T> = T extends PromiseLike<unknown> ? never : T;

/** @internal */
export function immediate<T>(result: T): T {
  if (result instanceof Promise) {
    // It will fail at its next use of the records, which must not end the process.
    result.catch(() => {});
    throw new TypeError("a handler cannot be async; emit a call, and go on in its outcome handler");
  }
  return result;
}
