# An early put copied fields that the run read later

**Found by** a model, testing [the keeping of unknown fields](bug-older-jar-drops-fields.md) from outside.

**How it showed.** A command put a wallet's labels, read through a smaller class, into a public record. It then changed the wallet through its full class. The public record got the card numbers.

**Cause.** Which fields another class knows was asked only at the first `put`, and the second counted as a move.

**Fix.** It is asked again when the source is put or deleted.

**Cost.** None.

**Test.** `SeveralReadsTest.aCopyTakesNoFieldThatTheRunGoesOnToReadThroughAnotherClass`.
