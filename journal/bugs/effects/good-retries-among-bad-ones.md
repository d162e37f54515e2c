# Retries that would succeed starved among those that fail

Status: fixed.

**Fixed** by [owing each failed effect a call in every round](../../decisions/effects/all-calls-alike.md), and tested by `FailingBacklogTest.eachOfThousandsThatFailGetsACallInEveryRound`. The rest of this page is about a first, partial fix, whose last guess was right.

A model found it by [running older fault scripts on level 6](../../measurements/checks/checking-level-6.md). No release had it.

A provider answers 429 for two accounts, which get a fifth of the calls. Traffic ends with 22,000 effects failing, and the smaller account, with 2,000 of them, opens again. All runs shared a very busy machine.

| Build | The 2,000 | Failed calls a second |
|---|---|---|
| f4311948 | Done within about a minute | Several hundred |
| With [the window](../../decisions/effects/one-window.md) | 1,923 left after 100 s, which is hours in all | 9 |
| With this fix | 197 left after 100 s, and going at 46 a second. The script allows none, so it still fails. | 330 |

`WindowTest.aFewAnsweredRetriesAmongManyThatFailAreNoSignOfALimit` has a case for each of two causes.

- One answered retry ended all suspicion of the effects. The next failures then counted as a limit, and cost far more than the answer had earned.
- Sixteen failed first attempts in a row make new effects need slots, until no call has waited for 2 s. With 22,000 retries that never comes, and suspects got no slots of their own meanwhile.

Suspects now keep their 256 slots from the time that answers excuse them until a first attempt fails with no excuse.

| Also tried | Result |
|---|---|
| Let an answered retry only lower the suspicion | 84 were left, but `FailingBacklogTest.badEffectsDoNotHideALimit` got 16 times a true limit |
| Keep the slots through 64 failed first attempts | The same curve, so it was left out |
| Show the fault in `ModelCluster` | It never did, probably because it retries in order of arrival, where a node takes the fewest attempts first |

All three fixes slowed to under 10 a second from the 20th second to the 60th. We guess that young retries then use up their five attempts ahead of old ones, and have not traced it.
