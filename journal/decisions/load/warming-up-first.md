# Warming up before the load

Status: in force.

## The problem

[A cold cluster refused requests as its load climbed](../../bugs/load/cold-start-refuses-requests.md), and some such runs never recovered. A preload hides that, since it warms the nodes.
Three nodes and the lab on 12 cores showed it every time, with a load that climbed to 30,000 orders a second in 20 s. That is harsher than the full size: compiling costs each JVM the same on any machine.

A trace of each loop, and the JVM's logs, showed a chain.

1. **The first request stopped every loop for 0.7 s,** while it loaded and rewrote over 500 classes of the jar. A node loaded those ahead only once its cluster was busy.
2. **The rehearsal began in the same second,** for the same reason. It made keys and started three nodes, all in the interpreter, and took 34 s.
3. Loops that were interpreted and waited for processors looked full, so each node went to five. Each then had a fifth of a processor.
4. The optimising compilers got under a core a node, and finished 30 methods a second.

Deoptimisations were not the cause. A node lost 208 optimised methods in a minute, of about 2,500, and none more than four times. Half were for a branch that had not run yet.

## The options

Each row is one run, with a clean audit. The load offered 300 orders in its second second, 7,500 in the tenth, and 30,000 from the twentieth.

| | Median wait in seconds 2 to 4, ms | First 429, second | Served in second 10 | 20 | 30 |
|---|---|---|---|---|---|
| As it was | 440 to 709 | 1 | 260 | 993 | 2,707 |
| **The rehearsal and the jar's classes at the node's start** | 23 to 36 | 7 | 2,169 | 10,530 | 20,458 |
| That, with six compilers and the JVM's own thresholds | 54 to 155 | 7 | 3,891 | 15,578 | 22,052 |
| That, with one loop a node, on a slower host | 106 to 502 | 2 | 4,005 | 12,579 | 12,461, which is one loop's limit |

An idle node now pays for one rehearsal at each start, about 15 s of CPU at low priority. That was the reason against it, and it is a small price beside the first row.
The rehearsal also has a replication loop now, so that it loads and profiles the code between loops. That was not measured by itself.

## The ahead-of-time cache, with profiles

[An earlier trial](warming-up.md) trained the cache on the rehearsal. This one trained it on a real node, for 36 s of a load that climbed to 15,000 orders a second. The cache was 98 MB, and took 17 s of CPU to assemble.

    -XX:AOTMode=record -XX:AOTConfiguration=node.conf                        # run a node, and stop it
    -XX:AOTMode=create -XX:AOTConfiguration=node.conf -XX:AOTCache=node.aot  # with its options and class path
    -XX:AOTCache=node.aot

| The same climb, with the rehearsal at the start | Median wait in seconds 2 to 4, ms | First 429, second | Served in second 10 | 20 | 30 |
|---|---|---|---|---|---|
| No cache | 14 to 22 | 7 | 3,593 | 12,298 | 23,373 |
| The cache | 10 to 12 | **20** | 6,860 | 27,267 | 30,432 |
| The cache again, straight after the first row | 332 to 647 | 2 | 710 | 6,677 | 21,033 |
| And a third time | 76 to 222 | 2, and the last in 15 | 6,242 | 29,075 | 30,024 |

**Two runs of three served the full rate by second 20, which no run without it did. But two of three began worse.** In those the rehearsal took 38 and 26 s, not 16, and so ran beside the load.
We guess that the compiling which the profiles start at once starves it at its low priority, and that a node with the cache should not rehearse. Other work also shared the machine's caches and memory.
It was not shipped. Each build and JDK needs a cache of its own, and one that is trained on the benchmark's jar would flatter the benchmark.

## At full size

Five nodes climbed to 80,000 orders a second in 20 s, with no preload. The hosts differ, and those of the new build were the worse: they withheld up to 7 cores.

| | Median wait in seconds 1 to 4, ms | Attempts refused in the climb | Orders given up |
|---|---|---|---|
| Before, in three runs on calm hosts | 38 to 196 | 36; 169; 53,000 | 0; 0; 2,400 |
| Before, in the run that found the bug | 164 to 379 | 205,000 | 14,000 |
| After | 11 to 47 | 0 | 0 |
| After, beside ten busy threads | 29 to 47 | 297 | 0 |

Both of the last runs had their data on a slow disk by mistake, and refused from second 27 on, for want of checkpoints. They still admitted on credit.

## A handler that waits for a class

The watchdog charged a run for each tick that found it blocked. Behind a starved thread that was loading a class, that was a second, and the handler was barred for a minute.
A run that waits inside `ClassLoader.loadClass`, or inside the JVM itself, is now excused for up to 10 s. The second case covers another thread's initialiser, and a wait for room in the heap.
No run is excused while any run hangs, since that one may be in the initialiser, and each further key would otherwise hold a loop for 11 s.

Following a lock to its owner, and charging what that one uses, was dropped: the JVM names no owner for an initialiser.
