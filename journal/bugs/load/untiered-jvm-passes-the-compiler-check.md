# A JVM without tiers passed the compiler check

Status: fixed.

**Found by.** A model, reading the fix of [the wrong branch](compiler-takes-the-wrong-branch.md).

**How it showed.** With `-XX:-TieredCompilation -XX:TieredStopAtLevel=1`, `semel node` did not ask for `-XX:-SplitIfBlocks`.

**Cause.** The check guessed that a level below 4 turns the optimising compiler off. Without tiers the JVM ignores the level: `-XX:+CITime` counted 436 methods compiled by C2 under those options. It counted none at level 1 with tiers, or with `-XX:CompilationMode=high-only`.

**Fix.** The level counts only while tiers are on.

**Test.** `RestartTest.aNodeDoesNotStartWithTheOptimisationThatTakesWrongBranches`, whose second case failed without the fix.
