# A record expired between two timers

Status: fixed.

**Found by** an outside check by a model, on three nodes with a worker.

**How it showed.** A command stored a card for 2 s and set a timer of 1 s. That timer did not read the card, and set a second one of 25 s, which found none. The manual says that Semel keeps every record that the runs leading up to a timer have used. The outcome handler of a timer's call lost it too.

**Cause.** A timer's run began with no names, though the timer stores those of its chain.

**Fix.** `ChainNames.handOn` has the run keep them, on a primary and in the test kit. [A timer that repeats itself](../../decisions/storage/records-through-timers.md) still hands on nothing from earlier rounds.

**Test.** `RecordsThroughTimersTest`, and `ChainsTest.aTimerHandsItsRecordsOnUnlessItRepeatsItself`.
