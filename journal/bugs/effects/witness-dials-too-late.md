# The member that knew the time dialled too late

Status: fixed.

**Found by** a model, [trying the held retries](../../measurements/checks/trying-held-retries-answers-and-events.md).

**How it showed.** Two of three machines stood still for longer than a key lasts, and packets to them were lost, as on a paused host. The network was sound again 0.27 s after they woke. At 0.99 s, all eight retries left with lapsed keys, and acted twice. It depends on when the third member dials, so most runs held. `c083cef6f` acts twice there too.

**Cause.** [A retry awaited a silent member](../../decisions/effects/any-clock-holds-a-retry.md) for 1 s. But a dial that is lost times out after 1 s, and the next comes about 1.07 s after it. A paused process does not show this, since its kernel goes on accepting connections.

**Fix.** The wait is 1.5 s, so it outlasts a dial that is lost in the first 0.4 s.

**Cost.** Just after a member falls silent, a retry in doubt waits half a second longer.

**What remains.** A member that is heard later than that. With the network 1.07 s late, the retries still acted twice. That is part of [the open case](every-machine-stands-still.md).

**Test.** `PausedPrimaryScriptsTest.norIfTheThirdIsHeardLate`, at 1,250 ms.
