# A feed that keeps nothing for its readers

Status: in force.

**Problem.** Data could not be got out, so nobody could ask which orders are unpaid. The log has every write, but a checkpoint frees it within 4 s, and a copy of a group takes far longer than that.

## The design

Only the chosen options were built. The others were judged on paper.

| Question | Option | Verdict |
|---|---|---|
| How does a copy meet the log? | A snapshot, and then the log from its op | The log would have to be held for the slowest reader |
| | Follow the log's tip, and drop from each page of rows those that changed since the checkpoint | Each page would unpack seconds of log |
| | While copying, follow the log only as far as the store's checkpoint, and take rows only when exactly there | Chosen. Ops never fall, nothing is filtered, and only one checkpoint's log is needed. |
| In which order are rows with a lifetime copied? | By hash, which every member shares | Opens each block once for each of its rows |
| | By file. After a fail-over, the bucket starts again. | Chosen. A record may come twice. |
| Where is the log kept? | In files of its own, for hours | A second copy of 805 bytes an order on five disks. It is the next step, if readers need long pauses. |
| | In memory, always | Costs heap where nobody reads |
| | In memory, for 36 hours after a read | Chosen. A logged field tells the backups, so a first read waits for one checkpoint. |

A cursor is signed. Its offset into a block file comes from a client, and the store would take a wrong one for damage and give up its disk. It also has its entry's hash, so a log that was put back gives 410.

## Measured

Five nodes, the services, the load and one `semel export --follow` shared 16 cores: 35,000 orders a second, 32 groups, a jar, TLS and third parties. That nearly fills those cores without a reader. An order makes 6.8 lines.
In the first two runs the export began after about a million orders. CPU is in µs an order, at that order rate.

| Run | Exported | Nodes' reading | Nodes' JSON | The export | Result |
|---|---|---|---|---|---|
| As first written | 15 MB/s | 7 | 5 | 28 | Every group got 410, again and again |
| With the optimising compiler | 70 MB/s | 49 to 53 | 17 | 7 to 9 | No copy had ended after 35 s. One group got 410 six times, which ended the export. Commands' p99 was 90 to 400 ms, and about 25 ms once it had gone. |

**The first failure was the launcher's.** It gives short commands only the quick compiler, and the export then spent a whole core on TLS. Without TLS it had looked fine.

**The second has two causes, both read from the code.** The copy went through buckets upwards and to their present ends, so it chased blocks that its reader already had from the log. It now goes downwards, and stops where a bucket ended when it was entered.
And a busy group's pages of log queued behind other groups' pages of rows. They now skip that queue, and only six groups copy at once.

**The target, a reader within 1 s at the peak, is still not shown.** A third run had both changes, 30,000 orders a second, and an export that began with the load. While the cold nodes were overloaded it got about 10 MB/s and 27 answers of 410,
probably since the feed's threads yield to the loops. It then moved 66 MB/s, but was still copying 20 s later, with a lag of 3.4 s at the median and 6.4 s at most. A copying reader is held at the checkpoint, which accounts for that lag.
So no run at such a rate had a reader that only followed. At 300 orders a second on busy shared cores, one lagged by 0.3 s at the median and 1.4 s at most.
To try next: begin a reader on warm, empty nodes; let a block's hashes show that a row is old, without opening the later block; and give a busy group more than an equal share of the kept log.

A copy is still dear. An old version of a row is known to be old only by opening the later block, since two keys may share a hash.

Three processes under uneven writes, with a node killed, the export killed for 10 s and a node frozen for 13 s, gave 9,266 changes and no 410. The file's last lines equalled what the clients had written.
The simulator catches the three planted mistakes at seeds 2, 273 and 28.

## With a check against the orders

`bin/larkfield bench --feed TIME` now runs the export's reader, times each order from its answer to its line, and compares its bytes with what was sent.
At 25,000 orders a second on 16 cores, a reader that began after 700,000 orders was current only after 37.7 s, when the load had ended. It had all 1.5 million orders right.

