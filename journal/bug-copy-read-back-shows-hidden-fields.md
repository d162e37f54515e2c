# A copy that was read back showed the fields that it left out

**Found by** a model, testing from outside.

**How it showed.** A run put an order's `Head` as a receipt, and got that as a map or a wider class. It stored the order's card number in the receipt, or replied with it.

**Cause.** A `get` of a copy had every field that might yet move there. Once a class bound one, it was the value's own.

**Fix.** Until the source is put or deleted, a `get` has only those of them that its class leaves unknown. If a map or the bytes were read without a field, the copy is written again, and the field then leaves its source, the run fails.

**Cost.** Such a `get` binds the copy a few more times.

**Test.** `SeveralReadsTest.aCopyThatIsReadBackShowsNoFieldThatWasLeftOutOfIt` and `ifItThenMovesItKeepsWhatStayedUnknownOrTheRunFails`.
