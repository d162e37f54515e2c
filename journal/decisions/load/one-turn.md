# One turn for each loop, and idle groups that rest

Status: in force.

## The problem

Five nodes used 2.6 cores at 10 orders a second and 7 to 8 at 1,000. The cost belonged to wake-ups and messages, not to orders.
Every group sent its own round every 50 ms, at its own phase. Every loop ticked every 10 ms. Every outcome asked for a seal, and
every sync woke every loop. A replica also called its host in the middle of a step, so the engine ran inside `countVotes`, and
flags in three layers kept the resulting flushes apart.

## What changed

| Change | Why it is safe |
|---|---|
| A replica queues `ReplicaEvent`s, and the host takes them after the step | An ended `Primary` keeps its own commit number. Otherwise the engine, which now hears of the end later, could take a later view's commit for its own. |
| One turn: durable writes, seals, one chunk, one frame a peer. Only seals are paced. | Acknowledgements never wait for the pace |
| A sync wakes only the loops that await it | The loop publishes its position and then reads the log's, and the writer does the reverse, so one of them sees the other |
| An entry that no client waits for goes with the loop's next seal or tick, within 10 ms | `?wait=settled` makes every entry of its group prompt, and so do 8 KB of decisions |
| Backups that are in step get a round every 250 ms, at multiples of the loop's clock | A missing answer brings back the 50 ms. Nodes' own heartbeats detect failures, and are unchanged. |
| A loop with nothing urgent ticks every 50 ms | Engine work, a view change, a snapshot, a hand-over or a lost node wakes it at once |
| The control loop judges health with each heartbeat that it sends, or on news | It still looks for silent peers every 10 ms |
| The collector looks at the heap every 10 ms, not every millisecond | Not yet tried at peak |

Messages and writes still go through `ReplicaHost`. They only fill the turn's buffers, and a write needs its ticket at once.

## What each gains

`bin/larkfield bench --rate R --warm-up 15 --duration 15 --sync-delay 2ms`, single runs on a machine with a load average of 20 to 60
on 32 cores. Bytes and wake-ups are the figures to trust. The cores include the compilers, which took over one core throughout.

| | 10 a second: cores | Bytes to a backup an order | Loops' wake-ups a second | 1,000 a second: cores | Bytes |
|---|---|---|---|---|---|
| Before | 2.8 | 7,248 | 7,000 | 8.0 | 1,174 |
| The turn, lazy entries and chosen wake-ups | 2.6 | 6,705 | 6,200 | 6.4 | 958 |
| Also idle rounds, rests, the control loop and the collector | 2.0 | 4,184 | 3,500 | 6.8 | 979 |

The last row has four changes, which the threads' own times tell apart in part. At 10 a second, idle rounds and rests together took
the loops from 1.24 cores to 0.70, and the collector's two threads went from 0.21 to under 0.04. The control loop went from 0.26 to 0.20.

The old and the final code also ran side by side at 10 a second, under a load average of 120. Without the compilers they took 1.54 and
1.09 cores: the loops 0.91 and 0.60, and the control loop 0.13 in both. So the control loop's gain is not shown. At 1,000 a second that machine
could serve neither build, with median waits over 100 ms. Two pairs gave 5.5 and 6.2 ms of CPU an order before, and 6.9 and 6.1 after,
about half of it the compilers'. They show no gain.

## What is left

The aims of 0.4 and 1.6 cores are not met, and neither is a median wait of 5 ms at 1,000 a second: the three rows had 5.5, 7.4 and 6.1 ms. At 1,000 a second each of
25 loops gets 40 commands a second, so no two share a frame or an acknowledgement. That needs fewer loops. At 10 a second the profile is
flat: ticks and status reports, leases, heartbeats, and the syncs of idle entries and peers' positions.

## Wrong guesses

- Resting whenever the last status showed no waiting effect looked enough. A status is 100 ms old, and the p99 of dispatch was 56 ms
  beside 14 ms for answers. A rate limiter's grant also lasts only 50 ms. Any work of the engine now keeps the loop awake until the next status.
- The log writer seemed to wake seven times as often after the change. The old code did the same in another run, so that was not the change.
