# A member that had been cut off vouched for old disks and copies

Status: fixed.

**Found by.** A model, reasoning about the design.

**How it showed.** In scripts, three members committed behind a split. One came back on an old volume, or all three on old copies. The two that had
been cut off vouched, and the group went on at once without the command.

**Cause.** A member vouched for ever once it had caught up, although it can expose only disks whose writes it has heard of.

**Fix.** A member stops vouching when a majority has fallen silent without closing its connections, until it sees its group commit again. Restarted
members then wait for the absent, and copies for an operator. It still speaks for its own disk, so a split with no restart costs no wait.

**Cost.** If three machines of five lose power and only one returns, the group waits for `restart-wait`.

**Tried and failed.** Asking a majority to vouch was dropped on paper. It closes more, but every restart beside two dead nodes would stop the group
for a minute.

**Test.** `RestartWaitTest.membersThatWereCutOffDoNotVouchForAnOldDisk` and `…ForCopies`; `OldDiskScriptsTest.nodesThatWereCutOffWaitForTheHolders`.
