# A public field lost its getter

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the reading of annotations](read-back-misses-annotations.md) from outside.

**How it showed.** A `put` threw while a `public Integer` was null, if its getter returned an `int`. So it did for a text with a boolean getter.

**Cause.** The test that tells an ignored helper by its type was applied to every method.

**Fix.** It applies only to methods with `@JsonIgnore`.

**Cost.** None.

**Test.** `AccessorsTest.aGetterOfAnotherTypeMayGiveADefault`.
