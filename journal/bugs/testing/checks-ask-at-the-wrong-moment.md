# Two of the simulator's checks asked at the wrong moment

Status: fixed.

**Found by.** A run of 8,000 seeds.

**No primary.** `PacingRun` looked for a group's primary in the nodes' statuses, which are up to 100 ms old. In seed 363703615554
a hand-over to spread the load took 5 ms and ended at 2.911 s, and at 3 s no status named the new primary. The run now asks
every node in that case, at the same instant, and fails if all refuse. Seeds 363703610802, 363703611570, 363703613186 and
363703616066 failed likewise.

**The archive lacks an op.** `ArchiveRestores` noted a group's last op only once the groups before it had caught up. In seed
363703616028 that was a minute after the faults had stopped, and the op was an idle group's clock entry, which waits another
minute by design. Commit bd52bec0 excused small trailing entries, but a real decision can be as small. So that was undone. The check now notes every group's last op at once, and also wants each later entry that holds a handler's decision.

**Cost.** None. The product is unchanged.

**Test.** The five seeds of the first kind, which fail without the change. `SimulationTest` runs seed 363703616028.
