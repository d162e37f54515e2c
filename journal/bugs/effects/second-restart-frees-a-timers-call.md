# A second full restart freed a timer's call

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. After old snapshots and one more restart, an old chain's message set a timer, whose at-most-once text was sent a second time.

**Cause.** [The first restart's time was lost](second-restart-forgets-a-keys-age.md). Keeping it was not enough: a message said only whether it predates a restart, and its target took that for the latest one.

**Fix.** That byte now also says by how much, rounded up to a power of two of seconds. Rounding can only hold more, and a level 7 node still reads it as a flag.

**Test.** `FullRestartTest.aSecondRestartFreesNoCallOfATimerThatAnOldChainsMessageSets`.
