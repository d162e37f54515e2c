# An unknown effect hid behind the backlog

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After a fail-over, an at-most-once call that had been in flight showed as `waiting` for as long as 24,000 earlier effects
took, and raised no alert.

**Cause.** A new primary judged a stored row only when its cursor reached it.

**Fix.** A survey runs once ahead of the cursor, and loads every row that is marked, unknown, answered or part of a restored copy. It waits
for checkpoints if changed rows fill the memory; without that, marking a restored backlog held all of it.

**Cost.** Each fail-over reads the backlog once, in the background.

**Test.** `BehindABacklogTest.anAtMostOnceCallThatWasInFlightIsListedAsUnknown`, and
`LargeEffectsTest.aRestoredBacklogIsMarkedWithinTheBudget`.
