# A second view lifted the read limit

Status: fixed.

**Found by** a model, testing [the fix for writes after a scan](../applications/whole-write-after-a-scan-gets-413.md) from outside.

**How it showed.** After a long scan, a run read a cart whose line had a newer jar's note. It read the cart again as a class that ignores the lines, and put those back. The note was gone.

**Cause.** A read with no unknown field cleared its classes of suspicion, although it had skipped the objects that lacked one.

**Fix.** That rule is removed, so the run gets 413.

**Cost.** So does a write through a full class that shares a part's class with the smaller one, unless the run deletes the record first.

**Test.** `HeldReadsTest.butNotWithAPartThatLacksAFieldWhateverElseItIsReadAs`.
