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
