# The backlog in its pages, and retries in the due index

Status: in force.

## The problem

[One scheduler](one-scheduler.md) kept three sets of spilled effects, each a bitmap for every second, and a cursor over the inherited ones. The loader chose among
six kinds of read. Due times and counts of attempts were only in memory. Reading the code, and then a probe, showed what that cost a new primary:

- It read an inherited backlog from its oldest end. The calls that were under way lie at the newest, so finding them took as long as the backlog was large.
- It asked a fenced receiver only about the first 20 MB. An effect that had been taken behind those stayed open until the backlog had drained to it.
- It did not know the age of an inherited backlog, so no record expired until all of it had been loaded.
- It loaded every failed effect at once, to find out when each was due, and spilled them again.

## The design

| An effect that is only in the store | Is found by |
|---|---|
| Untried | Its sequence, in one bitmap. They are read in order, and nothing is written. |
| Failed, or with a pending outcome | A row in the index by due time, with its attempts. It gets the row as it leaves memory, and loses it when it is loaded. |
| Unknown | An operator. It is no longer read again every minute. |
| Inherited | One survey, from both ends in turn, which sorts it into one of the above or loads it |

That leaves two kinds of read: by sequences, and by range. Outcomes, early retries and late retries have a queue each. One rule, that an effect in memory
waits while a stored one is due before it, replaced four conditions on when to spill a due retry.

## Options

| Question | Option | Verdict |
|---|---|---|
| When is a row written? | At each failure | Not built. It would be one container, but a retry would then need room on the disk, and nearly all succeed within 100 ms. |
| | **When the effect leaves memory** | Fewer than 8,192 failures for each queue write nothing. |
| How does the survey know that an effect has a row? | A flag in the effect's row | Not built. Setting it logs the whole body again. A restore rewrites progress, so a flag could outlive its row, and the effect would never be sent. |
| | It loads every failed effect, and writes a new row | That is the old cost, with writes added. |
| | **The new primary lists the index beside the survey** | The index only says when. The survey finds whatever has no row, so older data and restores need no code of their own. |
| How are calls under way found? | Log the bounds of the backlog, and skip it | Not built. It saves the background pass below, but needs rows for stragglers, and leaves the backlog's age unknown. |
| | **Survey from both ends, and slowly once a backlog is known** | 40,000 effects a second for each queue |

## Figures

One group in the engine's test harness, with 80 MB of memory, effects of about 130 bytes, and one call under way behind a paused backlog. Each is one run.
"Before" is `f4311948`. The CPU is that of all work until the call is closed or listed as unknown.

| Kind | Backlog | Before: pages read, CPU | After |
|---|---|---|---|
| At most once | 50,000 | 349, 23 ms | 37, 9 ms |
| At most once | 900,000 | 6,960, 374 ms | 37, 9 ms |
| Fenced | 50,000 | Not found in 60 s | 75, 40 ms |
| Fenced | 900,000 | Not found in 60 s | 75, 20 ms |

The price is that the whole pass over 900,000 takes 0.6 to 0.8 s of CPU where it took 0.4, since the loop now notes each effect and its age. It is spread over 23 s.

## What went wrong

- The loader returned early when no effect was stored. A row that had outlived its effect was then never dropped, and the retries in memory waited behind it
  for ever. `RandomScheduleTest` found that, in one seed of 300.
- Inherited retries that waited for their receiver did not count as using room, so a new primary loaded them all. A bound on memory in `FailingBacklogTest` found it.
- The survey's first step from the newest end was a whole window, which it reads upwards in parts. That took 334 pages. It is now 1,024 sequences.

An operator who retries an indexed effect leaves its row behind, since nothing leads from an effect to its row. A later primary would wait for that row, so
a long `Retry-After` is indexed a minute at a time.

The planted mistakes `70a` to `70e` were caught by seeds 8, 106, 18, 46 and 68.

## An outage

One run of `long-outage --third-party --rate 30000` on 16 cores, with the outage cut to 67 s. It was stopped after 226 s, before the drain had ended, so it has no audit.
The five minutes at peak were not run.

| Phase | p99 wait in most seconds | |
|---|---|---|
| Two million charges gather | 15 to 50 ms | The longest wait at the kill was 0.8 s, and 1.4 s after that node's return |
| The drain | 100 to 300 ms, against a target of 50 | 40,000 to 48,000 orders settled a second |

The drain fills the cores, so at this load it takes about twice as long as the outage. It is paced by the loops' idle time, which does not show that other threads are short of CPU.

## The path of a call that succeeds

The index adds nothing to it. In a profile of `f4311948` at peak, the outbox and what it calls directly took 13% of the loops' time, and no one place over 1.5%. Asking for the
primary's contact at each emission took 0.9%, and is now done once a turn. That gain is too small to measure by itself.
