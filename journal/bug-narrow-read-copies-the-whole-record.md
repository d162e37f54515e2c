# A narrow read copied the whole record

Open, for moves that may be either a summary or an older jar's.

**Found by** a model, testing [the keeping of unknown fields](bug-swapped-object-takes-anothers-fields.md) from outside.

**How it showed.** A handler read an order as `Head(id, cents)` and added that to a list in another record. The list was stored with whole orders, card numbers included,
and soon got 413.

**Cause.** Unknown fields went with their object into any record. A smaller view of a record looks like an older jar's class.

**Fix.** They enter another record only if the run goes on to put or delete the one that they were read from, since otherwise that still has them. A whole record that is put
inside another leaves its own behind.

**Cost.** An older jar's copy lacks the newer fields, as in every release. A run that reads its own copy back as bytes still sees them, since its end decides.

**What is left.** After `put("history", List.of(order))` and `delete("order")`, an older jar has lost the order's newer fields. After `put("old", head)` and
`delete("order")`, the head has the order's other fields. Each has the bytes and the calls of a handler that wants just that.

**Tried and failed.** Keeping the fields in every move is what caused this bug. Refusing such moves was ruled out, since programs that follow a released manual make them.
Storing each record's class beside it would tell the two apart. That changes the format of every record, and has not been tried.

**Test.** `SeveralReadsTest.aRecordThatIsPutInsideAnotherHasOnlyTheFieldsOfItsClass` and `aRecordThatIsOnlyReadGivesNoUnknownFieldToAnother`. Its
`aRecordThatAnOlderJarMovesIntoAnotherKeepsItsFields` and `aSmallerClassThatIsMovedToAnotherNameHasOnlyItsOwnFields` are expected to fail.
