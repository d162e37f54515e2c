# The promises against those of `b3d71c79`

Status: latest.

A model that had written none of the changes compared the two versions of `docs/guarantees.md`. For each weaker promise or new assumption, it asked whether the product had got weaker, or the text more honest. It read both versions of the code where the table says so, and otherwise the journal. **It ran nothing on the old build.**

## The product is weaker

| Change | Evidence | Verdict |
|---|---|---|
| During an upgrade to level 12, a group that trims its log can miss a fork | The old `ArchiveGate` logged that a view was uncompared, and held effects if the archive then reached that op. The new one logs its comparisons only at level 12, and takes the old flag for no evidence. | Real, and left. It needs three faults in one group, inside the upgrade, and an archive that is away until the log is trimmed. Below level 12, old members upload without comparing, so the old inference [gave false forks](../../bugs/restore/endpoint-put-back-forks.md), which would now refuse clients. Marking the volume avoids it. |
| A primary with a slow clock makes a timer's delay short by a heartbeat's age, about 50 ms, and not only by its transit | [Peers' clocks are no longer run on](../../decisions/effects/fresh-clocks.md) | Real, and left. Running them on is the guess that doubled charges. No timer fires before its due time, and a fast clock no longer makes a delay up to 5 s long. |
| A provider must keep a new connection open for a round trip to a majority | The same rule | Real, and left. It is a stall, and the price of a paused machine making no call. |
| A keyed call that was refused after a full restart is never withdrawn | [It used to be, falsely](../../bugs/effects/declined-call-is-withdrawn-after-a-restart.md) | A wait in place of a wrong outcome |

## Only the text changed

| Change | Evidence |
|---|---|
| A trimmed log misses a fork if the archive ends among uncommitted entries, or was detached and matched a stale copy | The old gate's bound was also the view's first op, and it logged none while detached. It [missed more](../../bugs/restore/checkpoint-of-an-abandoned-log-bars-the-end.md). |
| An archived file can decay unnoticed, a borrowed one too | No release has read its archive back while it runs. Borrowing is new, but [lends only what was read](../../bugs/restore/standby-borrows-a-damaged-part.md), and the file is replaced at once. The result is a refused restore. |
| An operator's decision assumes that no thread is frozen for 2 s plus `timeout` while its group changes loops | The old code [let any pause of the process do that](../../bugs/effects/former-primary-calls-after-it-was-heard.md). This is what the fix left. |
| After all disks are put back, a lost command's retry can repeat a message | The rules in `engine/message` have not changed: the package gained only checks of an operator's requests, and lost one of a feature level. The retry was always a new command with a new message. |
| Lost calls are assumed to have gone to the snapshot's address or the present one | The old code [assumed the present one](../../bugs/effects/lost-call-is-repeated-at-a-new-account.md). |
| A pause must outlast only what was left of a key's life, and not all of it | The old `ThirdPartyProtocol` kept the same tenth in hand, so its text claimed too much. |
| Most of a group's machines must not stand still together | [22 of 24 calls acted twice, and 20 of 22 on the old build](trying-fresh-clocks-and-held-refusals.md). |
| An event is ignored on the word of most living nodes | [One node's word](../../bugs/applications/unrouted-event-is-lost-in-a-roll.md) was enough before. |
| A Stripe invoice must be paid through its own path | The old preset [charged it twice](../../bugs/effects/stripe-declined-invoice-is-charged-twice.md) on that path too. |

The other differences follow from level 12's rules as they were planned: `once` names, a wrong clock as a fault, a client's URLs, replies that are final only if listed, and what earlier releases did not record.

## Four changes to tests

| Change | Verdict |
|---|---|
| `540a699e7` gave `DevTest` its ports | **Weaker.** With `--port` at both starts, it no longer showed that the folder keeps them. The second start now has none. |
| `f1e29dc6f` refuses a return to an outcome | It only adds tests. The bits fit a `long`, since a join has 32 outcomes. TypeScript counts origins and not joins, so there the node refuses what the sandbox lets pass; no library does that. |
| `6c05695c0` loads classes before `CallRulesTest` counts | As strict. The loop and its bound are the same, and one object a call would still pass that bound 16 times over. |
| `in-doubt`'s 6 s no longer cover inherited handlers | Looser than it was, and no looser than its target: 2 s to close, none sent again, and follow-ons within 10 s. All three are claimed, and the handlers that emit the follow-ons must have run by then. The 6 s are an extra, so they stay as they are. |
