# A command that kept the largest of many records got 413

Status: fixed.

**Found by** a model, testing [the limit on the objects that a run holds](command-holds-all-that-it-reads.md) from outside.

**How it showed.** With one jar and a small heap, a command read twelve large orders through a smaller class, and put the largest under a new name. It got 413.

**Cause.** The limit refused any object of a class that was read late, in case its unknown fields had to move with it. [They no longer do](../values/moves-drop-newer-fields.md).

**Fix.** It refuses only a write to a record that has unknown fields itself. It costs nothing.

**Test.** `HeldReadsTest.aLaterObjectIsPutInAnotherRecord`.
