# Trying the new path of an order from outside

Status: latest.

A model that wrote none of them tested [the rules](../../decisions/effects/call-rules.md), [slots](../../decisions/effects/straight-path.md), [the runner](../../decisions/applications/one-runner.md), [the coder of small blocks](../../decisions/storage/a-coder-for-small-blocks.md) and HTTP/2's reading in place. The machine was overloaded throughout, so no time was judged.

## What broke

[A finding showed a cut answer as if it were whole](../../bugs/restore/finding-shows-a-cut-answer-as-whole.md). That is fixed in d3003cfc, and was not caused by the new path.

## The record checker

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 9101 | 8989ebfa | All faults, with churn, TLS and HTTP/2 | Holds |
| 9102 | 8989ebfa | The roll from b3d71c79, with an archive | Holds |
| 9103 | 8989ebfa | Four restores of one node | **The bug above.** The rest of that record holds. |
| 9104 | 54e993fb | All faults, twice as often; wide commands, three loops, 256 MB | Holds |
| 9105 | 54e993fb | A restore, kills, deployments and bursts; mostly `once` names | Holds |
| 9106 | 54e993fb | All faults, with healing, large calls and hurried expiry | Holds |
| 9103 | d3003cfc | Again after the fix: three restores, with cut answers | Holds |
| 9107 | d3003cfc | All faults, with a restore | Holds |
| 9108 | d3003cfc | The roll from b3d71c79, with 32 groups | Holds |
| 9109 | 3b499297 | All faults, with an archive | Holds |

Six of the ten had notes about time. Groups were silent for up to 30 s, and first calls took up to 40 s, in the examples that they print. The cores were at most 3% idle in those silences.

## Other trials, on three real nodes

| Tried | Result |
|---|---|
| 28 replies, each framed in seven ways over HTTP/2, at five destinations: by status, with rules, Stripe's preset, at most once and fenced. They had wrong lengths, encodings, pages, foreign IDs, trailers, interim heads, padding and resets. | All 980 outcomes and counts of calls equal b3d71c79's. |
| 146,000 calls in two runs, most of them slots, beside listings, pauses, deployments, purges, failing handlers, stops, freezes and kills | Each had one ID, key and body, and was heard once with its own answer. Listings and counts had all 1,097 calls that the service held. None came during a pause. |
| A purge of 20 slots that waited for a connection, six times | None was sent, and their neighbours were. |
| A slot's outcome handler was left behind | It committed once after its bar, and 100 others went on. |
| 21,000 commands between runs that threw, refused, overflowed, were stopped, or were left behind and then wrote on. Each also used the last run's transaction, and some had constructors that wrote. | No record, call, timer or reply leaked. |
| In one process, 270,000 round trips of the coder, from empty to 48 KiB, and of blocks up to 4 MiB; and 810,000 damaged blocks | All came back. The worst grew by 3%. Damage gave `Malformed` or other bytes, and never another exception. |

Two more runs of these scripts failed:

- Four clients got no answer in 40 s, while the machine was thrashing for lack of memory. The logs were not kept, so that cause is not proved. Two later runs had no such wait.
- Three outcomes were still pending at the end. The script's own handler threw at random, and had done so nine times for the one that was shown. It now throws three times.

The tests that the authors changed in `calls`, `http`, `rows` and `server/destinations` are as strict as before.

## Not tried

A new address or account beside slots; OAuth and signatures; a full disk; more than about 800 calls a second, so no slot met an overloaded loop on purpose. Slots' spills and moves between loops came only as the checker's faults made them, and were not counted. The promises that the checker's README lists as not covered were only read against the code of this path.
