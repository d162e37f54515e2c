# A pattern changed a time's region

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Under a pattern with `z`, a time in Phoenix was confirmed, and read back in Denver. Six months on it was an hour early. Under `XXX`, a time in Paris read back with only its offset.

**Cause.** Under a pattern, the read-back compared only the instants.

**Fix.** A `put` throws if the time reads back in a named zone with other summer times, as London does in GMT, unless the format's `timezone` asks for others. A pattern that writes only the offset asks for that, as one with no seconds asks for rounding, and the manual now says so.

**Cost.** Under `z`, a region may still read back as another with the same yearly rules, as Berlin does as Paris. Refusing that, or `XXX`, would fail every such `put` of jars that work today.

**Test.** `AnnotationsTest.aZonesShortNameMayNotReadBackAsARegionWithOtherSummerTimes`, and the test after it.
