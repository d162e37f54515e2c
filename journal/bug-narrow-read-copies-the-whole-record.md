# A narrow read copied the whole record

Open, for moves that may be either a summary or an older jar's. They have no fix.

**Found by** a model, testing [the keeping of unknown fields](bug-swapped-object-takes-anothers-fields.md) from outside.

**How it showed.** A handler read an order as `Head(id, cents)` and added that to a list in another record. The list was stored with whole orders, card numbers included,
and soon got 413.

**Cause.** Unknown fields went with their object into any record. A smaller view of a record looks like an older jar's class.

**Fix.** They enter another record only if the run goes on to put or delete the one that they were read from, since otherwise that still has them. A whole record that is put
inside another leaves its own behind.

**Cost.** An older jar's copy lacks the newer fields, as in every release.

**What is left.** After `put("history", List.of(order))` and `delete("order")`, an older jar has lost the order's newer fields. After `put("old", head)` and
`delete("order")`, the head has the order's other fields. Each has the bytes and the calls of a handler that wants just that.

**Tried and failed.** Keeping the fields in every move is what caused this bug. Refusing such moves was ruled out, since programs that follow a released manual make them.

Storing each record's class after its JSON was built, and not landed. A read counted as a smaller view if the jar also had the writer's class, and as an older jar's if it was that class.

| The record was written | An older jar moves it | A smaller class is moved |
|---|---|---|
| By a class that has kept its name | Cured | Cured |
| By an earlier release, or as bytes, as in the two tests | As now | As now |
| By a class that the jar lacks, since it was renamed | As now | As now |
| By a newer jar's `OrderV2`, which the older jar has and does not use yet | **Loses its fields, even in a move to another name, which keeps them now** | Cured |

So it trades one silent loss for another. It also adds the name to every record, needs a feature level, and cut short a `byte[]` record that ended like a stamp, so those would need an envelope too.

**Why there is no fix for the rest.** In the last row, a jar with `Order` and `OrderV2` reads an `OrderV2` as `Order`, puts it under another name and deletes it. One author has rolled
back and wants the fields, and another means `Order` as a summary. The jar, the stored bytes and the calls are the same, whatever is stored with the record. Only the author can say which, as `@JsonIgnoreProperties` does.

**Test.** `SeveralReadsTest.aRecordThatIsPutInsideAnotherHasOnlyTheFieldsOfItsClass` and `aRecordThatIsOnlyReadGivesNoUnknownFieldToAnother`. Its
`aRecordThatAnOlderJarMovesIntoAnotherKeepsItsFields` and `aSmallerClassThatIsMovedToAnotherNameHasOnlyItsOwnFields` are expected to fail.
