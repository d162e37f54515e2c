# A restored cluster halted a destination over a sound receiver

**Found by.** The simulator, in 15,000 new seeds.

**How it showed.** Open. In seed 7007802, a group was restored from copies of different ages. Its first report of closed effects
got `restored`, and it halted the destination. Nothing was lost or repeated. It has not been shown on real processes.

**Cause.** Not known. An operator had given up some of that destination's effects, and the cluster had been upgraded.

**Tried and failed.** No fix has been tried yet.

**Test.** `SimulationTest.aRestoredClusterRaisesNoAlarmOverASoundReceiver` is expected to fail.
