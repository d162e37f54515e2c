# Guarding handlers by public means

Status: partly replaced by [Replacing a stuck loop's thread](replacing-a-stuck-thread.md).

The present design is in [replacing a stuck loop's thread](replacing-a-stuck-thread.md).

This replaces the virtual thread of [leaving a stuck handler behind](handlers-left-behind.md), and the rule in
[every handler on the loop](handlers-on-the-loop.md) that a second restart bars every key.

## The problems

A review's scripts showed five faults, and its reader objected to a sixth thing.

| Fault | Cause |
|---|---|
| A parallel stream committed 33 of 40 effects | The write set had no lock and no owner |
| A class stayed broken after a slow initialiser | The stop was thrown inside it |
| An exception whose `getMessage` throws halted three nodes | The loop gave it to the logger, outside the guard |
| Two bad orders barred a command for everyone | Bars from two processes meant every key |
| `1e-99999999` halted a node | A `BigDecimal` had no bound on its exponent; see [one binder](../values/one-binder.md) |
| A private JDK constructor, and `--add-opens` | The JDK has no public way to choose a virtual thread's carrier |

## Decisions

**Records belong to one thread.** A lock alone would let other threads use them. But a parallel stream rethrows its first failure while other
lines still run, so a handler that catches that would commit whichever had finished. Any use from another thread now fails the run, whatever is caught.
The first version called `Thread.currentThread` in the engine, which the architecture test rightly refused. The guard and the test kit now supply that check.
Each use also holds the write set's lock. That replaced reading a stuck thread's stack to guess whether it was inside the engine, so every run on a spare thread can be left behind.

**A run that comes to a wait is abandoned, and starts afresh on a spare thread.** These options were weighed, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| For how long does the handler stay there? | For ever after any marked call; or for 20 quiet runs | Both. Libraries open resources in their first runs, so a mark during the trial only begins the trial again. After a run was abandoned it is for ever, since an error thrown through a library should be rare. |
| `Lock.lock` | Mark every call; or try it first | Try for 50 ms. Caches lock on every use, and would never run on the loop. |
| Monitors | Mark them; or leave them | Leave them. A monitor cannot be tried, and Jackson enters one whenever it meets a new type. **This is a step back:** a monitor that is held for 3 s now halts a node, where the virtual thread was left behind. |
| A pooled socket, which is read with no marked call | Abandon the run at the read; or close the socket at the stop | Close it. Abandoning between a request and its reply would hand the next user that reply. |

**Nothing is stopped in a static initialiser.** Leaving out the stop points of `<clinit>` is not enough: the methods that it calls have their own, and an interrupt
breaks a sleeping initialiser just as well. A stop point that is about to throw looks at its stack first, and the watchdog does so before it interrupts.
The stop point then takes the cancellation back until the next tick, or the initialiser would walk its stack at every jump. The price is that an initialiser which never ends cannot be stopped.

**Exceptions are copied inside the guard,** as text and stack frames, with bounds on length and on causes.

**A handler with a bar stays on spare threads on every node.** The old rule barred every key to keep a handler from halting nodes without end. A spare thread does
that too, and serves the other keys. Every key is still barred at eight bars, since each may keep a thread and a core. The minute's quarantine of every key
went from three hangs to eight for the same reason, so a handler that always hangs now costs a loop 8 s a minute instead of 3.

## What is left

- The first order that sticks inside the JDK still halts one node.
- Eight bad keys still bar a handler for all. Status and an alert now say so. The minute's quarantine shows only as failed requests and in the log.
- A lock or a socket that is called through a jar's own subclass or a method reference is not replaced, and neither is a write to a full socket.
