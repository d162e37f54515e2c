# A reply's time that was read as text ended in its zone ID

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model, testing from outside.

A message with an empty list under `NON_EMPTY` was stuck at a class that lacks the field. A `ZonedDateTime` that was read as text reached a provider with `[Europe/Berlin]`.

**Cause.** The fixes for [lost zeros](message-turns-false-into-true.md) and [lost zones](timer-loses-its-time-zone.md) guessed that sending more harms no reader.

**Fixed for timers and messages.** If the whole JSON differs from what a client would get, the sender reads it as the target's class. It drops the zone IDs that arrive as text, and sends the client's form if only that fits. Always sending that form to other classes would have brought both silent bugs back. It costs a second writing of a value of another class, unless that class is plain.

**Fixed for replies.** An outcome handler names a reply's class only as it runs. So the writer spells the bracket of a time's zone ID as a JSON escape, which earlier releases read alike. The reader drops the marked IDs that arrive as text. Inputs now share that code. Cutting every such suffix would have changed users' text. A reply that was logged before the upgrade has no marks. The very same time may be [read both as a time and as text](zone-leaks-into-text-beside-its-time.md).

**Tests.** In the kit's `CarriedTimesTest`: `onlyACommandThatReadsATimeGetsItsZoneId` and `aReplysTimeThatIsReadAsTextHasNoZoneId`. `CarriedValuesTest.anEmptyFieldThatIsToBeLeftOutStrandsNoMessage`.
