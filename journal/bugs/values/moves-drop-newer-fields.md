# An older jar's move to another record drops the newer fields

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). A run that has met an undeclared field can neither replace nor delete that record (`UndeclaredFieldsTest`). The rest of this page is from when it was open.

Open, as in every release. Its fix was undone.

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it shows.** While a jar rolls, the older one reads an order, puts it under another name or into another record, and deletes it. The fields that only the newer jar knows are gone, and a constant that it read as a fallback is stored as that.

**Cause.** Unknown fields are kept only in the record that they were read from.

**Tried and failed.** Three things were built.

- Fields went with their object into any record. A summary then [held the whole order](narrow-read-copies-the-whole-record.md), card number included.
- They went only if the run also put or deleted their record. Three rounds of tests from outside each found new bugs in programs with a single jar: hidden fields were
  [stored or replied](copy-read-back-shows-hidden-fields.md), and commands [hung or filled the heap](copies-fetch-unknown-fields.md). Each cure added a case, and a smaller class that was moved still
  kept what it had left out. That was worse than this bug, which needs a roll and has a safe order of steps, so the mechanism was removed.
- Each record stored the class that wrote it. That helped only new records whose class kept its name, and it cut short a `byte[]` record that ended like the stamp.

Refusing such moves was ruled out, since programs that follow a released manual make them.

**Why there is no fix.** A jar with `Order` and `OrderV2` reads an `OrderV2` as `Order`, puts it under another name and deletes it. One author has rolled
back and wants the fields, and another means `Order` as a summary. The jar, the stored bytes and the calls are the same, whatever is stored with the record.

**Test.** `SeveralReadsTest.aRecordThatIsReadTwiceAndMovedKeepsItsFields` and `aRecordThatAnOlderJarMovesIntoAnotherKeepsItsFields`, which are expected to fail.
