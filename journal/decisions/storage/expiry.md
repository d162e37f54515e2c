# Expiry without deletes

Status: partly replaced by [Keeping only what a chain has used](kept-records.md).

## The problem

At peak, 240,000 rows a second reach the end of their lifetime (an order, its progress and its
idempotency record). A delete for each would double the writes. Yet a record must never go early: an
idempotency record that does is a double charge.

## What was chosen

A lifetime is rounded up to a *bucket*: a time that is a multiple of a power of two between a quarter
and a half of the lifetime. Each entry carries a *horizon*. A row whose bucket is at or below the
horizon has expired, and the store drops the bucket whole. A record lives from one to one and a half
lifetimes.

| Question | Rejected | Chosen |
|---|---|---|
| Which clock? | Wall time: one node that is days ahead would expire a week of keys. | Time that the group has had a primary, carried in each entry. An idle primary logs it every 5 s. |
| When does a read see expiry? | By the primary's live clock: the next primary resumes from the last entry, and a row could come back. | By the horizon of the last entry. |
| How do open effects keep their records? | A pin on each record: a write for every effect, and no bulk drop. | The horizon stops at the time of the oldest command that still has an effect with a handler. |

An effect with no handler needs no records and holds nothing back, so a dead SMS service does not stop
expiry. While effects with handlers are spilled their times are not in memory, and the horizon stands
still until a renewal (below).

## What the simple rule missed

While the horizon lags, a command can read a record whose bucket has already passed, and emit an effect
whose handler needs it. Holding the horizon at that command's time does not save the record.

- Holding it at the *horizon* that the command saw would: but under steady load some command always
  holds the present horizon, so it would never move again.
- Holding it just below that record's bucket lets one busy key stop expiry for the group.
- So the command writes the overdue record again, into the next bucket. Only that record pays.

## Effects that stay open

With that rule alone, one stuck effect with a handler, or one unknown effect that nobody resolved, stopped
expiry for its whole group, and the disks filled. A handler may read any record of its key, and nothing else.

| Option | Trouble |
|---|---|
| Copy the records that the command touched into the effect | A handler also reads records that other commands wrote. |
| Let the store drop a bucket except for pinned keys | Every replica, and every snapshot, must agree on the pins at each horizon, and a bucket is no longer dropped whole. |
| Fail the effect after a time | It breaks P3. |
| The primary writes those keys' records again, into a later bucket | Chosen. They are ordinary writes, so backups and stored formats know nothing of it. |

When the horizon has been held for an hour, or for the idempotency retention if that is shorter, a *renewal*
waits for a checkpoint and scans the stored effects. It rewrites the overdue records of each key that has an
old effect with a handler, at most 1,280 keys a second, and then the horizon passes them. It is not resumed after a
change of view; the next primary starts again.

The scan sees several checkpoints, so an outcome handler could close an effect ahead of it and emit one behind it.
Therefore an old effect that closes during the scan adds its key as well.

A key with a stuck effect keeps all its records and has them rewritten about twice an hour. For one very busy key
that is still growth without a bound. Its idempotency records do expire.
