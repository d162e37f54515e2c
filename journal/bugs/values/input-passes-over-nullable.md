# An input passed over `@Nullable`

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A null in a `List<@Nullable Long>` got 400. A `@JsonCreator` that took a record's components in another order required the optional one.

**Cause.** Only a component's own annotation was read, and a creator's parameters were matched by position.

**Fix.** The elements' type is read too, and parameters are matched by name.

**Cost.** Nested collections take null elements only if every depth allows them.

**Test.** `AnnotationsTest.anInputsElementsMayBeNullIfTheirTypeSaysSo` and `aCreatorMayTakeAnInputsComponentsInAnotherOrder`.
