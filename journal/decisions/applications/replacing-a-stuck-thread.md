# Replacing a stuck loop's thread

Status: in force.

This replaces the spare thread, and the bars that nodes exchanged in [every handler on the loop](handlers-on-the-loop.md).

## The problem

To keep [a stuck handler from halting nodes](../../bugs/applications/stuck-handler-halts-nodes.md), each run of a jar was handed to a spare thread while its loop spun. Nothing priced that.
At peak the plain Larkfield then settled 21,000 to 27,000 orders a second, where `e92b62ad` had settled 80,000. A profile gave the hand-offs 293 of an order's 821 µs.

## Options

| Option | Verdict |
|---|---|
| A spare thread for each run | The loser, as of `2521bc68`. An experiment took five nodes from 709 µs an order to 468 by removing it alone. |
| One hand-off for each turn | Not built. The loop would still wake a thread and lose its caches 500 times a second. A stuck turn needs the same repair as below. |
| A virtual thread that the loop carries | [Tried before](handlers-left-behind.md). It needs a private constructor, and a computation in the JDK holds the carrier. |
| Run on the loop, and replace its thread | Chosen |

`testing/primary-cost/run` gave these for the plain jar, with the builds taking turns on four cores of a busy, slow host:

| Build | µs that an order holds its loop |
|---|---|
| Spare thread, which is kept busy as well | 192 |
| On the loop | 145 |
| Also with the closed set of stored types | 91 |
| The tuned jar, in that build | 52 |

## How it stays safe

A new thread was once rejected because "the stuck stack is in the middle of a turn and of Netty's read". Each part of that needed an answer.

**Handlers run in one place.** We believed that they already ran only at the end of a turn. They did not: a hand-over, a reconfiguration and an operator's `resolve` ran them from ticks and tasks,
which a socket's read can run. A planned end of a view now waits for the next seal. `resolve` queues the outcome if its effect had to be fetched. `Turn` halts the node if a handler runs anywhere else, so any test finds such a place.

**What follows a run is not on the stack.** `Turn` keeps those steps: to answer the client or postpone the outcome, to release pinned rows, to note what is left. The new thread calls the same task again, which does them and seals what the turn had decided.
It runs no further handler first. Otherwise a queue of bad keys would keep the loop from its sockets for 1.25 s each.

**The engine is whole wherever a handler can stick.** A run enters the engine by one compare-and-set, and the watchdog leaves it behind by another, so only one of them wins. None of the application's code runs in between.
That replaced the write set's lock. Binding and an exception's methods run inside the guard, as before.

**A thread that wakes ends, and runs none of its loop's code.**

| Option | Verdict |
|---|---|
| Park it for ever | A handler that sometimes blocks for two seconds would leak a thread each time, with the primary that its frames refer to. |
| Throw an `Error`, and test a flag in every `catch` | Each later `catch` would have to remember the flag. |
| Throw a direct subclass of `Throwable` | Chosen. It passes every `catch` of an exception or an error. |

It is thrown once the run's own frames have ended, which touch only that run. Only a `finally`, a monitor or a catch of `Throwable` could see it. Wherever a handler sticks in the simulator, that reads the class files of its stack and fails if it finds one.
Netty shuts a loop down when the thread that it started returns, so that one thread waits for the loop's end instead.

**Interrupts.** An interrupt closes a `FileChannel` for all threads. The watchdog sends none while a run is in the store, but an application can interrupt the loop whenever it likes. So `FileDisk` now reopens the file and repeats the call, and the loop clears the flag before it sleeps.

## Bars in the log

Bars avoided the log because "the stuck loop is the one that runs that log". The loop now survives, so a bar is a row, and commits before the client hears of the failure. The minute's quarantine after a stopped run is the same row with an end.
That replaced the mergeable list, its exchange and its file, and a new primary no longer repeats a hang.

| Price | Why it is accepted |
|---|---|
| A primary that dies within the commit loses its bar | The next one sticks once, and halts no more than the first did. |
| A group with no primary cannot list or lift | It runs no handler either. |
| Bars of level 4 are not carried over | The same single hang bars them again. |
| A node must still tell a group that has moved when its run has ended | It asks once a second, only while it holds such a run. |

[Eight stuck runs still close a handler](../../bugs/applications/stuck-runs-keep-their-threads.md).

## Tests

The simulator leaves runs behind after they have decided everything, among other requests, after fetches and during hand-overs. Its three planted mistakes, `60a` to `60c`, were caught by seeds 17, 23 and 1.
`StuckHandlerTest` sticks real nodes in a query, an input's constructor, an exception's message, native code and the JDK, while it counts on other keys.
