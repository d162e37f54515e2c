# Two fail-overs after a restore blocked its release

Status: fixed.

**Found by** the simulator's `Disasters`, in seeds 5200001328 and 5200001388 at 66d08ff9 with other fixes of restores.

**How it showed.** `release` said for ever that receivers had not told whether the archive was complete, though they were up and had. The receivers also never heard that the old history's effects had closed, so they kept those outcomes.

**Cause.** A new view knows of no closed effects until it has read the stored ones. It took that empty list for the one that it had reported, and logged that the old history's destination owed no report. The next view then only waited for that destination's lease, and sent it no fence, which the release waits for.

**Fix.** A destination that has issued effects owes a report until one has been confirmed.

**What failed.** The first fix gave such a destination a full queue whenever it had a lease to wait for. A reachable receiver's lease never shrinks to nothing, so every later view would have fenced it.

**Test.** `RepeatedRestoresTest.aReceiverIsStillAskedAfterTwoFailOversBeforeTheRelease`.
