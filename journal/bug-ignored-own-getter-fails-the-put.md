# A field's own ignored accessor passed for a helper

**Found by** a model, testing the read-back's fixes from outside. No release has it.

**How it showed.** `put` got 500 for Lombok's lazy `boolean` getter, for `get_id()` beside `getId()`, and for an override of a generic setter, each under `@JsonIgnore`.

**Cause.** [The test for helpers](bug-ignored-helper-drops-its-field.md) went by types, and by names without their underscores.

**Fix.** A field keeps to the accessors that match its underscores, if it has any such. An `AtomicReference<Object>` may have any getter, and an override is no rival.

**Cost.** None.

**Test.** `AccessorsTest.aFieldsOwnAccessorIsNotTakenForAHelper`.
