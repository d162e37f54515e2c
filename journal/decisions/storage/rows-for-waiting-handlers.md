# Rows for waiting handlers

Status: replaced by [One index for a primary's rows](rows-in-memory.md).

The pins are now on pages: see [one index for a primary's rows](rows-in-memory.md).

## The problem

After a three-minute outage of the payment service, 9.9 million effects stayed open. In 30 s one node read 4.3 million rows
and closed 12 effects. A handler that lacks a row waits for the disk and starts afresh, and a fetched row stayed in memory for
1 to 3 s. Once the queue was longer than that, a handler that needed two cold rows lost the first while it waited for the second.

## Options

| Option | Trouble |
|---|---|
| Keep fetched rows for longer | A longer queue brings it back. |
| Bound the queue | Needed for memory, but a slow disk makes even a short queue take seconds. |
| Give each waiting handler copies of its rows | A write meanwhile makes a copy stale, so each write would have to find them. |
| Pin the rows' slots in the tip | Chosen. |

While a row is pinned, every reader and writer gets the same slot, so it is always the row at the tip. Expiry is judged when
it is read, and a checkpoint does not concern it. A pin lasts exactly as long as one wait and the run after it, which pins again
if it must wait again, so no path can forget to let go. A command's receipt is pinned too.

A handler therefore waits at most once for each row that it uses. `SlowDiskTest` lets 4 s pass in every fetch; without the pins
its command, query and outcome never finish. A handler that invents a new name on every run can still wait more often.
