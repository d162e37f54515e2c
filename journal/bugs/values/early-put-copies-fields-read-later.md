# An early put copied fields that the run read later

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A command put a wallet's labels, read through a smaller class, into a public record. It then changed the wallet through its full class. The public record got the card numbers.

**Cause.** Which fields another class knows was asked only at the first `put`, and the second counted as a move.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md).

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Test.** `SeveralReadsTest.aCopyTakesNoFieldThatTheRunGoesOnToReadThroughAnotherClass`.
