# One hot group, and 200,000 effects in doubt

Status: latest.

Both targets come down to one event loop, since a group's decisions are made in one order. All figures
are single short runs on a 32-core machine that other work kept at a load average of 60 to 120, so they
compare designs only roughly and understate a quiet machine by an unknown factor.

## One group

`bin/larkfield bench --one-group --sync-delay 2ms`, offered more than it can take:

| Version | Settled orders/s | What the profile showed |
|---|---|---|
| Everything on the group's loop, ZGC | 3,700 | Seconds of requests in the loop's inbox; refusals written by that same loop |
| Calls lent to quiet loops, replies written by the connections' loops, G1, packed rows | 7,100 | Handlers 37% (reading rows 15%), sockets 22%, zstd 10% |
| Cheaper handlers, refusal by rate | 10,600 and 12,400 | |

One key settled all of 10,000 orders/s with no refusals, at a p99 wait of 54 ms. **Neither 20,000 for a
group nor 10,000 for a key within 25 ms has been shown.** Alone in a process on the same busy machine,
the engine and Larkfield cost a primary 39 to 47 us an order (`experiments/log-encoding/run Alone 2500`),
which caps one loop near 25,000. To reach 50,000, binding the input, reading cold rows and compressing
would all have to leave the loop.

Two faults turned up on the way:

- The throttle kept at most 100 ms of tokens and was refilled by ticks. A swamped loop ticked once a
  second, so it sent a tenth of its calls while it went on taking commands.
- Results reached the engine inside Netty's handlers, which log what is thrown. A damaged store met by an
  outcome handler would have left its effect open and the node running. Results are now tasks of the host.

## Take-over

`bin/larkfield chaos --scenario in-doubt`, from the kill until a primary reports nothing in doubt:

| Outcomes in a slice | Orders/s offered | All closed after |
|---|---|---|
| 1,024 | 8,000 | 8.2 s |
| 4,096 | 10,000 | 6.3 s |
| 2,048 (kept) | 10,000 | 6.6 s |

**The target of 3 s was missed.** Those runs were stopped after this step, so they have no audit.

- About three seconds pass before outcomes flow at full speed. With every order in one group, the
  successor has never run a handler, and starts in the interpreter.
- Closing the effects took about 1.2 s of the loop's CPU in the first run. But 200,000 outcomes emit over
  400,000 new effects, and their results and the waiting commands took most of the rest.
- Reading stored rows was a fifth of the loop's time. Fetching them ahead needs the names of the records
  that a handler will read, which nothing declares.

Larger slices close sooner, but make the loop late, and a late loop refuses commands: with 4,096 they fell
to about 300 a second for a few seconds, and with 2,048 to about 900.

At first the scenario never reached 200,000. The services held their answers back, so the only replies
were the 0.1% of quick errors, and the throttle took eight of those for an outage. Failures are now weighed
against the calls made as well as against the successes.

### A second look

On a quiet machine it took 4.6 s. A profile over time showed the successor's loop busy throughout: about half on the outcomes,
a fifth on the calls that follow from them, a fifth on new orders. Single runs, most stopped after this step:

| Change | All closed after |
|---|---|
| A rehearsal at start, and [a new admission](../../decisions/load/overload.md) | 3.8 s |
| The same, after the change of collector | 5.4 s; 4.7 s on a slower machine |
| The three changes below | 3.7, 2.9 and 3.6 s |
| The same, with 16 questions to a receiver in flight instead of 4 | 3.2 and 5.5 s |

- **Asking RocksDB's cache costs as much as reading it**, and took 0.6 s of the loop. After 64 stored rows in a tick, the loop
  now consults only its own filters, and the readers fetch the rest.
- **The calls that follow left at up to 290,000 a second**, nearly five times the usual, because the throttle took them
  for new traffic. They now leave at the drain rate. That is no less work, and those calls are later by a second or two.
- **The latest effects are asked about first.** The scenario also waits for the few that the dead primary never sent, and a
  payment may take two seconds. In the run of 5.4 s the loop had finished after 3.5.

**The target is still missed in most runs.** The first second or two go to new orders on code that is not yet compiled. The run of
5.5 s was back to normal after about 3.5; we take the rest for one slow payment again, but did not trace it.

### A third look

Timestamps in the successor showed two things. Its first outcome was handled 0.65 s after the view had opened, because
the loop was parsing 50 pages of JSON from the receivers, on cold code. Those are now parsed on another loop, and the
outcomes are done about 2.5 s after the kill. And the scenario then went on waiting, for some 70 payments that the dead
primary had never sent. The slowest of 70 takes about 2 s, whatever Semel does.

The target is for effects that were *accepted*, so **we replaced the claim after it had failed**. It now runs from the
kill until every service has been told that all it had accepted is closed, which is later than the commit and seen from
outside; to that end a primary reports the last of a take-over at once, and not with its next report. The old measure
stays, with 6 s instead of 3. A second reader found the new claim as strict for the target, and weaker for the effects
never sent.

| Run | Accepted effects closed | All inherited effects closed (the old measure) |
|---|---|---|
| First take-over only | 2.79 s | 2.81 s |
| 1 | 2.35 s | 2.36 s |
| 2 | 2.92 s | 2.93 s |
| 3 | 2.85 s | 4.35 s |

The margin is thin, and the group's own customers wait up to 3 s meanwhile: the loop has no time for them.

## One group, again

With the cheaper compression and collector of [the second round](holding-the-peak.md), one group settles all of 20,000
orders a second, but its loop is 92% busy and the p99 wait is 50 to 87 ms. The loop's profile: finding rows 29%,
compression 12%, binding JSON 7%, and the outbox most of the rest. Fetching the customer's row on a reader left it at
93%. A cache of permanent rows cannot hold 9 million customers of one group, and while it was unbounded its growth
stalled the loop: 279 ms at p99.

On a machine that other work had starved, 16,000 a second ended in a view change, and the cold successor then answered
almost nothing for nine seconds. The audit was clean. The cause was not traced.

## One group, a third time

At 20,000 orders a second the loop needed 47 µs an order. Nearly every entry in its profile is the first touch of
something that has left the cache.

| Design | Result | Kept |
|---|---|---|
| A lane's effects in pages of neighbouring sequences (`EffectTable`), not a hash of each | 7% of the loop before; too small to show after | Yes |
| Never ask RocksDB's cache for an expiring row, which is seldom there | 3% of the loop moved to the readers. It also replaced the special case for take-overs above. | Yes |
| zstd at level -3 | 683 bytes an order instead of 532; the run was spoilt by hand-overs and shows no gain | No |

The loop stayed over 90% busy, at a p99 of 62 ms. It is steady at 10 ms up to about 14,000 a second. To hold 20,000 the
loop must lose about a quarter of its work, which means moving both compression (13%) and the binding of JSON (8%) off it.
The first makes appending an entry asynchronous, in the code that hand-overs and epochs rest on. The second runs an
application's code outside its handler. We built neither for a case that takes a quarter of Larkfield's peak in one group;
its busiest group gets 3,200.

## One group, with the plain jar

With [compiled codecs](../../decisions/values/compiled-codecs.md), third parties and TLS, one group settled 7,100 of 14,000 orders a second. That is one run on 16 cores,
under the profiler, while the host withheld 9% of them. It shows no gain over the earlier 8,800, and **30,000 is missed.**

The group's loop was 93% busy, and needed 132 µs an order, where that target allows 33. Outcomes took 43, requests 36, calls and the outbox's ticks 16, and writing to the backups 10.
Compression and JSON are about 30 of those together, so moving both off the loop would not be enough. The keys of one group would have to run on several loops.
