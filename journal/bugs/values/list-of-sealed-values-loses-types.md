# A list of sealed values lost their types

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** `List.of(new Credit(500), new Debit(500))` was stored as two equal objects, although their interface had `@JsonTypeInfo`.

**Cause.** Jackson looks for that annotation on the declared type, which erasure makes `Object` in a list, a map or a generic record.

**Fix.** An object whose class has the annotation writes its type wherever it stands, unless its field says otherwise. A list or map that mixes the
kinds of a sealed type without the annotation is refused. A list that was stored without types opens as an array of one kind.

**Cost.** Replies and effects with such lists gain the type field. Types that were lost stay lost.

**Test.** `RecordsReadBackTest.sealedValuesKeepTheirTypesWhereErasureHidesThem` and the two tests after it.
