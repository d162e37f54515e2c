# A field's own ignored accessor passed for a helper

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). `put` takes no bean any more, and says so; `tx.toJson` stores one with no read-back (`RecordsReadBackTest`). The rest of this page is from when it was open.

Open, for the generic setter.

**Found by** a model, testing the read-back's fixes from outside. No release has it.

**How it showed.** `put` got 500 for Lombok's lazy `boolean` getter, for `get_id()` beside `getId()`, and for an override of a generic setter, each under `@JsonIgnore`.

**Cause.** [The test for helpers](ignored-helper-drops-its-field.md) went by types, and by names without their underscores.

**Fix.** A field keeps to the accessors that match its underscores, if it has any such. An `AtomicReference<Object>` may have any getter.

**Cost.** None.

**Tried and failed.** Two rules for telling an override from an overload each [let a dropped field pass](ignored-overload-drops-its-field-again.md). A refusal is safer, so they were removed.

**Test.** `AccessorsTest.aFieldsOwnAccessorIsNotTakenForAHelper`, and `norIsTheOverrideOfAGenericSetter`, which is expected to fail.
