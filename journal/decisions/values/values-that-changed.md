# Values that changed silently

Status: partly replaced by [A closed set of types, and no lossy write](closed-set-of-types.md).

Four ways were found in which a handler, a service or a client got another value than was given. Each had a choice between
refusing and repairing, and applications written for 1.0.0 had to keep working.

| Problem | Rejected | Chosen |
|---|---|---|
| A reused `byte[]` sent one customer's body in another's call | A warning, which the API had; copying only effects | Every array is copied in and out. `rawInput()` is one copy for the whole run: with a copy for each call, a handler that masks a card number and then stores `rawInput()` would store the number. |
| Half a surrogate pair was stored as `?`, so two names were one | A record of its own, which would silently hide what 1.0.0 stored under the `?` | The run fails, and a command gets 400. |
| `19.99` bound to a `long` as 19, and milliseconds to an `Instant` as seconds | Refusing every float and every numeric time: providers send `20.0`, and Stripe sends seconds | Inputs are strict. Records and outcomes take a number only where it has one meaning. |
| `"k"` and `k` were two idempotency keys | Unquoting at the door, which loses the quoted receipts of 1.0.0 | A receipt is stored under the bare key, and looked for under both. |

The second look-up is paid by every new command. It could stop once the last receipt of 1.0.0 has expired, but a group does
not know when it was upgraded, and a wrong guess is a double charge. The store of blocks does know, so it now stops: see
[rows in memory](../storage/rows-in-memory.md).

Trying other values found more of the kind. An object with only private fields was stored as `{}`, a stored
`ZonedDateTime` lost its region, an input took `"NaN"` for a number, and the answer `1 299` bound as 1. All are fixed. A record
still loses a field that the writing version does not know: merging it back could not tell a field that was removed on purpose.

A first attempt made `LocalDate` strict with Jackson's leniency setting. That also broke every `@JsonFormat` pattern with `yyyy`.

## One registry

The test kit held an outcome handler to its command's destinations, and a node did not. The node's rule won: the declaration is
not stored with an effect, and enforcing it would strand chains that work today. The test kit now uses the node's `Handlers`.

## Answers in the built-in outbox

An answer is stored as base64 and turned into `body` or `text` when it is read. Stored as text, bytes that are not UTF-8 were lost,
and 64 KiB of control characters took 384 KiB of the 1 MiB that the same decision needs for the effects that follow.
