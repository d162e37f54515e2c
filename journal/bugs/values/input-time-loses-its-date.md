# A time lost its date

Status: fixed.

**Found by** a model, testing from outside.

`2027-01-01T23:15:30` was taken as a `LocalTime`, and in an event as a `LocalDate`.

**Cause.** The check left out `LocalTime`, and ran only for clients' inputs.

**Fix.** It covers both types, and every source but stored records, where a partial read bars the write. A provider may write a day as its midnight.

**Test.** `NothingIsDroppedTest.aTimeIsNotCutToFit`.
