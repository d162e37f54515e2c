# A constructor's default can undo a renamed field

Status: fixed.

**Found by** a model that tested from outside.

The newer class renamed a field and dropped its `@JsonAnySetter` map, although the manual says to keep it. After a rollback, the older jar found the currency missing, and its constructor gave USD. That replaced the stored EUR.

**Cause.** The first of two names holds, unless it is 0, false, empty or a declared default. Any value can be a constructor's default.

**Two runs that look alike.** In one the older jar sets USD, and in the other its constructor does. Both store `{"currency":"USD","currencyCode":"EUR"}`, and the released manual says that the first holds.

| Tried | Why it was dropped |
|---|---|
| Failing the read whenever two names differ | It [shut records that released builds had stored and read rightly](upgrade-strands-a-record-with-two-names.md) |
| Noting the renames of every class with an alias (considered, not built) | It would protect only records written from then on, and change what `get` gives as `byte[]` for each such class |

**Fix.** Both rows of the table together. Every class notes its renames, so the older jar finds EUR. In a record with no note, the two values fail the read. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `NothingIsDroppedTest.aConstructorsDefaultUndoesNoRenamedField`, and `AlternatingJarsTest`.
