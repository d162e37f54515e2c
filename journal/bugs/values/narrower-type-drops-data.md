# A narrower type dropped a part of a stored value

Status: fixed.

**Found by** a model that tried to break the binder.

The rule on undeclared fields saw names, and not what a declared field drops. A jar that read `2027-01-08T10:30:00` as a `LocalDate` wrote the day back alone. A copy through `toJson` escaped the rule too.

| Option | Verdict |
|---|---|
| Refuse the read | An earlier jar could no longer answer a query, and the manual promises lenient reads |
| Write the value again, and compare the two trees | It needs rules for aliases, ignored names, unwrapped parts and getters. That is the guessing that was just deleted. |
| **Let each lenient conversion report itself** | Chosen. The closed set has few: four kinds of time, floats and doubles, padded numerals, numbers as booleans, sets, and maps whose keys are not text. The run then cannot replace, copy or delete the record, as with an undeclared field. |

The direct reader leaves those inputs to Jackson. That costs a set one test for each element, and a double one conversion to text.

`toJson` remembers what its bytes were made from, but only in a run that has read a record in part. `put` then checks that value.

Three things stay as they are, because the class asks for them. A getter writes its own field afresh, a `@JsonIgnore` component drops its name, and a sorted or hashed set chooses its own order.
Refusing when a getter's value differs from the stored one was considered: it would stop every record with an `isExpired()`.

**Tests.** `StoredJsonTest.aTypeThatHoldsAPartOfAValueLacksTheRest` and `UndeclaredFieldsTest`.
