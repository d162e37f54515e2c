# Some chaos scenarios miss their own time limits at full size

Open.

**Found by** the lab's own claims, on 32 cores, and again by a model on eight.

**How it showed.** On eight cores, which the run itself kept nearly full, `starved-node` took 21 and 28 s against 3, `zone-loss` 6.3 s against 1, and `in-doubt` 18.9 s against 3.
`rolling-restart` had waits of up to 5.2 s against 150 ms, and refusals. Every audit was clean. [The manual](../docs/chaos.md#claims-that-fail) has the figures and the method, and names the scenarios that did not run.

**Cause.** There are several.

- `starved-node`: `HealthMonitor.isStarved` compares the control loop's lag with the peers'. Linux favours a thread that mostly sleeps, so a build that logged the lag showed 1 to 5 ms on the starved
  node and as much on its busy peers. It shed groups until it could serve the rest, at 0.4 cores. It gave up the last ones when the peers' lag fell to 0.3 ms. In the other run it was even handed a group meanwhile.
- `zone-loss`: nine cold JVMs did not hold the rate on eight cores even before the first fault, and their compilers took 47% of the nodes' processor time. Views also changed falsely, and
  [one cause of that](bug-writer-holds-up-a-safepoint.md) has been fixed since. The 2.7 s on 32 cores is not explained.
- `rolling-restart`: not traced, but the cores were full, and compilers took a third of the nodes' time. No view changed falsely. Each node was ready only after 33 to 38 s,
  which fits a boot and then `LONGEST_WARM_UP_NANOS`.
- `in-doubt`: not known. The view changed within 30 ms of the kill. The successor, which had never led the loaded group, then made no call for 5 s, and again none for 3 s. Its heap was half the usual, so it
  may have waited for checkpoints, but nothing shows that. The later take-overs of the run were not timed.

**Tried and failed.** No fix for `starved-node` was tried. No other factor would do, since the starved node often lagged less than its peers. It needs another signal, such as the share of
their runnable time that the loops get, which heartbeats do not carry.

**Test.** `LoadScriptsTest.aStarvedNodesGroupsMoveInThreeSecondsThoughItsPeersLagToo` is marked as expected to fail. `bin/larkfield chaos --scenario NAME` at full size shows the others. They have no
deterministic test, because their claims are times on real processors.
