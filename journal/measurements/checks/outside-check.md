# A check from outside

Status: superseded by [A second check from outside](second-outside-check.md).

The lab, its audit and the simulator share code and authors with the system. So someone who wrote none of it
checked [the promises](../../../docs/guarantees.md) again with a separate program, in JavaScript, working from the
manual. It shares no code with the project, and is kept out of the repository so that it stays that way. It ran
first on one machine at a low rate, and later at peak on separate machines. A second such program checked
[the release's code](#the-releases-code-at-peak).

## On one machine

- **Nodes** are five real `bin/semel node` processes with 512 MB heaps, running the built-in `outbox`.
- **Links.** Each ordered pair of nodes, and each node and the services, talk through a proxy of their own. A cut
  resets connections, or holds their bytes until the heal. Unlike the lab's, it cuts forwarding too.
- **Clients** offer 600 requests a second on 120 keys, to any node. They hedge, repeat, reuse idempotency keys with
  another body, and abandon a quarter of their commands after one attempt.
- **Services** are two receivers written from [the protocol](../../../docs/fenced-protocol.md), on HTTP/2 and HTTP/1.1,
  one keyed service and one with no key. They delay, refuse, lose replies and leave effects in progress.
- **Faults**, one round of each in a seeded order: kill two and then a third; kill all five; freeze; split; cut one
  way; a storm of random cuts and freezes; feed a cut-off primary old acknowledgements; add a node and remove
  another, with kills; wipe, roll back and bit-flip a disk.
- **A bad disk meets the worst case.** Only A, B and C hold the newest commits. All three die, and C alone returns,
  spoilt, to D and E. If it is wiped or rolled back, those three must answer nothing.
- **The history** has every attempt and every outside call on one clock. At the end every command is read back,
  and every stored one repeated. Thirteen checkers judge it. A command returns its key's version, so
  linearizability needs no search.

### Can it fail?

Each run also forges up to 20 small errors into its own history, at least one for each checker. All were caught.
Three of the [simulator's mistakes](../../decisions/testing/simulator.md#the-mistakes) were then built into real nodes:

| Mistake | Found |
|---|---|
| 12, a rolled-back disk votes | 815 answers that needed its vote; 131 breaches of durability and 344 of linearizability |
| 13, an effect is sent before its commit | 16 calls with no committed command, or under a wrong ID |
| 6, a read has no confirmation round | **Missed at first.** Then 46 answers from a cut-off primary |

Mistake 6 survived splits and freezes, since under load an uncommitted entry soon holds every read back. The round
that catches it stops commands, cuts the primary off, sends reads, and then delivers acknowledgements from before
the cut. The first three runs below predate that round, and the fourth had an earlier form of it.

### Results

No checker found a broken promise. The machine was shared, with a load average of 20 to 160 on 32 cores.

| Seed | Commit | Groups | Rounds | Attempts | Commands stored | Reads | Effects accepted | Old-view effects rejected | Slowest refusal |
|---|---|---:|---:|---:|---:|---:|---:|---:|---:|
| 1001 | 0ef1670 | 16 | 10 | 247,356 | 25,162 | 31,000 | 60,365 | 1,162 | 1,004 ms |
| 48211 | 2101392 | 16 | 10 | 277,401 | 25,465 | 31,262 | 61,221 | 1,318 | 1,100 ms |
| 77305, at 400 a second | accd778 | 64 | 10 | 243,752 | 24,953 | 29,267 | 59,808 | 1,165 | 1,179 ms |
| 90417 | 1d9efa9 | 16 | 5 | 62,344 | 8,254 | 13,373 | 19,880 | 70 | not timed |
| 36952 | 1d9efa9 | 16 | 4 | 88,633 | 8,154 | 11,385 | 19,477 | 178 | not timed |
| 868894, after the last fixes | 21a42ac | 16 | 11 | 213,003 | 22,147 | 27,937 | 53,090 | 337 | 973 ms |

**Refusals can pass a second.** Of 4,337 timed at a minority, 55 did. The check fails at 2 s, a limit chosen
beforehand for a starved machine.

**P4's limit is real.** A view opens after 100 ms without its fence, and a service accepts the old view until the
fence arrives. In the five runs that let in 246, 565, 127, 0 and 175 effects after a client had seen the newer view.
Each was committed, and accepted once. No view could be shown to have skipped the wait. Some of these follow from
cut links and some from the check's own starved receivers; the counts do not tell which. With the wait
raised to 500 ms for a fence that is merely unanswered, the last run let in 23.

**A fence queued behind effects.** In seed 48211 all 565 were at the HTTP/1.1 service, where fences came up to 6.8 s
late. Reading the sender showed that a fence shared the effects' pool of 256 connections and its queue, so a busy
service that could be reached was not fenced. A unit test confirmed it: behind 2,000 unanswered calls the fence
timed out unsent. Control calls now have their own connections, from before the last two runs. That bug need not be
what delayed these fences, since the check's limits should not have filled the pool.

**Not covered by these runs:** power loss (a killed process keeps its page cache), slow or full disks, wrong clocks, TLS, a
receiver that restarts, separate machines, and anything near peak load. A seed fixes the order of rounds, not
their timing.

## At peak, on separate machines

Ten nodes ran on 8-core virtual machines, with 2 ms syncs and no TLS or zones. The groups lay half on nodes 1 to 5
and half on 6 to 10. Two streams of traffic went through the same nodes and all 64 groups:

| | Traffic | Judged by |
|---|---|---|
| The peak | `larkfield load`, 80,000 orders/s offered for 560 s, and the lab's services on three machines | The project's own audit |
| The check's | 3,000 requests/s to `outbox` on 128 keys, 35% of them commands, and four services, on one machine and one clock | The outside checkers alone |

**So the outside checkers saw about 3% of the requests, and none of Larkfield's code or the Java client.** Clients
and services behave as above. A tenth of the attempts use HTTP/1.1, some go to a former primary on purpose, and
repeats come up to 60 s later, across faults. At the end every command is read back.

| Promise | What is checked |
|---|---|
| P1 | Every acknowledged command is there at the end, and each key's version counts its stored commands |
| P2 | One order a key fits all answers. A side with no majority answers nothing, and refuses within 2 s. |
| P3 | Each effect acts once, under one ID, and its stored outcome is the service's. An unsent at-most-once effect is listed as unknown. |
| P4 | One node sends in a view, and fences first. No view shows unfenced without the wait. Nothing in doubt is sent again. |
| P5 | Every call has a stored command, the ID that its client was told, and follows what it depends on |
| P6 | Repeats get the first answer; another body gets 422 |
| P7 | A group that would need the bad disk's vote answers nothing. Spoilt disks take a new identity, and no others. |
| The manual's | `"applied":"no"` is true. `?wait=settled` answers 200 only after the last call. Only finished effects are reported closed. No 500. A node never halts by itself, and exits with 0 on SIGTERM. Groups end whole. |

The seed picks the victims and the order of the faults:

- Two primaries of the same groups are killed; two are frozen; two nodes get a planned stop.
- A split of two against three in every group; a mute node; a deaf one; one cut off from the check's services too.
- A disk is capped at 20 operations a second.
- An old, an empty and a damaged log disk, each in the worst case above. Then a rotten store and an empty disk at once.
- All nodes lose power, which drops what was not synced.
- Members change, with two kills during the moves. Then every disk is slowed, and all lose power again.

### Results at peak

**No checker found a broken promise in either run, and the project's audit was clean in both.** The second found
a slow recovery that is not explained. These are the only two runs made.

| | Seed 677066, on 1cbfc33 | Seed 282914, on f3f5785 |
|---|---:|---:|
| The check's attempts | 2,693,341 | 2,661,815 |
| Commands acknowledged | 561,602 | 509,203 |
| Reads answered | 867,580 | 747,058 |
| Repeats answered | 116,006 | 96,801 |
| Effects accepted | 1,351,758 | 1,227,139 |
| Old-view effects rejected | 381 | 160 |
| Views shown before a fence; old effects accepted in that gap | 0; 0 | 3; 0 |
| At-most-once effects left unknown | 797 | 654 |
| Refusals timed; over 1 s; the slowest | 126,528; 2; 1,015 ms | 122,522; 3; 1,094 ms |
| Forged records caught | 31 of 31 | 31 of 31 |
| The audit's orders | 39,855,401 | 38,293,457 |
| Its effects in doubt, none sent again | 5,582,692 | 5,365,963 |
| Orders settled a second; refused | 68,788; 13.9% | 66,162; 17.1% |

**Some groups stayed down with a majority up.** In the second run, after the empty disk, 14 groups took no command
until 9 to 30 s after four intact members were running again. A fifteenth was still down when the next fault began, at
30 s, and came back after it. The three whose logs were read had chosen the same just-restarted node to lead, and
did not pass it over. It was probably catching up. The cause was not traced, and nothing was changed.

**The peak was offered throughout, but not always served.** Three rounds leave half of the groups with no majority for
about 30 s. Some 8 s in, the load reaches its own bound on open requests, and stops sending to the healthy groups too.
After all nodes lost power, the last group took commands again in 11 to 18 s.

**What differed from the plan.** The first run had no spare machine, so it removed a node and added none. In the
second the load started 47 s late, after the first two kills, so the same two nodes were killed again at peak.

**The check's own mistake.** Its first verdict on the first run failed the rule that a bad disk must have been asked
for 3 s, and could not make two forgeries. It demanded that of each sixth of the record, and half of those hold no group of the spoilt node. The rule now
applies to those that do, and one must. The same record was judged again; each bad disk had been asked over 5,000 times.

**Not covered:** TLS, zones, full disks, wrong clocks, a receiver that restarts, and repeats after more than a minute.
Load hides a read without its confirmation round, so the round for that, and a storm, were run again on one machine
(f3f5785, seed 399623, 37,885 attempts). They passed, with 3 old-view effects accepted before a fence, each once.

## The release's code at peak

**No promise was broken, and the project's audit was clean. Recovery with two lagging members is still slow.** This is one
run, the only one made: seed 290649, on 66c8de9, whose last change to code is fbbf01d.

The program was written anew from the manual, and the layout was as above: 8-core machines, 2 ms syncs, 60 s of retention, no TLS
or zones. Ten nodes began, with an eleventh to add. The peak was offered for 940 s. Beside it went 2,500 requests/s to `outbox`, 30% of
them commands, and their repeats. **The outside checkers again saw only those**, about 3% of the requests.

It checks [the same promises](#at-peak-on-separate-machines), and also that:

- a condition on a version holds, and a refusal is justified;
- no answer comes from a view older than one that was already seen;
- sequences have no gaps, the service is told of every closed effect, and no later view calls one again.

The services hold a tenth of the fences for 300 ms and one call in fifty for up to 2 s, so that old calls land after new
fences. One effect in 400 fails for up to 90 s. Every 29 s, one group starts to gain up to 12,000 effects that its service refuses for 70 s, which
is more than the 8,192 failing ones that it keeps in memory.

| Rounds, in a seeded order | What is new in them |
|---|---|
| Mute, deaf, isolated, two against three; two killed; two frozen; a slow disk | All but the last strike both halves at once. Twelve freezes of 0.3 to 1.7 s follow the long one. |
| Planned stops; a drain | Another member is killed or frozen, or the giver is, at about the time of the hand-overs |
| Far behind | Two return after 18 s, and 6 s later one or two of the others die |
| A damaged, an old and an empty disk, in the worst case | |
| A rotten store and an empty disk at once | Another member freezes, and the empty node is killed again, while they are repaired |
| An old store beside a current log | The kind of fault that [seed 388590](../../decisions/replication/old-and-empty-disks.md#a-fourth-found-by-seed-388590) needed, though not its interleaving |
| All lose power, and again 20 s later | |
| Last: a node is added and two are removed | Kills, freezes and a stop during the first two moves. In the third, every disk is slowed and all lose power. |
| After the peak: two nodes freeze with only reads waiting | |

| | |
|---|---:|
| The check's attempts | 3,998,263 |
| Commands acknowledged; stored with no answer | 683,299; 860 |
| Reads answered | 1,165,727 |
| Repeats answered; of those, in a later view | 125,364; 15,708 |
| Effects accepted; outcomes read back | 1,704,639; 1,115,327 |
| Old-view effects rejected; accepted after a client saw a newer view | 691; 0 |
| Views seen; shown before a fence | 1,625; 0 |
| At-most-once effects left unknown | 868 |
| Refusals timed at a minority; the slowest | 13,887; 758 ms |
| Requests to each bad disk while its vote was needed; answered | 2,445 to 4,098; 0 |
| Forged records caught | 48 of 48 |
| The audit's orders; calls | 63,831,519; 399,134,463 |
| Its effects in doubt, none sent again | 8,359,535 |
| Orders settled a second; refused | 66,482; 16.5% |
| Seconds in which 95% of the peak settled | 578 of 940 |
| A node's most memory; log | 5,637 MB; 772 MB |

Six spoilt disks took a new identity, and no other did. No node halted, and the groups ended whole.

### The slow recovery, timed again

Two members had missed 5 s of commands, one disk was bad, and the other two members had been killed. Times run from when both of
those answered HTTP again, 8 to 10 s after their launch, to each group's first command:

| The bad disk | The median of 32 groups | The last |
|---|---:|---:|
| Damaged | 12 s | 20 s |
| Old | 13 s | 19 s |
| Empty | 20 s | 33 s |

**That is no better than before**, though lagging candidates did yield. In the empty disk's round, the logs show why.
Each group needed a third member's snapshot, of 28 to 90 MB, for those 5 s. The node that booted first came to lead 26 of the first 29 groups, and was
the source of 51 of the 55 snapshots. They took 4.9 s on average, while it answered most of the check's requests with 429; the four from other
nodes took about 1 s. The other node with a whole log sent two. Ten of the 55 went to the empty node, while groups were still down.

With one good log and two members 18 s behind, groups were down for up to 28 s. After all nodes lost power, the last group took commands 13 and
16 s after the launch. Two rounds struck two members while a third was still being repaired, and some groups then stopped for 10 and 22 s.

### What else it found

**A first attempt can be answered with `Semel-Repeated`**, when a forwarding node has repeated it across a fail-over. The command runs once, and
the manual now says so. The check had taken that header as proof of an earlier attempt, and failed a rehearsal. It now does so only for direct attempts,
which is looser: a false `"applied":"no"` could hide behind a forwarded repeat. So it lists those cases. Of 76 such answers, 28 had a
`"no"` beside them, and each of the 28 had waited through a change of view.

### The check's own mistakes

All were found in four rehearsals at a low rate, three of them on one machine. Nothing in the check changed after the run began.

- The rule for `"applied":"no"` missed its forgery, by comparing two infinite times.
- Bit flips at fixed places in the log fell in its padding, so a sound disk voted and the check cried foul. They now go inside a batch.
- The header above. Someone else read this correction and the one before.

**Not covered:** five nodes alone at peak, TLS, zones, full disks, wrong clocks, a receiver that restarts, repeats after 35 s, an operator's
`resolve`, `retry` and `pause`, `nodes replace`, and the Java client but through the audit. One order in ten of those retained was read back.
The rules were tried on forged records only, not on broken nodes. Faults are timed by the clock, so a kill need not have hit a hand-over in flight.

## Tests that their authors had changed

| Change | Verdict |
|---|---|
| `CommittedLogs` allows old-epoch view starts after a reconfiguration | Right, but it allowed them anywhere in the next epoch. Now they must be empty and directly follow it. |
| `AcknowledgementsKept` binds only from the view of the commit on | Right: an earlier copy may be overwritten. It dates a commit by when it is learnt, which can excuse a member in a race. Any real loss still fails `CommittedLogs` or `Durability`. |
| The audit allows a stale call the p99 dispatch time in transit | Weaker than a flat 50 ms, and blind while a backlog drains. It has since been [narrowed to the slow service](../../decisions/testing/audit.md). Enough all the same: the stored fence is checked exactly, and P4 promises no bound on a late fence. The simulator checks the 100 ms. |
| Placement: loads as even as zones allow | As strict as is possible: it demands the optimum. |
| Placement: a quarter more moves with zones | Too loose. The code needs 34 against 32, so the test now allows two more. |
| `full-disk` waits for reads | It had lost its time limit. It now has one of 1 s. |
| A probe counts 421 and 429 as refusals, and retries a 429 five times | Sound: neither is an answer, and the retries last 250 ms. |
| `slow-disk` excuses balancing from before the fault was noticed | Sound: only counted balancing moves are excused. |
| `overload` scales a small run up to 500 orders a second | Sound: the excess is still threefold. |
| `overload` recovers at 0.4 of the rate | Weaker. It no longer shows recovery at the rate offered before, where a lasting collapse would hide. |
| The simulator knows a head record by its key | Stricter: its old tag also matched inside a compression dictionary. |
| The simulator drops frames on their way to an isolated node | Sound: a node that still hears a majority is not yet cut off. Other faults still deliver late frames. |

After these changes the simulator still caught mistakes 4, 6, 9, 10a and 10b, at seeds 2, 53, 156, 5 and 533.

Changes after d5f200a were read the same way:

| Change | Verdict |
|---|---|
| The audit caps a stale call's allowance by its own service's slowest call | Stricter. It is still loose for a service whose own backlog drains. |
| `overload` recovers at 0.8 of the rate, ends refusals within 5 s, and settles as much as before | Stricter. The last claim passed if nothing had settled before; it now has a floor. Refusals are the calls given up, not each 429. |
| `AdmissionTest`, rewritten for the new limit | Weaker at first: the quiet group could have one refusal in 1,000. It is zero again, and goodput must be 90%, not 80%. |
| `RetryBudgetTest` needs four answers for two retries | As strict: exact, for the new ratio. |
| `RocksStoreDamageTest` expects rot to stop a store from opening | Stricter than finding it soon after. For a while it rotted a store's only file; now each of three in turn. |
| `FakeDisk` drops the writes of a failed sync; the store's `Model` checks two more methods | Stricter. |
| The frozen 1.0.0 data was made again, with a pending outcome | Stricter, and allowed only because 1.0.0 was not yet released. |
| The lab's records and journals sync and roll over in smaller pieces | The workload and the audit's rules are the same. |
| `in-doubt` times accepted effects by what the services are told, after the old claim had failed | As strict for the target, and it cannot pass with fewer than 200,000 closed. **Weaker** for effects never sent: 6 s, where they had 3. |
| The simulator no longer waits for a node outside every group to give up an old disk, after a seed had failed | Sound: it has no vote, and no safety check changed. It goes by the store, so a replica with no checkpoint yet is excused too. |

And those from abd91f0 to 66c8de9:

| Change | Verdict |
|---|---|
| `BalancerTest` lets a node that was strained take a group if it has far less load | The policy changed on purpose. The old case is still asserted, with its new answer, beside one that must still be refused. |
| `FilterBudgetTest` notes a filter's use itself | **Weaker** at first, since nothing showed that a look-up does. `RocksStoreTest` now does. |
| Scripted clusters also check committed logs and stored rows | Stricter. |
| The frozen 1.0.0 data was made again, for the stamp in a view's record | Allowed only because 1.0.0 was not yet released. `ReplayTest` has the failing case and both of its sound neighbours. |
| The report caps hand-overs at the number of view changes | It changes no claim of the audit's. |
| The rest | New cases, or new signatures with the same assertions. |
