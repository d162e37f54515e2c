# Checking the second rewrite

Status: latest.

About 120 commits after `8faf95b` replaced parts of the engine, the store, the HTTP code and the guard on handlers, and
changed 186 files of tests and test tools with them. A model that wrote none of it ran every check, and read each change
to an existing test with one question: would it still fail where the old test failed? This is that model's check.

## One run of everything

`bin/test --all` on af36bc7 took 20 minutes on an overloaded machine. The linters, Error Prone, NullAway and the alert
rules under `promtool` passed. Three of 2,009 tests failed, and none of them for lack of time.

| Test | Cause | Fix |
|---|---|---|
| `OpenApiTest` | Two changes each added a node's `version`, and the repeated field made the file invalid. | One is removed. |
| `BlockStoreTest` | The store in memory now reports its size, which is read at a flush. The test flushed one of two stores. | It flushes both, and still demands equal sizes. |
| `ArchitectureTest` | The engine and the lab each had a class `IdempotencyKeys`. | The lab's is renamed. |

Each came from a change that ran only the tests nearest to it.

## Checks that had become weaker

| Check | What it no longer saw | Now |
|---|---|---|
| `StoredState` | It split pages into rows before comparing. That hid an empty page, a page's key and bucket, and a page below feature level 3. | It checks all four. Seed 1 catches each of two new mistakes, 19b and 27d. |
| `StarvationDetectorTest`, deleted | Its successors test the lag and the cores apart. No script of load or hand-overs failed when the rule ignored the cores. | `LoadScriptsTest` has a node that fills its own machine. It fails without that condition. |
| The test of `OutageGuard`, deleted | Nothing showed that a probe which always fails cannot hold effects for ever. | `TrueOutcomeTest` does, and fails without the bound. |
| Mistake 25b | It still applied, but to a decoder that chosen keys no longer pass through, since they live in pages. 4,000 seeds missed it. | It is made again in `EffectPage`. Seed 25 catches it. |
| Mistake 6, a read with no confirmation round | 4,000 seeds missed it. The weakness is older: the first failing seed went from 227 to 1,987, and was 5,268 at `8faf95b`. | A new fault, below. Seed 26 catches it. |

A patch that applies is not yet a patch that is caught. All 45 applied, and only running them showed those two. The other 43 were
caught within 700 seeds.

A stale read needs a deposed primary with nothing uncommitted, and under load it nearly always has something. `ReadFromDeposed` keeps
commands from a node, freezes it until others lead, and reads every key from it as it wakes. With no mistake planted, seeds 1 to 3,500 are clean.

One wrong guess: seed 1 caught mistake 1 with a false alarm after a restore, which looked like a fault of the new restore code. The trace
showed the planted primary resuming on a copy before any restore was logged.

## Changes that are as strict as before

| Change | Why |
|---|---|
| `Restore` became `CopiedFolders` | Both of its rules are kept word for word. The restore that loses commits is a further phase, after every other checker has finished. |
| That phase needs sound disks, since seed 101506 | The copy brought back rot on a machine that the checker counted as intact. So a backup with rot in it is not simulated. |
| `RestoreNoticed`, narrowed after seed 2766 | The narrowed rule is new. The old rule stays, and at level 3 it excuses fewer effects. |
| `AnsweredOnce` | An excuse was added and taken out again. The file is as it was. |
| "Fill disks" and `FakeStore` | Writes on a full disk used to succeed, and now fail. A halt at such a write is accepted in random seeds, and `FullDiskScriptsTest` demands that clients cause none. |
| `OperatorTest`, `LeaseTest` | They wait out a call, or use one that was never made, because a decision during a call is now refused. New cases test that refusal. |
| `RestoreTest` | A restored log now skips the receiver's sequences where it used to halt. A command before that is refused, so no ID serves two effects. |
| `ApplierTest`, `ManyStuckTest`, `LargeEffectsTest`, `RowMemoryTest`, `BudgetTest`, `MemoryShareTest` | They follow the new format and the one memory budget, and assert the same things. |
| `ReplyRulesTest` | The two tables that were refused now load, and their 409 counts as a duplicate, never as plain success. |
| `StoreFolderDamageTest`, both `ScriptedCluster`s, `StreamSlotsTest`, `HeaderEncoderTest`, `StuckHandlerTest`, `HoldUpTest` | They call new signatures, drop a case for a deleted method, or only add. |
| `DirectCodecsTest`, deleted | It compared the deleted codecs with Jackson, which is what remains. |
| The late shopper | It stops after 1,024 requests and goes on from the same place. It ends only when the whole schedule is sent and answered, and waits run from the scheduled time. |

## Tests that expect less, because the product does less

These follow decisions that other pages record. They are listed so that nobody takes them for equal.

| | At `8faf95b` | Now |
|---|---|---|
| A handler that is past its trial sticks at a monitor | The run is left behind. | The node halts. |
| A handler is barred on every key | After runs stick on two nodes, or on eight keys | After eight keys |
| An at-most-once service behind a gateway is down for five minutes, with no `probe-path` | About 10 effects a node become unknown. | The test allows 20. |
| A probe that always fails holds effects | For 5 minutes | For 10, and only if `probe-path` is set |
| A 400 in JSON with fields other than a gateway's | A doubt | A refusal, as in 1.0.0 |
| A loop that is 50 ms late admits an unanswered burst | For 250 ms | For 450 ms |

## Not checked

- The planted mistakes ran before `ReadFromDeposed` changed every seed. Only 6, 24b, 24c and 25b ran after it.
- `FrozenDataTest` binds 127.0.0.2 at a fixed port, which not every system allows. It also rewrites the stored map's addresses before
  a node opens it, so the old map is read by this version's decoder but not by a booting node.
