# The simulator took a true alarm after a restore for a false one

Status: fixed.

**Found by.** The simulator, in 15,000 new seeds.

**How it showed.** In seed 7007802, a restored group's first report of closed effects got `restored`, and it halted the destination.
The checker allowed no alarm after a cluster's restore.

**Cause.** The checker was wrong. The receiver had itself been restored, 4 s before the cluster's backup, and had forgotten that it had closed
an effect which an operator gave up. A run waits for the alarm only if an action was lost. The group was idle, and its one report
before the cluster's restore got no reply. So the alarm was true, and late.

**Fix.** The checker allows an alarm only from a group that gave up an effect before that receiver's restore, and had raised none by the backup.
The product is unchanged, and the seed then runs clean to its end.

**Test.** `EffectCheckersTest.aRestoredClusterMayRaiseOnlyTheAlarmThatARestoredReceiverStillOwes`, and
`RestoreTest.anEffectThatTheCopyGaveUpRaisesAnAlarmOnlyIfTheReceiverForgotThat` for the product's side.
