# Refusals that no handler heard were dropped

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Beyond 1,024 for a group and destination, refusals vanished, and a late refusal of an old effect vanished at once.

**Cause.** Their rows were all held in memory, so the lowest sequence was evicted.

**Fix.** Every refusal is kept until it is discarded. Only its sequence stays in memory. At a million, commands that lead there get 429.

**Cost.** An application that ignores refusals needs a handler, or an operator who discards them. They take disk, and can raise the room
that is reserved for outcomes.

**Test.** `OperatorTest.refusalsWithNoHandlerAreCountedLoggedAndKeptWithoutHoldingAnythingUp`.
