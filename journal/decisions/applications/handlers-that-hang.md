# Handlers that hang

Status: partly replaced by [Every handler on the loop](handlers-on-the-loop.md).

The helper threads that this entry chose are gone: see [every handler on the loop](handlers-on-the-loop.md).

## The problem

Handlers run on the event loop that owns their group. One that never returns stops every group on
that loop. Fail-over makes it worse: the client retries at the next primary, which hangs too, and
after three nodes those groups have no majority. Java 25 cannot stop a thread from outside.

## Options

The figures are for the five handler runs of an order in Larkfield's first version, JSON included,
called in a loop with no engine. Each is the range over three one-second samples, on a 32-core
machine shared with other work (load average about 25), so only large differences mean anything.

| Option | µs an order | Stops |
|---|---|---|
| No guard | 16.5 to 16.7 | nothing |
| A watchdog that interrupts (not measured alone) | | sleeping, most waits |
| That, and a check at each method's start and backward jump, added at class load | 9.9 to 15.1 | also loops and recursion |
| Each run on a helper thread while the loop waits | 211 to 464 | everything, by leaving the thread behind |

The checks cost less than this measurement can see. Helper threads cost more than the whole budget
for an order, but they are the only answer to a socket read, a monitor or a regular expression: the
JDK's classes get no checks, and those ignore interrupts.

Considered and not built: halting the node, which the retry turns into halting all five; and telling
the other nodes which handler hung, which needs a protocol and still loses the first node.

## Decision

Both, chosen for each jar. Its constant pools are read at start. If it calls only parts of the JDK
that are known to be harmless, its handlers run on the loop with checks; otherwise on helper
threads. Larkfield and the tickets example use nothing else; Jackson, Guava, picocli and Kotlin's
standard library all do. Rewriting left every class of jackson-core, Bouncy Castle, picocli,
Kotlin's library and commons-lang loadable (7,331 classes).

- The limit is 1 s of computing or waiting, counted in the watchdog's own ticks, so a paused process
  blames nobody. It is that long because a first run loads classes.
- Stopping a run is not enough, since every retry would cost the loop another second. A key on which
  a handler hung is barred for a minute, and all keys after three hangs. Barring all keys at the
  first hang would let one bad input stop every order.
- Binding happens inside the guard. The first plan wrapped only the handler, which left out the
  input's constructor, where validation (and so regular expressions) usually is.

Five nodes, 64 groups, about 450 commands a second, and a spinning command sent ten times, to each
node in turn: one hang, no view change, no other command failed, and 46 waited more than 200 ms
(1,124 ms at most).

## What is left

A harmless-looking call can still be long (`BigInteger.pow`, a stream over a huge range with no code
of the jar's in it). It is logged and its key is barred, but the loop waits for it. Applications on
the node's own class path get the watchdog and no checks.
