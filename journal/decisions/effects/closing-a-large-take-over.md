# Closing 200,000 inherited effects

Status: replaced by [An answer is logged even if its handler cannot run yet](logged-answers.md).

## The problem

The `in-doubt` scenario kills a primary whose services hold 200,000 replies. All must be closed within 3 s, and it took 4 to 6.
We logged each queue's counts every 100 ms, and profiled the successor second by second.

**The successor's one loop is the limit, and its code is cold.** It has never been a primary, and three compiler threads are busy throughout.
An outcome costs 7 to 20 µs there, with its handler, new effects and compression. At first the outcomes got only a quarter of the loop. The rest went to
new orders, and to the 400,000 calls that the handlers emit. Reading the effects and asking the receivers ran well ahead.

The suspects were wrong. The bound on outcomes that wait for handlers was seldom reached, and raising it fourfold changed nothing. Neither the
bound on reads nor lazy seals showed in the trace.

## What changed

Times run from the kill until the services have seen every accepted effect closed. These runs had an otherwise idle machine of 8 cores for the
whole lab, and heaps of 3 GB. The two runs of each were in turn.

| | Seconds |
|---|---|
| No call starts while recovered outcomes wait, and a slice is a sixteenth of them (chosen) | 3.0, 3.8 |
| Calls go on meanwhile | 3.6, 4.4 |
| Slices of 512 | 4.1 (one run) |
| Four times as many outcomes may wait for rows | 3.6, 3.2 |
| Inherited effects that were never sent wait too (later, not in turn) | 4.2, 4.4, 3.6 |

The last is the commit "Let a take-over's outcomes go before its unsent effects too", which is reverted. It also delayed those effects, from about 4 s
to 5.6 or 6.0. Its trace showed another fault: loading stopped while a window of effects waited to be sent, so accepted ones behind them stayed on disk.
They are now checked first.

With that, heaps of 4 GB, and that commit still in place, three runs took **2.5, 2.4 and 2.6 s**. The final code took **4.8 s** on 18 cores of a machine whose
other cores were overloaded, where 1.2 s passed before clients were served again. Earlier stages took 6.7, 8.7 and 5.7 s on the busy one.

The price is that the group's other calls wait for those seconds, and that long turns make its node refuse new orders. A usual take-over has a few thousand
outcomes, in slices of 512.

## On quiet machines it still takes 3.6 s

Three runs on 32 quiet cores took 3.8, 3.7 and 3.6 s, just after a whole number of the one-second reports of closed effects. That report was brought forward only
when few inherited effects were open, and the unsent ones counted too. It now goes as soon as few remain to be checked. In turn, that took 3.6, 3.7 and 3.8 s, against
3.9, 4.5 and 3.6. **So the guess was mostly wrong, and the limit is still missed.**

We also tried the reverted commit again, a rehearsal of 4,000 keys at start, and six compiler threads. The small machines gave 3.3 to 10.7 s, and no variant
was better on all of them. On the large one, the commit took 7.3 s against 5.3, in one pair. None was kept.

## The balancer undid it

One run took 24 s. The successor's loop was full, so the balancer gave the group to an idle node, which began the take-over again with cold code. That happened
seven times. A group with 32,768 recent effects open is no longer moved to spread load. Older effects do not count, or a long outage would pin every group.

## Not done

- **Logging the answers first, and running their handlers later.** The receivers would hear "closed" sooner. But no order would settle sooner, and each effect would be written twice.
- **Running each handler once.** One whose row is on disk runs again after the read. The primary cannot know which rows a handler wants.
- **Closing before the waiting commands.** Those that gathered during the view change run first, in the interpreter, for 0.3 to 0.7 s.
- **Warm code.** Two seconds will probably need it.
