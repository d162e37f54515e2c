# A call with a deadline waits while a bare majority's clocks disagree

Status: open.

**Found by** seed 363703615247, which broke "progress with a connected majority". Three of five members were up, and one had a wrong clock. A call with a deadline got no attempt for 90 s.

**Cause.** It is the price of [starting no call late](slow-clock-lets-a-late-call-start.md): no majority says that the deadline has passed, and none says that it has not. Nothing is doubled.

**Fixed where the primary has heard the absent members.** It runs their clocks on from their last heartbeats. They never give the time themselves: they vouch for the heard clocks that they agree with, and those decide if together they are a majority. A withdrawal then comes 5 s late, which is how far agreeing clocks may differ.

**What is left.** The call still waits, until its deadline has passed on the slowest clock or a member returns, in two cases:

- The primary has not heard the absent members since it started. Two right clocks beside a slow one then look just like two fast clocks beside a right one.
- Only the primary's own clock agrees with them, and a heard one is ahead. That looks just like a primary whose machine stood still with both of its clocks.

Withdrawing at once would lose calls that are in time, and sending would make late ones.

**Test.** `MemberClocksTest.absentMembersVouchForTheRightClocksOfABareMajority`. `aDeadlineIsJudgedThoughTheAbsentMembersWereNeverHeard` is expected to fail.
