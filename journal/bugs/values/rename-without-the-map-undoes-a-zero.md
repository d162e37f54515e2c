# A rename that was not recorded can undo a zero

Status: open.

**Found by** the model that fixed the other case.

As in [the fixed case](rollback-and-rename-undo-a-zero.md), an older jar's 0, false or empty value gives way to the renamed field that it carries.

**Cause.** The record does not say that the field was renamed. Its writer was an earlier release, a class that had dropped the `@JsonAnySetter` map, or a still older class that knows neither name.

**What was tried.** Either guess loses a value, and throwing shuts records that open today. Recording every alias would cover a class without the map, but would change the bytes of plain classes.

**Test.** `NothingIsDroppedTest.soDoesOneBesideAFieldOfAClassThatHasLostTheMap`. It is expected to fail.