A profile of that copy gave the feed 84 µs an order. Of those, 43 went into finding that a row's version is old: an order leaves about four old versions of its progress, and each opened a later block.
JSON took 22, half of it in checking that a value is JSON. So a page now keeps only each key's last version among its blocks, sorts the rest by the later block that lists their hash, and opens each of those once.
Trusting the hash would open none, but two keys of one family share one once in four billion pairs, and the copy would then lack a record.

## The floor and the limits

An order is about seven lines and 1.5 KB, so the peak is 120 MB/s. A primary must unpack the order's blocks, which takes 2 µs, and then check, copy and encrypt those bytes, which we put at 2 more. The reader must decrypt them.
So the floor is about 4 µs an order at the nodes and 1.5 in the reader. Following now takes 9.1 µs off the loops, and 4.8 in the reader. At the peak that would be 0.7 and 0.4 cores.

These are profiles of single runs, at 20,000 or 25,000 orders a second on 16 cores, whose host varied in speed by a third.

| Limit | Change | Before | After |
|---|---|---|---|
| Finding that a version is old | Open each later block once for a page | 16 times the cost of reading the rows; 1,918 reads in `BucketScanTest` | About twice; under 1,000 |
| Strings for each line | Copy the row's bytes | 1.1 times the cost of Jackson's check | 0.8 times |
| Checking that a value is JSON | One pass of our own, tested against Jackson | 9.3 µs, during a copy | 4.2 µs, during a quicker one |
| Half a megabyte for each round trip. At the peak the busiest group writes 5 MB/s, so trips of 100 ms lose it. | A page covers a quarter of what the reader lacks, up to 4 MiB | In `FeedTest` the lag grows without end | It stays under four trips |
| At the peak one round of log is about 280 MB a node, and readers may have 320. Backups took four fifths of that. | Backups get half as much, and a primary keeps three rounds | In `LogRetentionTest` the primaries keep nothing | Three rounds |
| A copy competes with commands | It pauses for 4 s after a late commit | p99 of 60 to 400 ms, on a slower host | 30 to 130 |

The fourth and fifth were found by arithmetic, and not in a run at the peak. One run before the fourth had overloaded nodes that refused an eighth of the orders. Its feed got a fifth of a core, and 16 groups were copied afresh.
The threads that write pages then ran at low priority. That was the wrong way round, since following is cheap and losing the log is dear. Their priority and the page's size changed together, and that overload was not run again.

With every change, a reader that began after about 840,000 orders was current in 25 s, and in 44 s in another run. It then lagged by 151 ms at the median, 293 at the p99 and 538 at most, over 800,000 orders. Most of that is its own pause of 250 ms.
[The copy still lengthens waits](../../bugs/applications/a-copy-lengthens-waits.md). A third of its reading is now one read of a file's index for each row.

**A false alarm.** One run ended with one order of 2.1 million not final in the feed. The lab had stopped the nodes before its reader's last page. With the same seed, that line came 0.7 s after the audit had ended, and no record had gone back.

**A list between two decisions.** Seed 136718834479 listed a key's records between two commands of one entry. That answer was linearizable, but it was the state at no op, and the checker knows only those. A list now seals the open entry, so the checker stays as strict as it was.

## Details at 2.0.0

- A page is usually under 1 MiB, and up to about 5 MiB for a reader that is far behind. Its last line names the primary's `node`, which is the quickest to ask.
- While a feed is in use, each member keeps the latest 160 MiB of its log with a heap of 4 GB, in equal shares for its groups. A restarted node has only what was logged since. A followed feed keeps idle groups awake.
- A copy uses up to about three cores across the cluster. While a group's commits are over 10 ms late, it gets one page in 4 s. Changes are never held back.
- `semel export` pauses for 250 ms when it is current, and exits with 1 if six copies in a row end with 410.
- The outbox keeps a key's version under `v`, and notes on open effects under `f` and `c`.
