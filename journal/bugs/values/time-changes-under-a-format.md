# Times changed under @JsonFormat

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An `Instant` with the shape `NUMBER_INT` read back as the year 58985, and `31/02/2027` bound as 28 February. A `Date` took 30
February.

**Cause.** Jackson writes milliseconds under that shape and reads seconds, and it resolves dates leniently. Any format at all also switched off the
check of bare numbers.

**Fix.** Under a numeric shape, a whole number of 10¹¹ or more is milliseconds, so stored instants now read rightly, and providers' seconds read as
before. A day that its month lacks does not bind in an input or an outcome; a stored one reads as it did. A pattern no longer excuses a JSON number.

**Cost.** An instant between 1966 and 1973 cannot be stored under that shape unless the format names the unit: its `put` throws.

**Test.** `AnnotationsTest`, and `RecordsReadBackTest.anInstantThatIsWrittenAsMillisecondsReadsBack`.
