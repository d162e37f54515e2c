# Compiled code took the wrong side of an if

Status: fixed.

**Found by** a model, from two engine tests that failed once in a whole run and passed alone.

**How it showed.** Jackson threw `ArrayIndexOutOfBoundsException` for an empty reply, on a line that it reaches only if the reply has four bytes. The first guess was a bug
in Jackson or in the new reply rules. But three million parses of empty and seven-byte replies passed. It takes many replies of two bytes, such as `{}`, and then an empty one.

**Cause.** Temurin 25.0.3's optimising compiler. The symptoms match [JDK-8376400](https://github.com/openjdk/jdk/pull/30677), in which two comparisons are folded into one, and the
interpreter resumes in the wrong branch when the compiled code is left. That match was not proved with a fixed JDK. Any code can be hit, and it need not throw.

| JVM options, with eight runs under each of three set-ups | Runs with a wrong branch |
|---|---|
| None | 24 of 24 |
| `-XX:-OptimizeUnstableIf` | 24 of 24 |
| **`-XX:-SplitIfBlocks`** | 0 of 24 |

**Fix.** Nodes, the other commands and the tests run with that option. Skipping the parser for an empty reply would have mended only the one place that showed.
Whether this explains [the crashes under a backlog](jvm-crashed-under-a-backlog.md) is not known.

**Missed at first.** A model later found that `semel dev` started its nodes without the option, as would any launcher of a user's own. `semel dev` now passes it, and a node whose optimising compiler is on refuses to start without it (`RestartTest`). Semel cannot set it for programs that use its client or receiver libraries.

**Cost.** Within the noise of `testing/primary-cost/run` on a busy machine: two JVMs with the option took 1.04 and 1.03, and two without it 1.00 and 1.04.

**Test.** `CompiledBranchTest`, whose program failed three times of three without the option.
