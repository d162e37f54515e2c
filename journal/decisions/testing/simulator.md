# A simulator that can fail

Status: in force.

## The problem

The worst replication bugs need several faults in one exact order, which a run of real processes
almost never produces. A simulator can produce them, but a clean run means nothing until it is shown
to catch known mistakes.

## Choices

- **The whole host runs, not only `vsr`.** A model of the protocol alone would be faster, but would
  leave out checkpoints, snapshots, heartbeats and the engine, which several of the bugs below
  involved. A seed takes about 55,000 steps and 60 ms of CPU. The profile is flat (the event queue, at
  14%, is the largest part), so it was not tuned.
- **Handlers decide at random, and each run has a number.** A run that writes puts its number in its
  key's head record, so a key's committed runs form one chain. Linearizability is then a comparison of
  two depths, with no search, and a handler that ran twice cannot pass for one that ran once.
- **Checkers hear of commits through one listener method.** Inferring them from frames would have
  meant writing the commit rule a second time. It is the only hook in shipped code.
- **The reference state uses the shipped fold**, one entry at a time. A bug in the fold would be in both,
  so the chain, idempotency and expiry checkers judge by what handlers and clients saw. Mistake 16a
  tests that.

## The mistakes

`testing/mistakes/run` runs seeds from 1 up, so the first failing seed is also the number of seeds
that it took. [The latest table](#the-mistakes-made-again) is at the end. These figures are from the commit "Bind only acknowledgements from the view of the commit
on"; any change to the code shifts them. Each is one sample.

| | Mistake | Seeds | Caught by |
|---|---|---:|---|
| 1 | A restarted primary resumes its view | 5 | Committed logs disagree |
| 2 | An entry is acknowledged before it is synced | 5 | An acknowledged entry is gone |
| 3 | A view is used before it is durable | 11 | Committed logs disagree |
| 4 | A log is cut back to its commit point | 2 | An acknowledged entry is gone |
| 5 | Acknowledgements below the view start count | 4,343 | Committed logs disagree |
| 6 | A read has no confirmation round | 68 | A stale answer |
| 7 | A segment is freed too soon | 2 | An acknowledged entry is gone |
| 8a | A checkpoint includes uncommitted entries | 2 | It is not on the committed log |
| 8b | A checkpoint passes the durable log | 25 | A check of that very rule |
| 9 | A snapshot erases acknowledged entries | 156 | An acknowledged entry is gone |
| 10a | A command follows a reconfiguration | 5 | An entry commits in the wrong epoch |
| 10b | An epoch is entered on holding its reconfiguration | 271 | Committed logs disagree |
| 11 | Only equal wishes count together | 193 | No progress under siege |
| 12 | A rolled-back disk votes | 3 | The old disk is never given up |
| 13 | An effect is sent before its commit | 1 | An uncommitted effect is sent |
| 14 | A closed effect is handled again | 4 | An outcome handler runs twice |
| 15 | A primary asks before it fences | 7 | A service admits an older view afterwards |
| 16a | A checkpoint lacks an idempotency record | 2 | A command runs twice |
| 16b | A snapshot lacks one | 2 | Stored rows differ from the log |

What had to be added:

- **5** survived 6,000 seeds. It needs rival tails from two primaries that each failed within their
  first messages. The fault that cuts off each new primary in turn produces those. It is still by far
  the hardest, and the 500 seeds of `bin/test` would miss it, so `ViewChangeTest` has it as a script.
- **3** first failed only at seed 2,000, and with a stall that the sound code then had too. It needs two
  voters who forget a view in a power cut and wake beside the old primary, which is now a fault.
- **11** stalls only while replicas disagree about who is sound, so a healed cluster hides it. Hence the
  siege. That still missed it in 1,500 and in 2,000 seeds, until it was aimed at the next primary in line.
- **8b** seems harmless here, because a store ahead of its log looks like an installed snapshot. So the
  rule is checked directly, against the synced bytes.
- **9, 14 and 15** each had a second guard, which the patch removes too: a snapshot that is no longer
  needed is not installed, the fold refuses to close an effect twice, and asking raises the fence.

## Bugs that it found

None lost or repeated anything. All six were stalls. The four in `vsr` each have a script in its tests;
the third has one in the engine's `CommandsTest`, and the last in `HostScriptsTest`, which drives simulated hosts by hand.

| Bug | How often | Fix |
|---|---|---|
| A primary that had missed a swap needed a snapshot to learn of it, and refused the snapshot because it was a primary | 4 of 2,000 seeds | It stands down on hearing of a later epoch |
| A newcomer probed its peers, heard that it was no member, dropped its snapshot and fetched it again | For ever in 1 of 12,000. Drops in those seeds fell from 244,468 to 4,629 | Only members probe at boot |
| An isolated primary kept requests waiting for a slow disk | 3 of 12,000 | They are refused with the rest |
| The highest wish wins, so one replica that could send but not hear steered every view change to itself or to an unreachable node | 2 of 4,000, once there was a siege | Without a majority a replica names only the next view. After three failed views, none is skipped |
| A half-connected replica won view after view and committed nothing, and each win cleared that count | 1 of 40,000 | A view has failed until it commits |
| A replica that had left kept its copy for ever, because all five members that it knew of had changed their disks | 1 of 100,000 | It then asks the nodes in the cluster map |

The fourth and fifth change the rule "on three wishes, go to the highest named". It is safe to enter any higher
view; the rule was there only to make replicas converge.

## The long run

Seeds 1 to 100,000 ran on the commit "Run one slice of a take-over a turn, and record the hot group's
figures": 5.5 billion steps, in 504 s on 20 threads of a busy machine. They made 8.6 million commands,
858,502 views, 440,365 snapshots and 189,446 swaps, and reached every counted branch at least 3,896 times.

It was not clean. Five seeds failed: one for the last bug above, and four for the last two wrong guesses
below. Each passes after its fix, and so do seeds 1 to 8,000.

A second run stopped at seed 19840, a [view change that waited for a deaf member](../replication/failure-detection.md). After that
fix, seeds 1 to 100,000 ran clean on commit `21a42ac`: 5.6 billion steps in 500 s on 16 threads.

## Wrong guesses

- The first run failed 147 of 400 seeds, and most of that was the simulator: its nodes shared one engine,
  and so one rate limiter across unrelated clocks.
- A checker demanded that the next epoch overwrite the view starts that follow a reconfiguration. The
  code keeps them and commits them in that epoch. They are empty, so the checker now allows exactly those.
- A checker demanded that a replica keep any entry that it had acknowledged and that was committed
  later. One seed in 20,000 overwrote such an entry, rightly, before a later primary brought it back.
  Acknowledgements bind from the view of the commit on.
- A siege of a group of three failed when a store that had rotted earlier was found out during it. That is
  two faults of three, so latent damage now counts toward the minority.
- An "isolated" node still got frames that had been delayed from before, so it rightly waited longer than
  a second (3 of 100,000). Isolation now loses those too.
- One seed reported a lost command. The checker knew a head record by its text, and a compression
  dictionary had been trained on that text. It now goes by the key. A dictionary needs 128 KiB of
  samples, which few seeds write, so that path is thinly covered.

## A seed that asked the impossible

Seed 244518 failed with "an old disk is still in use". The node had been assigned the only group for 74 ms, had never
held it, and was rolled back while an isolated member, with that stale assignment, still sent it heartbeats. Once the
member learnt better, nobody had reason to talk to the node, so nobody could tell it. It had no vote to misuse.

The test was wrong, so it was changed: once faults have stopped, a run no longer waits for the disk of a node that
holds no group and is assigned none. The same faults are still made, and a node that holds or is due a group must
still give its old disk up.

Seeds 200,001 to 300,000 were then clean. Five mistakes whose code had changed were made again: 4, 8a and 13 were caught by
seed 1, 15 by seed 35, and 9 by seed 613, after a crash of the patched code at seed 329.

## A seed that was right

Of seeds 300,001 to 400,000, one failed: 388590 found [a hole in booting from an old store](../replication/old-and-empty-disks.md#a-fourth-found-by-seed-388590).
With the fix, that seed runs the same way up to the boot, where the node now gives its disk up. Seeds 400,001 to 800,000 were then clean.

One failure in 400,000 seeds says that rarer ones may remain. And two bugs of the same round were found by reading, not by any seed: chunks of two
snapshots could be joined after a late copy of the first request, and a candidate could yield for ever. Each now has a script.

The fix changed the log's bytes, and so the timing of every script. One then failed, because it sent a command to a primary just after a planned
hand-over and took the redirect for an error. That script now follows one redirect. A second reader found it as strict for what it claims,
though it no longer fails by chance on an unplanned change of view.

## False outcomes, leases and operators

The simulator of 1.0.0 passed hundreds of thousands of seeds while real gateways made Semel report false outcomes. Its third parties
handed the engine a finished verdict, its operator only ever refused unknown effects, and its fence checker allowed any view to show after
100 ms. So the model was rebuilt from the promises, by a model that had not written the engine's half.

- **Third parties give raw responses.** The alternative, verdicts drawn at random, would leave out the reply rules, where the false outcomes came from.
- **An effect's path holds its number.** An operator sees paths and not bodies, so the checkers can now follow an effect that was never sent.
  Before, they could only compare counts of resolved and unsent effects.
- **The operator's word says how sure it is.** Status 498 means "the records are final and show nothing", and such an effect must never happen.
  Status 499 means "given up", and may happen only if the reply said that it might. With one status, the rule would have been empty, since every unknown effect may have acted.
- **The records show a call that has left its node, but not one that is still queued.** No sender can help the first. The second is what the deadline is for.
- **The fence checker has no allowance** for a receiver with a clock. It replaces the rule about 100 ms, which a view that has no lease to wait for rightly breaks.

The new mistakes, on the commit "Aim the planted question before the fence at a known store" or just before it. Each figure is one sample.

| | Mistake | Seeds | Caught by |
|---|---|---:|---|
| 15 | A primary asks before it fences | 42 | An old view's effect is taken |
| 17 | A view waits only half of an unfenced lease | 678 | An old view's effect is taken |
| 18 | A refusal is believed after a doubt | 12 | A kept refusal is not the service's verdict |
| 23 | A call has no deadline | 267 | A card is charged twice |
| 24 | An operator need not wait for an earlier primary's calls | 87 | A call is written after the operator's word |
| 25 | A key is trusted at a new address | 53 | A card is charged twice |
| 26 | A receiver closes effects that it has lost | 49 | No alarm follows a loss |

At first an old call reached an unfenced receiver in only 2 of 600 seeds, and a deadline passed in 37 calls of 1,500 seeds. Most seeds are
lightly loaded, so those faults now begin with a burst of requests, and a quarter of the seeds use every fault of services.

### What it found

Each has a test in the engine that failed before the fix.

| Bug | Found by | Fix |
|---|---|---|
| After one failed control call, the log said that no lease was out. The next view then did not wait at all for a receiver without a clock, which took a late call 100 ms into it | 1 of 4,000 seeds | The wait stays in the log for such a receiver |
| A deposed primary raised a false alarm, because the next view's operator had closed an effect whose call was still running | 1 of 8,000 seeds | It calls again, and only a second "closed" is an alarm |
| Giving up one effect during an outage hid the loss of every earlier one from a restored receiver | Writing the checker, which needed an exemption for it | The log keeps the highest sequence that was accepted before |
| An effect was listed as unknown while an earlier primary could still call for it. An operator who read the records then, and whose decision arrived after the wait, could repeat a charge | Writing the operator, who had no way to be honest | It is listed as in flight until the wait is over |
| A node that lacks a destination did not wait for its lease if no effect was open, although one that was given up can still be taken | Reading | It waits |
| A lease on a clock that is a tenth slow lasts a ninth longer, and the view waited a tenth | Choosing the clocks' rates | It waits a ninth |

No seed had shown the last four, in about 6,000. The third is narrowed and not closed: a loss that lies below a given-up sequence, and
does not include the highest sequence accepted before it, raises no alarm. The fenced protocol has one number for what it vouches for.

Two failures were the simulator's own. A new fault told a node to hand its groups over and never restarted it, so it stayed unfit to lead for ever.
After all these fixes, seeds 200,000 to 205,999 were clean.

## The mistakes, made again

After the code was split into packages, the patches no longer applied, so each was made again. The figures are from the commit
"Drop a group that was left only once the replayed log is durable". Each is one sample. Without a patch, seeds 1 to 42,000 are clean there.

| | Mistake | First failing seed | Caught by |
|---|---|---:|---|
| 1 | A restarted primary resumes its view | 8 | A restored group serves in its old epoch. At 9, committed logs disagree |
| 2 | An entry is acknowledged before it is synced | 5 | An acknowledged entry is gone |
| 3 | A view is used before it is durable | 1,358 | A group stalls after voters change sides in a power cut. At 1,408, committed logs disagree |
| 4 | A log is cut back to its commit number | 2 | An acknowledged entry is gone |
| 5 | Acknowledgements below the view start count | 115 | Committed logs disagree |
| 6 | A read has no confirmation round | 227 | A stale answer |
| 7 | A segment is freed too soon | 1 | An intact disk's log and store do not meet. At 2, an acknowledged entry is gone |
| 8a | A checkpoint includes uncommitted entries | 1 | It is not on the committed log |
| 8b | A checkpoint passes the durable log | 31 | A check of that very rule |
| 9 | A snapshot erases acknowledged entries | 10 | An acknowledged entry is gone |
| 10a | A command follows a reconfiguration | 7 | An entry commits in the wrong epoch |
| 10b | An epoch is entered on holding its reconfiguration | 135 | Committed logs disagree |
| 11 | Only equal pre-votes count together | 261 | No progress with a connected majority |
| 12 | A rolled-back disk votes | 16 | The old disk is never given up |
| 12b | A copied data folder votes | 17 | Copies commit without an operator |
| 12c | Three restarted replicas do not wait for a fourth | 8 | Committed logs disagree |
| 12d | The view after a restore is not marked | 17 | A check of that very rule |
| 13 | An effect is sent before its commit | 1 | An uncommitted effect is sent |
| 14 | A closed effect is handled again | 3 | A node halts on an entry for an effect that is not open. At 5, an outcome handler runs twice |
| 15 | A primary asks before it fences | 30 | A receiver admits an older view after it has answered a newer one |
| 16a | A checkpoint lacks an idempotency record | 3 | A command runs twice |
| 16b | A snapshot lacks one | 2 | Stored rows differ from the log |
| 17 | A view waits only half of an unfenced lease | 399 | An old view's effect is taken |
| 18 | A refusal is believed after a doubt | 10 | A kept refusal is not the service's verdict |
| 23 | A call has no deadline | 111; later a script | A call is written after the operator's word |
| 24 | An operator need not wait for an earlier primary's calls | 760 | An effect happens twice |
| 25 | A key is trusted at a new address | 51 | A card is charged twice |
| 26 | A receiver closes effects that it has lost | 10 | No alarm follows a loss |

A failing seed proves little until its reason is read. Patch 10b first failed at seed 1, but only because the patch itself read entries
that had left memory; it was corrected. Patch 15 also changes the receiver, so that half was run alone, and 2,500 seeds were clean.

### A fault for mistake 5

Mistake 5 had once been missed by 20,000 seeds, and now fell to seed 2,819, which was luck. A backup acknowledges old entries without the
view-start entry only if the send window separates them, so the old tail must be long. `LoseViewStarts` makes such a tail with a burst of
requests, and then loses each new primary's view-start entry.

| Faults | Seeds that caught it |
|---|---|
| As before | 1 of 4,500 |
| With view starts lost | 2 of 4,000, both as stalls |
| With frames that raise the commit number lost too | 24 of 6,000, all as a lost or contradicted entry |

The first guess, that losing view starts would be enough, was wrong. Backups that had heard of the wrong commit refused the rival log, so
the rival never committed. Mistakes 3, 17 and 24 are now the hardest, at about one seed in 500 to 1,300.

### A bug that the shifted seeds found

With the new fault in the list, seed 13194 failed without any patch: a node gave up an intact disk. It had written that it left a group, and was
killed before the sync. The next boot replayed that record and dropped the group from the store at once. A power cut then undid the record, so the
log named a group that the store lacked. A boot now drops such a group only once its own record is durable, and with it all that it replayed.
Tolerating a missing group instead would have hidden real damage. `HostScriptsTest` has a script that failed before the fix.
