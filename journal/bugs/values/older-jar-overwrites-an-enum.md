# An older jar overwrote an enum's new constant with the default

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A newer jar stored `REFUNDED`. An older jar, whose enum had a `@JsonEnumDefaultValue`, edited another field of the record, which then
said `UNKNOWN` for good. Build e92b62ad gave 500 and kept the constant.

**Cause.** [Obeying that annotation](shared-annotations-are-passed-over.md) was switched on for stored records as well as for outcomes.

**Fix.** It applies only to outcomes.

**Cost.** An older jar cannot read such a record, as in e92b62ad.

**Test.** `AnnotationsTest.aStoredConstantThatAJarLacksIsNotTakenForTheDefaultOne`.
