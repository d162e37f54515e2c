# A call with a deadline waits while a bare majority's clocks disagree

Status: accepted as a limit.

**Found by** seed 363703615247, which broke "progress with a connected majority". Three of five members were up, and one had a wrong clock. A call with a deadline got no attempt for 90 s.

**Cause.** It is the price of [starting no call late](slow-clock-lets-a-late-call-start.md): no majority says that the deadline has passed, and none says that it has not. Nothing is doubled.

**Fixed where the primary has heard the absent members.** It runs their clocks on from their last heartbeats. They never give the time themselves: they vouch for the heard clocks that they agree with, and those decide if together they are a majority. A withdrawal then comes 5 s late, which is how far agreeing clocks may differ.

**Fixed where a fast backup has kept its lead.** With one node of three down, only the primary's own clock agrees with the absent member. Its vouching was refused whenever a heard clock was ahead, in case the primary's machine had stood still with both of its clocks. That was a guess: a standstill adds to the lead of every heard clock. So an absent member now vouches if those leads have not changed since 5 s before its last heartbeat. To mislead this, two machines must stand still together, for just as long as the backup was fast, or its clock must be set back by that length during the standstill. With three real processes, a backup two days fast and the other one killed, the call was still pending after 25 s before the fix, and succeeded after it.

**What is left.** The call waits, until its deadline has passed on the slowest clock or a member returns, in two cases. In each, two runs give the primary the same readings, with at most one wrong clock of three. The deadline lies between its clock and its backup's.

| Case | The call is in time | The call is late |
|---|---|---|
| The primary has not heard the absent member since it started | The backup is a day fast | The primary is a day slow |
| One clock's lead appeared or changed after the member left | That clock jumps a day ahead | Both machines are suspended for a day, and only that clock has been corrected |

Sending makes a late call in the second run, and withdrawing loses a timely one in the first. The monotonic times in heartbeats are the same in both runs too. Only a third clock tells them apart. With three members of five up, the second case [is the same](two-paused-machines-send-a-late-call.md).

**Both fixes are undone** by [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md). Vouching needed the doubts whose gaps twice doubled a charge. A wrong clock now counts as one of the two faults, so the call waits whenever a bare majority's clocks differ on its deadline.

**Test.** `TimedRoundsTest.aBareMajorityWithAWrongClockKnowsOnlyARangeThatHoldsTheTime`.
