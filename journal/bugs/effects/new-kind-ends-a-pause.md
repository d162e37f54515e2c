# A paused destination sent again once its kind was changed

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test of the engine: a destination was paused and declared with another `kind`. The next primary sent its new effects.

**Cause.** An operator pauses a name, but the log keeps the pause in the record of a name and a kind. A new kind got a new record.

**Fix.** A pause or a resume [writes every record of the name](kind-changed-again-ends-a-pause.md), and a new record starts paused if any of them is.

**Cost.** None.

**Test.** `FencedOutboxTest.aPauseHoldsWhileADestinationChangesKindAndChangesBack`.
