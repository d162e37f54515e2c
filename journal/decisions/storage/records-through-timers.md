# Which records a timer hands on

Status: in force.

**Problem.** [A record expired between two timers](../../bugs/applications/record-expires-between-two-timers.md). But a key with a schedule or a poll always has a timer, and its users expect its records to expire.

The two wishes meet in a timer that repeats itself. Take two polls whose first hundred runs are alike and never read a card. One reads it in its next run, and the other never ends. No rule can keep the first card and let the second expire, so a line must be drawn.

| Option | Verdict |
|---|---|
| Hand on everything | A poll keeps its first records for good, and gathers up to 1 KiB of names, each of which it pins again at every run. |
| Hand on, except to a timer of the same name or command | It misses two timers that set each other, and a poll whose outcome handler sets its timer. |
| Stop when a timer's name and command have both fired before | Timers with numbered names would repeat for dozens of rounds, until their names filled 1 KiB. |
| **Stop when a timer's command has fired before** | Chosen. An application has only so many commands, so every endless flow meets that again and again. |

Only the last was built.

**How.** When a timer's command returns, and leaves an outcome handler or another command's timer waiting, its run calls `keep` for each of the timer's names. So pins, late timers and workers need no code of their own. It also keeps `~fired/COMMAND`, which names no record. That mark travels with the other names through effects and timers, so no format changes. A run that finds its own mark hands on none of the older names. During an upgrade, an old primary drops them all, as it always did.

The libraries' own records are not handed on. They never expire, and reading some of them marks a run as chosen by timing.

**Cost,** by count and not timed. Such a run reads each inherited record, and a timer that it sets pins those and the mark. They count toward the run's limits and the chain's 1 KiB of names. A timer that sets only itself, as a schedule's does, or that ends its flow, reads and writes nothing more. A flow that repeats through two timers or through an outcome handler keeps its first records for one more round.

**Left.** A flow that fires one command twice must `keep` in that command what it needs from before. So must a flow whose timers all share one command.
