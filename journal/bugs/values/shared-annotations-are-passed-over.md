# Some of Jackson's annotations were passed over

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An input ignored `@JsonSetter` and `@JsonProperty(required = true)`, and `@JsonEnumDefaultValue` did nothing. An input with a
`READ_ONLY` primitive always got 400.

**Cause.** The rule that makes an input's components required replaced the application's own, and Jackson's default for unknown constants is off. Jackson
gives a read-only component null, which an input's primitives refuse.

**Fix.** The application's annotations come first. An outcome takes the default constant; an input still gets 400. An input's primitive
that is ignored, in whichever way, has a deserializer that gives 0.

**Cost.** None.

**Tried and failed.** `Nulls.AS_EMPTY` cures only `@JsonIgnore`: Jackson drops the other kinds of ignored property before it reads that setting.

**Test.** `AnnotationsTest`: `anInputMayHaveAReadOnlyPrimitive`, `anInputMayHaveAPrimitiveThatIsIgnoredByName` and `anApplicationsOwnRulesForMissingAndUnknownValuesHold`.
