# A number picked an enum's constant by position

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A provider's `"status":"0"` bound to `APPROVED`, and `"1"` to February.

**Cause.** Jackson reads a position by default. The check against that skipped digits in a string, enums with `@JsonValue`, and any `@JsonFormat`
feature.

**Fix.** Every mapper now refuses positions. One small rule allows them where `@JsonFormat` has the enum written as a number, which now also works in
an input. The same change refuses `""` for a primitive number or boolean, which had bound as 0 or false.

**Cost.** An outcome that relied on a position, stays pending or on `""`, stays pending until its type is mended. The changelog has those steps.

**Test.** `AnnotationsTest.aValueThatWouldChangeDoesNotBind`, `whatAFormatWritesBindsEverywhere` and `emptyTextIsNeitherZeroNorFalse`.
