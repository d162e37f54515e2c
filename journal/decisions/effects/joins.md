# One handler for several calls' outcomes

Status: in force.

## The problem

"When payment and stock have both answered" needed a record of progress and a handler for each call. Users get its races wrong, and it is dear: an order runs four outcome handlers, each of which decodes, encodes and logs its progress again. Leaving two of those out had made a primary 0.86 in `testing/primary-cost`.

## What a user needs when one call fails and another hangs

| Option | Verdict |
|---|---|
| Run once, when all have answered | A declined card keeps its stock reserved for as long as a third service is down, or until an operator rules on an unknown call. Right for quotes, so it is the form with one handler. |
| Run at the first failure, and drop the other outcomes | Loses a success that must be undone. |
| A hook at the first failure, and the handler at the end | The customer is told, but the undo of an early success still waits for the call that hangs. |
| **The first failure breaks the join, and every outcome then goes singly to a second handler** | Nothing waits, and each outcome is heard once. |

## Where an early outcome waits

| Option | Verdict |
|---|---|
| A library on records, with a run for each outcome | Right through every fault, and dearer than handlers of their own. |
| The call stays open, with its answer in its row | A new primary must find a join's rows in several destinations' backlogs, on disk. Spills, listings, restores, purges and the expiry watermark would each get a new state. |
| **Records, with a shortcut that changes no result** | Chosen |

`Gathering` is the only logic. A run has some outcomes in hand, and either keeps them in records of their key or gives them, with the kept ones, to the handler. It runs on the primary before any handler, so a worker is asked once for a whole join, and Java's test kit uses the same class.

The shortcut is `HeldAnswers`. A success that is still a [slot](straight-path.md) waits as one, and the next run of its join takes it along. If that run has them all, no record is read or written. A held slot is promoted by everything that promotes an answered slot, after about 1 s at a third party or 4 s at a fenced receiver, and when its run fails or must wait. It then has its own run. A held answer is not logged, so a fail-over repeats the call under its key or asks its receiver, as for any answer whose handler is late.

## The attack on paper

| Case | What would go wrong | Rule |
|---|---|---|
| A worker is asked about a failure, and a success is kept meanwhile | The old reply would close both, and nobody would hear the success | A reply counts only for the same outcomes. |
| A run's own write promotes a held slot, as a purge may | It would be queued, and heard twice | The slots are taken before the run starts. |
| The closes of one run fall into two entries | A fail-over between them would run half a join again | Nothing seals until the last close. Only answers of up to 4 KiB are held, so the entry stays small. |
| Held slots count as waiting for handlers | They would stop the calls that they wait for | They count only as unlogged, and go when memory is full. |
| An operator discards the failure that breaks a join | Later successes would be kept for ever, unheard | A joined outcome cannot be discarded. |
| A purge erases a kept success, and withdraws the last call | Nobody would learn of the success | Each joined orphan leaves a note for an operator, even if it was withdrawn. |
| A handler catches the error of a join's second effect | The first would wait for ever | The run fails. |
| A deployment gives a join its second handler, or takes it away | Failures would reach the handler for successes | The library checks what it is given, and an outcome that fits no handler stays pending. |
| Every disk is put back, and another outcome comes last | An effect that the handler queues would get another name, and act twice | A join's runs are named by the join, whose ID is made from the emitting run's name, and [a broken one's also by each outcome](../../bugs/restore/a-broken-join-undoes-twice.md). A saga draws its undos' origins when the steps start. |
| 32 answers of 64 KiB | One record would exceed a run's limit, for good | One record for each, and at most 32 effects. |

A random ID or a new command ID would have been simpler, and was the first plan. The last row but one ruled both out.

## The cost: a miss

**With a jar, a join costs a primary no less than a handler for each call.** `examples/larkfield-joined` is the plain Larkfield with two joins for its four handlers. These are from `testing/primary-cost` with third parties. Only the first two rows ran on a quiet core, in one run; a run on busy cores gave 1.02 for the second.

| | Time | Allocated, B an order | Logged | Store reads |
|---|---|---|---|---|
| Plain | 1 | 17,612 | 733 | 3.37 |
| Joined | **1.04** | 17,066 | 718 | 3.37 |
| Joined, with every success held for at most 1 s | 1.25, on busy cores | 17,767 | 727 | 3.63 |

Stock answers in 30 ms, and one payment in six takes over 0.75 s. So the first limit sent many joins through records, and a fenced answer is now held for longer.

**The wrong guess was 0.86.** That ablation was made before [one runner](../applications/one-runner.md) and slots, and it paid nothing for joining. In one profile of each, the two runs that go cost too little to show: their records are warm, and the cold work is in the run that fulfils the order, which stays. The join adds about 8% of the primary's samples:

| Part | Share |
|---|---|
| Decoding `JoinPlace` from cold rows, three times for a held call | 2.3% |
| The chain's list of held slots, cold at each visit | 2.1% |
| The few joins that go through records | 1.9% |
| The scan for slots that are held too long | 1.2% |
| The hash that names a follow-on join | 0.5% |

Not built: the place and a link to the sibling in the `Slot` itself, which would remove the first two rows. So a jar's join might reach 0.96, and not 0.86. At a worker a join saves a round trip for each early outcome, which was not timed.

One run on five real nodes, cold and with a kill, at 20,000 orders a second on 12 cores, had a clean audit of 528,099 orders. It refused 29%, while its compilers took 182 µs an order. The plain jar was not run beside it, so the cause is not known.

**Tests.** `JoinsTest`, `JoinTest`, `joins.test.ts`, and `LibrariesTest.joinsGoOnThroughAKill` with a jar and a worker. Every sixteenth seed of the simulator runs `FlowApp` under faults and restores. Its seeds 128, 64 and 80 catch the planted mistakes 73a, 73b and 73c. 73b was missed at first, since most runs end with unknown calls, and the check waited for a cluster with none.
