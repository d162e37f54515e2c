# Warm before it leads: a rehearsal, and no cache

Status: partly replaced by [Warming up before the load](warming-up-first.md).

## The problem

After a failure is detected, the protocol needs about 100 ms. Yet at peak a silent node cost 3.6 s, and its return 6.5 to 9 s. Traces showed three causes in the JVM.

1. A restarted node loaded and linked a primary's classes on its event loop, while its first group's clients waited.
2. A node's first fault threw its optimised code away. The compiler leaves out branches that have never run, such as "this peer is down" and "this effect is inherited".
3. A deploy did the first again for the jar, on all nodes at once.

Unless it says otherwise, each figure is one run of the headline set-up at 25,000 orders a second, with 32 groups, on 16 cores of a host whose speed varied. Every such run had a clean audit.
Counts of methods come from `-Xlog:deoptimization`, in the 3 s after the fault. They are steadier than the waits.

## The options

| | Optimised methods that a node loses at its first fault | First silence or pause, ms | Return, ms |
|---|---|---|---|
| Neither | 47 to 152 | 852, 1,057 | |
| The JDK's ahead-of-time cache, trained on the rehearsal | 39 to 55 | 1,794 | 412 |
| A rehearsal of 2,400 orders, on all nodes but one | 24 to 32; that one lost 102 | 762 | |
| **A rehearsal of 1,400 orders** | 15 to 19 | 469 | 338 |

All rows have [less compiling](compiling-less.md). Only the last has the present admission, so its waits are not the rehearsal's gain alone.
In the cache's run one successor was overloaded for 2 s, which was not traced.

**The cache** is in the commit "Train the JDK's ahead-of-time cache on the rehearsal". It gave the smoothest cold start, with no wait over 330 ms, and halved the code that was compiled in vain.
But it holds no compiled code, saved only a second of a start, and took 52 s of CPU to make and 86 MB to keep. It is void after an upgrade of Semel or of the JDK, and absent on a new machine.
Those are when nodes restart, so a node would have needed the rehearsal as well.

**Shadowed traffic** was not built. A backup sees decisions, never commands, so peers would have to keep and send users' requests. Outcome handlers would then run on invented answers.

**The rehearsal** runs three real nodes, a client and a mock service inside the node's JVM. [An earlier one](../design/fewer-mechanisms.md) had made-up ports, so it never reached HTTP, TLS, a fence or the store, and gained little.
It need not get the code optimised. A branch that has run once while its method is profiled stays in every later version, and real traffic then drives the optimiser.

It must never be taken for the real thing. A mock that answered a real node's charge, or a made-up node that confirmed a real command, would lose data.
So it always uses TLS under an authority of its own, on ports that the system chooses, and runs no user's jar.

## When to rehearse

| | |
|---|---|
| At every start | An idle cluster would pay about 10 s of CPU a node. Not built. |
| Once a node gets 400 requests a second | In the benchmark that was second 6 of the climb. On 16 cores, waits then stayed at 1.5 s until second 25. |
| **At 50, with its threads at low priority** | On 32 cores it was over by about second 15, and two climbs to the peak of three had no wait over 450 ms. The third was overloaded for 10 s. |

**It still has a price when a whole cluster starts under load with no cores to spare.** On 16 slow cores, such a start recovered after 26 s without the rehearsal, and not within 32 s with it.
A node that has already served has since stopped preloading its jar, which was part of that.

## A deploy

| | Longest wait, ms |
|---|---|
| Classes load at the first request | 713 |
| **Each node first loads the 1,500 classes nearest to the application's own, and builds its records' codecs** | 242 |

Switching a node's groups one after another would spread what is left, which is the jar's first runs in the interpreter. It was not built, because two jars would then run side by side for longer.

## The ramp, and pre-votes

A cold node asks for one more group whenever its compilers have been quiet for half a second. Pre-votes pass over it only while the present primary is down.
A rank of its own below "healthy" would have been simpler, but the group would then have chosen a lone warm node again and again, even if that could not lead.

A group that has just been taken over now counts at once as a usual one when loops are chosen. Its own work took seconds to show. That was not measured by itself.

## First and later faults

With all of this, two pauses and a deploy were played in one run. The tuned jar got 30,000 orders a second.

| | First pause, ms | Methods lost on each survivor | Later pause, ms | Methods lost | Deploy, ms |
|---|---|---|---|---|---|
| Headline | 500 | 18 to 38 | 401 | 1 to 17 | 146 |
| Tuned | 623 | 28 to 45 | 463 | 4 to 21 | 36 |

So a first fault still costs 100 to 160 ms more than a later one. A rehearsal of 300 orders a second cannot show the branches of full buffers and long queues.

## A rolling restart

In one run of `rolling-restart`, at its 5,000 orders a second, the five stops cost 54 to 77 ms, and four returns 48 to 86. A node was ready after 22 to 23 s.
**The scenario still failed:** during the first return every group stalled for 274 ms, against a limit of 150. The returning node was rehearsing and led nothing, and no node logged a stall.
All nodes shared one disk with other busy programs, which is the first suspect. The rehearsal's own writes are the second. It was not traced, and not run again.

## At the peak

**The targets of 600 and 250 ms are missed there.** These are three runs each of the tuned jar at 80,000 a second, in turn on 32 cores, from which the host took 3 to 13%.

| Longest wait, ms | A first silence | The return |
|---|---|---|
| `29c44fb8` | 7,176; 815; 1,004 | 7,143; 2,343; 4,162 |
| With the rehearsal, and less compiling | 11,338; 717; 1,130 | 9,568; 7,176; 4,162 |

Four nodes could barely carry that load, and in the first pair they could not. The returning node took 21 to 37 s to catch up, on cores that the others needed.
Five of the six runs ended in an overload, and the sixth had one just before its end. Warm code cannot cure that; only a cheaper order can.

## Wrong guesses

- A port that the system had just called free was taken before the made-up node listened on it, in one rehearsal of three. Each port now stays bound throughout.
- The first ramp never ran. A node that had heard no peer yet took the cluster for quiet, and stayed "warm".
- A rehearsal on a node that has been busy for long would do the harm that it should prevent, since it throws the same code away. So it runs once, and early.

## The rehearsal on busy cores

Its test once counted 334 answers among 1,400 orders. We blamed the client's deadline, but a longer one still gave 1,245: starved nodes answer 429 more often than a client repeats.
The made-up clients now repeat those calls and wait for the last ones, and the test wants all 1,400. A real node still gives up on the orders after 45 s.
