# A reply's time that is read as text ends in its zone ID

Status: open.

**Found by** a model, testing from outside.

A message with an empty list under `NON_EMPTY` was stuck at a class that lacks the field. A `ZonedDateTime` that was read as text reached a provider with `[Europe/Berlin]`.

**Cause.** The fixes for [lost zeros](message-turns-false-into-true.md) and [lost zones](timer-loses-its-time-zone.md) guessed that sending more harms no reader.

**Fixed for timers and messages.** If the whole JSON differs from what a client would get, the sender reads it as the target's class. It drops the zone IDs that arrive as text, and sends the client's form if only that fits. Always sending that form to other classes would have brought both silent bugs back. It costs a second writing of a value of another class, unless that class is plain.

**What remains.** An outcome handler names a reply's class only as it runs, so a reply always has the zone ID.

**Tests.** In the kit's `CarriedValuesTest`: `anEmptyFieldThatIsToBeLeftOutStrandsNoMessage`, `onlyACommandThatReadsATimeGetsItsZoneId`, and `aReplysTimeThatIsReadAsTextHasNoZoneId`, which is expected to fail.
