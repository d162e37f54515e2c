# The seeds that failed at level 12

Status: latest.

Fresh seeds from 21,000,000 ran on each newest commit, a thousand at a time or until one failed. A model traced each failure on its own commit. A cure counts as confirmed if the seed passes there with only that cure applied.

| Seed | Commit | Rule | Cause | Cure |
|---|---|---|---|---|
| 21006711 | `1f5b91a6` | P3 | **Product, a wrong result.** [A former primary called after it had been heard](../../bugs/effects/former-primary-calls-after-it-was-heard.md). | The end of a view stops its calls. Confirmed. |
| 25003233 | `83c5d45c` | A full restart holds at-most-once effects | **Product, a missing guard.** [Entries of a missed epoch hid a full restart](../../bugs/replication/missed-epoch-hides-a-full-restart.md). | In a later epoch, only catching up with a primary counts. Confirmed. |
| 21002049 | `237b74ff` | A group runs only what its log names | **Product, a wrong result.** A group logged a deployment without its settings. | `1f5b91a6` deletes the only line that did so. The seed passes there, but its story parts at 1.31 s, before the failure. |
| 21008641 | `e35e28dd` | A restored cluster settles | **Product, a stall.** [Released refusals circled through the store](../../bugs/effects/held-refusals-circle-through-the-store.md). | One decision for every effect that is due. Confirmed. |
| 22002953 | `31a20927` | The same | **Product, a stall.** [A held refusal kept its own handler from running](../../bugs/effects/held-refusal-holds-its-handler.md). | An outcome ends the hold. Confirmed. |
| 21000393, 874058979641 | `fb583556`, `1f5b91a6` | The same | **Product, a stall.** [An alarm outlasted the restore that it asked for](../../bugs/restore/alarm-outlasts-the-restore-that-it-asks-for.md). | `d4c00e4d`. Confirmed. |
| 21001513, 21004153 | `237b74ff` | The same | **Check.** The operator ignored an alarm. | [It now obeys](#an-archived-alarm). Confirmed together with `d4c00e4d`. |
| 21005057 | `237b74ff` | Forked exactly if an archived entry is lost | **Check.** Four of five disks were proved old, so no majority was left to give a verdict. | `08ad259f`. Confirmed. |
| 21003141 | `237b74ff` | Progress with a connected majority | **Check.** It still let absent members vouch for a clock. The wait also gave no reason. | [The check follows the assumption](#a-disputed-deadline), and the effect names the clocks. Confirmed. |
| 25003666 | `83c5d45c` | A group of sound nodes has a primary | **Check.** It asked every node while a hand-over was on the wire. | [It asks once more](#a-command-at-a-hand-over). Confirmed. |
| 25009641 | `83c5d45c` | Forked exactly if an archived entry is lost | **Check.** The group had lost no archived entry, and served, but the check's own query got 429. | [Any client's answer counts](#a-verdict-behind-a-full-queue). Confirmed. |

## Checks that were changed

### A verdict behind a full queue

After a put-back, a group that has lost no archived entry must answer. In seed 25009641 an alarm kept many orders open, and their clients' requests filled the group's tiny queue just before each query of the check.

The check now counts an answer to any command or query that arrives while it waits, as it already counted any client's refusal. A group that has lost an archived entry must still refuse, and one that answers nobody still fails.

### A command at a hand-over

`PacingRun` asks every node when no status names a primary, and failed if all refused. In seed 25003666 it asked within 30 µs of a hand-over. The old primary had stopped, and the message to its successor takes 1 ms, so no node could take the command.

It now sends the same command once more after 5 ms, and fails as before if all refuse that.

### A disputed deadline

In seed 21003141 a group of three had lost one member for good, and one of the other two clocks was 133 s slow. A call's deadline lay between those two clocks.

| | The run | One that looks the same |
|---|---|---|
| Clocks | One right, one 133 s slow | One 133 s fast, one right |
| The deadline | Has passed, so the call must not be sent | Is to come, so it must not be withdrawn |

No member can act in both, so the call must wait, as [the assumption](../../../docs/guarantees.md#a-wrong-clock-counts-as-one-of-the-two-faults) says. The check allowed that only if half of all clocks were wrong.

It now also allows it if the members without a permanent fault have no majority on either side of the deadline, and one of their clocks is over 5 s wrong and on the wrong side. It goes by the world's clocks and faults, and by nothing that a node says. The call must still be known not to have acted. No rule of safety has changed.

`DueByMostClocksTest` has six runs that it must not excuse. `PausedPrimaryScriptsTest.aDeadlineThatABareMajorityDisputesWaitsAndSaysWhy` shows that the wait ends with no call once the clock is set.

### An archived alarm

Disks that are put back can lose a view that a receiver has seen, and no archived entry. The group is then not forked. It halts that destination, says to restore with `--incomplete`, and archives that alarm. Any restore without the option inherits it, and refuses its release with the same advice.

The simulated operator foresaw this only if the streams had been stalled, and otherwise waited for ever. An archive that is down for a moment has the same effect, and so has a later restore that returns to that history.

It now restores once more at the end of a run, with `--incomplete`, after which the cluster must settle as before. That needs both of these:

- A primary shows that very alarm.
- The world has given cause: after a put-back, a group that was not forked committed a new entry in a lower view than one that it had committed in before.

Only with that cause may a later history's release ask for such a restore. Every check of repeats, outcomes and findings still runs.

### A query at a hand-over

`BacklogScriptsTest.outcomesThatDoNotFitWaitForExpiryWhichDoesNotWaitForThem` got "not primary" for the query that it sends each second. After 192 s three nodes had deleted an expired file a moment before the primary, which handed over for its full disk, as it should. The test found its primary in a status that is up to 100 ms old, and asked the node that had just stepped down. That node named its successor.

The query now follows that one pointer, by the rule that the scripts' commands already had: only if that node has counted a hand-over and announced a view within two periods of the status. The successor must answer at once, so a crash, a timeout or any other refusal fails as before.

### Two fakes

| Fake | Was | Is |
|---|---|---|
| `FullRestartTest.aHeldEffectCannotBeGivenUpWhileALostHistorysCallMayBeRunning` | Its late call waited 5 s for a connection, and so began after its process had ended | The call is written at once, and travels for 5 s. The assertions are the same. |
| `FakeProcess.block` | Up to three more tasks ran before the stall | None does |
