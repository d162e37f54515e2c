# A helper method changed what a record stored

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Deposits of 100, 20 and 3 read back as 14 entries, and a balance of 1000 as 700.

**Cause.** Jackson took `getBalance()` in place of the component `balance`, and added what it read to the list that `getHistory()` returned.

**Fix.** A method never takes a component's name unless it has `@JsonProperty`, and a record's getters are never used to read. A getter with another
name is still written, because replies and effects may rely on it.

**Cost.** A reply or an effect now holds the component where it held the getter's value. Values that were stored wrongly stay so.

**Test.** `RecordsReadBackTest.aHelperMethodDoesNotReplaceAComponent` and `aHelperMethodDoesNotAddToAList`.
