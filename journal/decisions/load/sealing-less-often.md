# Sealing less often, and lighter runs

Status: partly replaced by [A loop for replication](a-loop-for-replication.md).

## The problem

With [handlers back on the loop](../applications/replacing-a-stuck-thread.md), an order of the plain jar still cost 280 to 299 µs at peak, against 236 to 267 for `e92b62ad`.
An earlier experiment had shown that a turn's first command costs four times its tenth, since nothing stays in the caches between turns.

## Figures

    testing/ablate --nodes 3 --groups 9 --set 'loops = 1' --third-party --tls --rate 4500 --sync-delay 2ms --warm-up 100 --duration 130

It ran on four cores of a busy, slow host, with heaps under 1 GB and clean audits. Each loop led three groups, as at peak, and was busy for about 40% of its time. Trust the ratios; the p99 there is mostly the host's.

| Change, by itself | Loops' µs an order | Gain | p50 wait, ms |
|---|---|---|---|
| None | 282.1 ± 3.0 | | 9.7 |
| A seal in every second turn | 265.4 ± 3.3 | 5.9% | 10.8 |
| In every third | 261.3 ± 2.8 | 7.4% | 10.5 |
| [One write for keyed calls](../network/one-write-a-turn.md#keyed-calls-share-a-write-again) | 266.2 ± 4.2 | 5.6% | 10.1 |
| No stack probe and no guard at all | 277.4 ± 3.1 | 1.7% | 9.3 |

A second run, at 5,500 a second, had the seals and the write as they were built.

| Change, by itself | Loops' µs an order | Gain | p50 wait, ms |
|---|---|---|---|
| None | 235.0 ± 2.5 | | 13.3 |
| A seal in every turn again | 248.7 ± 3.6 | -5.8% | 11.3 |
| Calls linger for 15 ms, not 5 | 229.2 ± 3.1 | 2.5% | 14.7 |
| Turns half as long again | 227.1 ± 3.1 | 3.4% | 15.3 |

## Decisions

**The gap between seals grows with the loop's load,** from nothing at 30% busy to three turns at 70%. It costs about 2 ms of waiting, which light load need not pay. It is counted from when the last seals began, so an overloaded loop is never held back.
The longer linger and turn were left out. Each gain is under two standard errors of its difference, and each adds to every wait.

**The guard stays as it is,** because removing all of it gains little. Its parts, as shares of the loops' samples:

| Part | Share | Done |
|---|---|---|
| The stack probe | 1.4% | See below |
| Looking up SHA-256 | 0.4% | Each thread now keeps a digest |
| The timer, with its two locks | 0.2 to 0.4% | Nothing. The locks keep an interrupt from outliving its run. |
| The context loader | 0.1% | Nothing |
| Stop points, and entering the engine | Under 0.1% | Nothing |

**The probe is smaller, but every call keeps one.** The plan was to probe only before the store. But finding a row can also move it in the index, and codecs have static initialisers, so an overflow is unsafe there too.
Calls now probe 32 KiB, and 128 KiB only before the store or Jackson. That alone left 1.2%: we had blamed the pages, but much was a native call that kept compilers from removing the frame. A branch that is never taken does the same.

| Probe, in a hot loop | 128 KiB | 32 KiB |
|---|---|---|
| With the native call | 174 ns | 31 to 46 ns |
| With the branch | 160 ns | 7 to 13 ns |

## What a plain jar still pays

The profile is flat. Binding takes 14% of the loops: 4% is calls of method handles, and 1.7% is running each constructor again before a `put`. Compression takes 10%.
Generated accessors might save 3%, and were not tried.
