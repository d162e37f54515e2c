# A getter's text stripped a time's zone

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

A timer's input was read as a class with a `ZonedDateTime`, and a getter that shows it as text. The time arrived with only its offset, so it was an hour out six months on. No release had this.

**Cause.** A zone ID was dropped if it arrived as text, even if it also arrived as a time.

**Fix.** Each time is judged by its path in the JSON, so a getter's text under another name changes nothing.

**What failed.** Dropping an ID only if it arrived as nothing but text [left it in a text that a getter parses](zone-id-leaks-into-checked-text.md).

**Test.** `CarriedTimesTest.aTimeKeepsItsZoneThoughAGetterShowsItAsText`.
