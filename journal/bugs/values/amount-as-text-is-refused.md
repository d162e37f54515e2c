# An amount that was written as text was refused as input

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A `BigDecimal` with the shape `STRING` was sent as `"19.99"`, and the same text got 400.

**Cause.** An input's numbers refused every string, whatever their format.

**Fix.** Under that shape, a string that spells a JSON number binds as that number would, with the same bounds. Two more annotations failed in inputs:
an ignored component was still required, and a field beside its `@JsonAlias` gave 500 or silently won. The first now binds as null or 0, and the
second gets 400.

**Cost.** An input object whose class has an alias is buffered.

**Test.** `AnnotationsTest.whatAFormatWritesBindsEverywhere`, and its two tests of inputs.
