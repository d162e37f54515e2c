# A fail-over after restarts in turn passed for a full restart

Status: fixed.

**Found by** a model, reading the code after `StripeMockTest` had once waited for its effects until its time ran out. That run's state was not kept, so it is only likely that this was its cause.

**How it showed.** Backups restarted one at a time, and each caught up. When the primary then died, the new view counted as following a restart of every member, and unsent at-most-once effects waited for `release`.

**Cause.** A report says *restarted* until its log holds an entry of a later view, even if the replica has long been up to date.

**Fix.** A restarted replica that vouches does not count. It has caught up with a primary that outlived its restart, so the group never stopped as a whole.

**Cost.** None.

**Test.** `RestartWaitTest.aFailOverAfterTheBackupsRestartedInTurnIsNoFullRestart`.
