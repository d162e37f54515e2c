# Some of Jackson's annotations were passed over

Open. One of its four cases is left.

**Found by** a model, testing from outside.

**How it showed.** An input ignored `@JsonSetter` and `@JsonProperty(required = true)`, and `@JsonEnumDefaultValue` did nothing.

**Cause.** The rule that makes an input's components required replaced the application's own, and Jackson's default for unknown constants is off.

**Fix.** The application's annotations come first. A record or an outcome takes the default constant; an input still gets 400.

**Cost.** An input with a primitive component that is `READ_ONLY` still gets 400. Use `@JsonIgnore`.

**Tried and failed.** The default of 0 that cures `@JsonIgnore` on a primitive has no effect under `READ_ONLY`.

**Test.** `AnnotationsTest.anInputMayHaveAReadOnlyPrimitive`, which is expected to fail, and
`AnnotationsTest.anApplicationsOwnRulesForMissingAndUnknownValuesHold`.
