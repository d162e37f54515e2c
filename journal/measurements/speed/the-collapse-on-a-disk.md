# Why the peak collapsed on a disk

Status: latest.

## The problem

At the peak, four of six runs with data on the disk refused orders, and none of six with data in memory. Most bad spells began 50 to 90 s into the load. In some, calls left 11 to 32 s late, which [no steady overload did](the-price-of-level-12.md).
The suspects were expiry, deletions, discards, the file system's journal and the page cache.

## The disk was full

One spell showed that nothing was slow. Nine orders in ten were refused while 20 cores were idle, no sync was late, and the disk wrote a quarter of its usual bytes. Only a lack of room stops both commands and calls.

The machine had a disk of 32 GiB. The next run there watched its free space:

| | Free |
|---|---|
| Before the run | 18.5 GB |
| While the load ran | 200 MB less each second |
| Seconds 60 to 81 | Still enough. The p99 was 14 to 23 ms. |
| From second 82, when a node first said that it was short | 0.3 to 2.3 GB, and 17% of the run's orders were refused |

A retention of 60 s keeps about 90 s of orders, since a bucket is 16 s wide, the slowest calls hold expiry back, and files go only after a round. So the data is largest just before it levels, at about 4 GB a node.
A folder in memory had a larger limit. The earlier runs recorded no free space. The kind of machine on which most were timed had 80 GB free when it was looked at later, so **a full disk probably does not explain those.** One run of `b3d71c79` there made calls 30 s late with that much room. The two causes below may explain it, and [checkpoints that yielded too much made a third](../../bugs/storage/checkpoints-fall-behind-on-a-starved-host.md).

**The late calls follow.** A node that is short of disk could not spool an answer, so a third party gets only as many calls at once as memory has room for at their largest: about 50 from each group, where the peak needs 500.
Orders that were admitted wait for those calls, and their chains hold expiry back, which keeps the disk full.

This repeats it at a quarter of the peak. It refused 27%, in cycles of four seconds:

    bin/larkfield bench --rate 20000 --groups 16 --warm-up 40 --duration 50 --retention 15s --deadline 7s \
      --sync-delay 2ms --app plain --third-party --tls --disk-cap 400:20000 --disk-size 1

The nodes behaved as [documented](../../../docs/disks.md#when-a-disk-fills), and their status said so. The lab did not, so its summary now has a line `short_of_room`.

## Two more causes

Runs with room enough have collapsed too, after a cold start or while the host withheld cores. The store made those worse in two ways.

| Cause | Evidence | Cure |
|---|---|---|
| Late work was dearer | In a trace, the store took 3.3 to 4 cores while orders were refused, and 1.5 to 2.3 otherwise | [Answers beside their tails](../../decisions/storage/recent-effects-written-once.md) |
| Checkpoints came in bursts, and a growing log was written twice | On a cap of 125 MB/s, one node's log waited 25 ms at the median, and its backlog grew without end | [Even checkpoints](../../decisions/storage/even-checkpoints.md) |

## Wrong guesses

- **Expiry, deletions and discards.** In that trace, the five seconds with the most discards, 446 MB/s, refused nothing. Spells began near expiry only because the data is then largest.
- **The services' ledgers** write 46 MB/s, but are recycled once they are audited.
- **Loops at a limit, or calls that starve.** The first stuck trace had been taken for both.
- **The new trickle.** It did have [a fault under steal](../../decisions/storage/even-checkpoints.md#what-failed), but the stuck runs had no late syncs, and a node that is short of room lifts it.

## What is left

No run has yet held the peak for five minutes on a disk with room. With its customers preloaded, 24 GB was too little from second 119.
A cluster whose data only just outgrows its disks refuses far more than the excess. Its reserve could count as room for answers, and let the calls go on.
