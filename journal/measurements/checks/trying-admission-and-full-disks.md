# Trying admission, boots and full disks from outside

Status: latest.

A model that wrote none of them tested [admission](../../decisions/load/admission-by-payment.md), [the rehearsal](../../decisions/load/warming-up-first.md) and [the higher limits on the log](../../decisions/storage/a-sinking-ceiling.md), on real nodes of `05aba23e`. The machine was overloaded throughout.

## What broke

- [A hot group admitted orders while its calls ran seconds late](../../bugs/load/held-calls-were-no-debt.md). Fixed.
- [A short disk and a small heap lost answers](../../bugs/storage/a-short-disk-loses-answers.md). Fixed.
- **An enum whose initialiser hangs stalls each node's loop once, for 11 s.** The node initialises it in the background, and a handler that waits for that is excused for 10 s. On three nodes with one loop each, other keys waited up to 29 s before the handler was barred. An initialiser that hangs in the handler's own thread cost them 2.5 s at most. Not fixed.

## A boot with the largest log

A patched node kept its store from flushing until it held as much log as a backup may, in records of random text. It was killed, and started unpatched. Every twentieth record was read back.

| Heap | Records | Log on disk | Served after | Most heap left by a collection |
|---|---|---|---|---|
| 512 MB | 183 MB | 176 MB | 3 s | Not read |
| 2 GB | 1,247 MB | 1.0 GB | 10 s | 1.66 GB, with one degenerated collection |
| 4 GB | 2,678 MB | 2.0 GB | 4 s | 3.07 GB |

All three held, but their stores were empty. Full key maps would take most of the remaining heap. The log is in memory as it is on disk, so records that compress leave far more.
If that is too close, let the compressed log count by half again, beside three tenths of the plain one.

## What the rehearsal costs

One node with a heap of 2 GB, one run of each:

| | Without | With |
|---|---|---|
| First answer, with `semel init` | 10.5 s | 11.1 s |
| Processor time in the first minute | 19 s | 41 s |
| In the next 15 s, idle | 1.0 s | 1.0 s |
| Resident memory | 2,230 MB | 2,347 MB |
| A stop just after a start | 0.7 s | 0.7 s |

By their options, `semel dev`, light nodes and heaps under 1.5 GiB never rehearse, which covers nearly all of the tests' nodes.

## The changed tests

| Test | Verdict |
|---|---|
| `ThreadClockTest` | Two tests had been overwritten, and are back. |
| `AdmissionTest` | The two dropped scripts were in no release. The older limits stand. Mistake 90a is new, and is caught. |
| `WriteRateTest` | The older limits stand. The spell that was cut to 6 s has its 10 s only with spare memory, as the product does. |
| `WarmUpTest` | Nothing checks any more that a node begins its rehearsal. The real nodes above did. |
| `CheckpointWritersTest`, `RehearsalTest`, `NodeJarsTest`, `HostScriptsTest`, `ForkScriptsTest` | As strict as before |
| The scenario `in-doubt` | Looser: its claim of 6 s no longer covers the inherited handlers, which have 10 s. |

## Not tried

Checkpoints that borrow memory on a real slow disk, twenty snapshots at once, the bound on a peer's queue, and successors that apply the log early.
