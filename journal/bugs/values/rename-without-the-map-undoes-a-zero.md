# A rename that was not recorded could undo a zero

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** the model that fixed the other case.

As in [the fixed case](rollback-and-rename-undo-a-zero.md), an older jar's 0, false or empty value gave way to the renamed field that it carries.

**Cause.** The record does not say that the field was renamed. Its writer was an earlier release, a class that had dropped the `@JsonAnySetter` map, or a still older class that knows neither name.

**Fix.** A jar that set the field to 0, and one that found it missing and wrote its default, leave the same bytes. So the read now fails, and names both fields and the cure. That is so if the first value is 0, false, empty or the field's `defaultValue`, and the second differs. Any other first value holds as before, and a null counts as missing. The note of a rename now only avoids such records.

**Cost.** A record that the older jar merely rewrote with its default fails too, until a jar reads it as a `Map` and keeps one name.

**Rejected.** Failing at every difference would shut records whose newer value is known. Recording every alias would change the bytes of plain classes. Dropping the note would make each rollback across a rename fail in this way.

**Tests.** In `NothingIsDroppedTest`: `aZeroBesideAFieldWhoseRenameWasNotNotedFailsTheRead` and `aDefaultBesideAnotherNameFailsTheReadUnlessBothNamesAgree`.
