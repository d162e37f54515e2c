# A reply's amount can be read by the wrong constructor

Status: open.

**Found by** a model, testing from outside.

`Money(@JsonValue long cents)` has a `String` constructor for euros. As a map's key, or under `@JsonFormat(shape = STRING)`, 25 arrived as 2500.

**Cause.** It is written as text there. The check that an input reads back ignored keys that differ, and every field with `@JsonFormat`.

**Fixed for an input of its command's class.** The check compares keys, and the numbers within formatted fields, so the sender fails.

**What remains.** Replies and inputs of other classes are not read back, since doing that stranded flows whose reader has a class of its own. No other fix has been tried.

**Tests.** In the kit's `CarriedValuesTest`: `anInputThatItsSpellingWouldChangeFailsTheSender`, and `aReplysKeysArriveEqualOrFailItsCommand`, which is expected to fail.
