# A default subtype froze its record

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A record held an object of a `defaultImpl` that `@JsonSubTypes` did not repeat. Every write of it got 500 once another part would be spelt differently, as after a rename. So it did with a default class that carries its type ID, and with a helper method in a class of the shape `ARRAY`.

**Cause.** [The fix for fallbacks](older-jar-stores-a-fallback.md) took each for a newer jar's value, and then required the whole record to be written alike.

**Fix.** None of them is a fallback now: the default class's own ID, any ID that this class reads and writes as an `EXISTING_PROPERTY`, and as many elements as an array's class writes.

**Cost.** A newer jar must not give the position of a helper's element to a field.

**Test.** `FallbacksTest.whatItsClassWritesAgainLetsTheRestOfARecordChange` and `butThoseClassesOverwriteNothingElse`.
