# After a restart or a spill, another order's duplicate counted as a success

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Every attempt got a gateway's 403. After a planned stop, or after the effect was set aside on disk, the provider's
`duplicate` made it succeed.

**Cause.** The kind of doubt was only in memory, and every stored mark was read as an unanswered attempt. The time of the first refusal was
lost in the same way, so refusals that persisted never ended as unknown.

**Fix.** From feature level 4 a mark says whether every attempt was turned away, and when the first refusal came. That is withdrawn, and the
change committed, before the next call. A restore withdraws it too.

**Cost.** An attempt that is turned away costs two changes of the row, as a 429 does. Marks of earlier releases are read as before.

**Test.** `EffectFateTest.aClashAfterAttemptsThatWereAllTurnedAwayIsNoSuccess`, and the two tests after it.
