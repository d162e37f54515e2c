# Where a large take-over spends its time

Status: rejected.

## The problem

A primary dies with 200,000 effects of one group accepted and unanswered. [Logging their answers](logged-answers.md) closes them at their receivers in about 2 s, but the last handler ran after 8.8 s. The aim was 2 s for that too. **It is missed, and one loop cannot meet it.**

We ran the first take-over of `bin/larkfield chaos --scenario in-doubt` on 12 cores for the whole lab, with data in memory. The successor printed its queues' counts five times a second, and was profiled.

| Seconds after the kill | What happens | What limits it |
|---|---|---|
| 0 to 0.5 | The view changes, and the effects of the log's tail are loaded | |
| 0.5 to 1 | The receivers are fenced, and asked about those | Their replies. No more is read meanwhile, since the queue has used its part of the memory. |
| 1 to 2.3 | The other 140,000 are read, asked about and logged | **One read at a time,** each of 2 MB, and each begun only after a flush. Few effects were ever waiting for a receiver. |
| 2.3 to 3.8 | New orders go first, as is meant for two seconds | Cold code: that node has never led a group with work |
| 3.8 to 9 or 11 | 210,000 handlers run, with the 420,000 calls and 210,000 handlers that follow from them | **The loop,** which is busy throughout |

In five seconds of the last row, handlers took 2.2 s of the loops, at about 14 µs each. Sockets took 0.8, seals and new orders 0.7, and rows that had been read 0.2. No single item in a handler's run had more than a fifth of it. The optimising compiler used 2.3 to 3.6 s beside them.

So that row is the rest of 105,000 orders at about 15,000 a second, which is more than one group takes of whole orders. The inherited handlers alone would need 3 s with nothing else on the loop. Two seconds need a group's keys on several loops.

## Larger reads, back to back: not kept

In [this patch](large-survey-steps.patch), while all that a survey finds goes to a receiver, it reads as much as the queue's memory allows, and starts the next read at once. Two pairs ran in turn, the second under a profiler. No effect was sent again, and every audit was clean.

| | Until the receivers see all closed | Until the last inherited handler has run |
|---|---|---|
| Before | 2.37, 2.37 s | 11.1, 9.1 s |
| After | 2.20, 2.18 s | 9.2, 10.8 s |

The second column is noise. The cost is a longer turn for each read: up to a window of effects, where it was about 3,000. Its test counts the reads of 60 MB, which fall from 30 to at most 5.

A machine of 32 cores ran three more, once each:

| | Until the receivers see all closed | Until the last inherited handler has run |
|---|---|---|
| Before | 1.65 s | 9.3 s |
| After | 1.63 s | 6.9 s |
| After, and new orders are braked at once in place of after 2 s | 1.86 s | 9.6 s |

So it gains 8% on the small machine, and nothing that one run can show on the large one. The first pair and these three also had a fault, since mended, that read outcomes ahead again in every slice. It also took a new primary 1% over a budget of 2 MB in `FailingBacklogTest`, even once the next read waited for room. The larger reads without the prompt start were not timed.

## Not done

- **Reading on while the first questions are out** might gain 0.3 s. A slow receiver would then keep up to eight windows of each group in memory, where they cannot be spilled.
- **Holding the follow-ons back until the inherited handlers have run** was [slower](logged-answers.md) when it was tried, and settles no order sooner.
- **Counting only unanswered effects as in doubt.** The scenario's "those never sent" waits for the status to show none in doubt. That count is the lesser of the open effects and the inherited ones whose handlers have not run, so new calls keep it above 0. The unsent effects had their answers by 2.5 s. Changing the count would pass the check and speed up nothing. It was changed later all the same, since operators read it too.

## Wrong guesses

- That reading the stored effects was dear. The readers spent 0.1 s on them, and the loop about 4 µs on each effect. The waits between the reads were what counted, and removing those gained only 8%, since the loop is full anyway.
