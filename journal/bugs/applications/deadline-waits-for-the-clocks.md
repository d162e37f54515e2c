# A call with a deadline waits while a bare majority's clocks disagree

Status: open.

**Found by** seed 363703615247, which breaks "progress with a connected majority". Three of five members are up, and one has a wrong clock. A call with a deadline gets no attempt for 90 s.

**Cause.** It is the price of [starting no call late](slow-clock-lets-a-late-call-start.md): no majority says that the deadline has passed, and none says that it has not. Nothing is lost or doubled.

**Test.** Only that seed. The checker is unchanged, and does not excuse this wait.
