# A format dropped a stored time's zone

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** 00:30 in Berlin read back as 23:30 of the day before, in UTC. It took a numeric `@JsonFormat` on a `ZonedDateTime` or an `OffsetDateTime`, or any format on a `Calendar`. And a `ZonedDateTime` with a pattern but no shape could not be stored.

**Cause.** Under a format, the check of a write compared only instants. The setting that stores a zone's ID took the place of the pattern, so the text did not parse.

**Fix.** The write fails unless the zone comes back, or the format names the one that does. A pattern turns that setting off.

**Cost.** A jar that stores such times must add `timezone = "UTC"`. The changelog has that step.

**Test.** `AnnotationsTest.aFormatDropsATimesZoneOnlyIfItNamesAnother`.
