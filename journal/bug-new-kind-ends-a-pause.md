# A paused destination sent again once its kind was changed

**Found by.** A model, reading the code.

**How it showed.** In a test of the engine: a destination was paused and declared with another `kind`. The next primary sent its new effects.

**Cause.** An operator pauses a name, but the log keeps the pause in the record of a name and a kind. A new kind got a new record.

**Fix.** A primary pauses a destination if the latest record of its name is paused. A paused record of another kind keeps a queue, so that a resume clears both.

**Cost.** Until that resume, the group reports the old kind too.

**Test.** `FencedOutboxTest.aPauseHoldsWhileADestinationChangesKindAndChangesBack`.
