# A narrow read copied the whole record

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](swapped-object-takes-anothers-fields.md) from outside.

**How it showed.** A handler read an order as `Head(id, cents)` and added that to a list in another record. The list was stored with whole orders, card numbers included,
and soon got 413.

**Cause.** Unknown fields went with their object into any record. A smaller view of a record looks like an older jar's class.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md).

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Tried and failed.** Letting them go only with a move left a smaller class that was moved with all its hidden fields.

**Test.** `SeveralReadsTest.aRecordThatIsPutInsideAnotherHasOnlyTheFieldsOfItsClass`, `aRecordThatIsOnlyReadGivesNoUnknownFieldToAnother` and `aSmallerClassThatIsMovedToAnotherNameHasOnlyItsOwnFields`.
