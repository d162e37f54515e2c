# One budget of memory and file descriptors

Status: in force.

In release 1.0.0 every limit on input was for one connection, and none was for the node. Seventy HTTP/2 connections with
unfinished bodies ran a 4 GB heap out in 7 s. Two that asked for a 256 KiB record and did not read took the node that
they were forwarded to past 6 GiB. Idle connections locked out `/healthz`, and halted a node that had 1,024 file
descriptors. Six fixed sizes in three modules came to 2.8 GB, whatever the heap.

## Choices

Only the chosen options were built, so the others have reasons and no figures.

| Question | Chosen | Not chosen |
|---|---|---|
| Where to count | A plain counter for each loop, with an equal part of the memory | One atomic for the node, which every request would contend for. The price is that a loop cannot borrow from another. |
| Who is refused | A connection may hold no more than is still free | First come, first served lets one client take all. A fixed share of 10,000 is 26 KiB, too little for one HTTP/2 client. |
| An answer, whose size is not known beforehand | One that does not fit is replaced by a refusal | Reserving the largest size, 1 MiB, would allow 256 open requests. Closing the fullest connection would hit the one that another node forwards all its clients on. |
| Slow clients | They lose their memory after 2 to 3 s, and only while someone is being refused | A fixed deadline would break slow clients that harm nobody. |
| Too many connections | An idle one makes way, and a few spares carry refusals and health checks | A second port for `/healthz` would say that a node is well while no client can reach it. |
| A smaller heap | Every size shrinks in proportion to the heap above 256 MiB | Parts that borrow from one pool would use memory better, but each would need a way to give it back. |

The primary needed a limit of its own. A read writes nothing, so 8,192 answers of 256 KiB could wait for one round of
confirmation. They now count against a limit as large as that of the uncommitted log.

## What went wrong on the way

- **"No more than is still free" is fair only while memory keeps coming back.** 120 connections with
  `?wait=settled` and a dead destination each took half of what was left, and kept it. A bystander then had all of its
  449 requests refused. Requests that wait for effects now stay out of the reserved quarter, as large ones do.
- **Output was first judged when it was written, not when it was flushed.** That reset clients that did read.
- **A 32 KiB buffer held only one 16 KiB frame,** because of the frame's header, so a large answer took twice its size.
- **A flood of connections displaced the health check** before its request had been read: 6 of 45 got 429. Closing
  the oldest unused connection, and not the oldest spare, made that none of 36.
- **One node died of a crash of the JVM itself,** in one of five runs: a bad class pointer just after a collection,
  with Temurin 25.0.3, generational Shenandoah and compact object headers. Its cause was not found.

## Results

Three nodes with 1 GB heaps, one loop each and 8 groups, on one machine that other work kept at a load of 60 to 130.
Each input lasted 10 s, one after another. The bystander sent small commands to the same node on an open connection.
`/healthz` was asked on new connections and given 1 s. No node ran out of memory, and none passed 1.6 GB resident.

| Input | Bystander's commands served | Health checks answered in time |
|---|---|---|
| 70 HTTP/2 connections with unfinished bodies | 293 of 293 | 41 of 41 |
| 2 that do not read a 256 KiB record | 158 of 162 | 43 of 43, and 38 of 39 at the primary |
| 9,000 slow HTTP/1.1 bodies | 393 of 393 | 13 of 17 |
| 10,100 idle connections | 406 of 406 | 44 of 44 |
| 5,000 connections that send 256 KiB commands without pause | 30 of 40 | None of 7 |
| 120 connections that send a million `?wait=settled` | None of 3 within 5 s | None of 7 |

The last two are short of processor time, which this budget does not share out; [turns](floods.md) now do. What the counting costs an ordinary
request was not measured.

Five nodes with 1 GB heaps also ran `bin/larkfield bench --rate 40000` for a minute. None died, the audit was clean, and
19,334 orders a second settled. With the default heap 30,050 did, over 40 s. The machine's load reached 84 and 118 in
the two runs, so they show that a small heap survives overload, and not how much slower it is.
