# A reply's amount could be read by the wrong constructor

Status: fixed.

**Found by** a model, testing from outside.

`Money(@JsonValue long cents)` has a `String` constructor for euros. As a map's key, or under `@JsonFormat(shape = STRING)`, 25 arrived as 2500.

**Cause.** It is written as text there. The check that an input reads back ignored keys that differ, and every field with `@JsonFormat`.

**Fix.** The check compares keys, and the numbers within formatted fields, so the sender of a command's own class fails. Replies and other inputs are not read back, so there the reader fails: `QuotedAmounts` refuses text that the class could have written, and reads as another number. At first it also refused a key that `@JsonKey` spells in its own way.

**Rejected.** Reading back every reply had stranded flows. Using the canonical constructor would turn a client's forwarded "25" euros into cents.

**Tests.** In the kit's `CarriedAmountsTest`: `anInputThatItsSpellingWouldChangeFailsTheSender` and `anAmountInTextWithTwoMeaningsFailsItsReader`.
