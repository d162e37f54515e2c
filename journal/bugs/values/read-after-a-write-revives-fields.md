# A read after a write revived unwanted fields

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code, and by another, testing from outside.

**How it showed.** A run deleted a record, put another class under its name and read that. Its next `put` of the first class had the deleted record's unknown fields. A run that copied a record as a smaller class, read the copy and put it again stored [the whole record](narrow-read-copies-the-whole-record.md).

**Cause.** A read made the run forget that the name had been deleted, and that the fields of its copy were only borrowed.

**Fix.** Each read notes the deletions before it. Unknown fields [no longer go to another record](moves-drop-newer-fields.md).

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Test.** `SeveralReadsTest.theFieldsOfADeletedRecordStayGoneWhenItsNameIsUsedAgain` and `aCopyThatIsReadBackShowsNoFieldThatWasLeftOutOfIt`.
