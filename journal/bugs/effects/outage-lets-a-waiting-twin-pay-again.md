# A short outage let a waiting call pay again

Status: fixed.

**Found by** a model that tested from outside. A call had outwaited the claim of an equal one. The key's group was away for 3 s when its turn came, and it was then sent.

**Cause.** An unanswered claim was tried in the form of level 7, which has no [age](../../decisions/effects/keys-as-of-emission.md). The group took it for a new action's.

**Fix.** At level 9 a group refuses that form for a key that an earlier action has used, and the effect asks again. An outage [no longer leads to that form](../../decisions/effects/doubt-belongs-to-the-action.md) at all.

**Cost.** A level 7 primary that uses such a key at a level 9 group waits for its own upgrade.

**Test.** `SharedKeyAgeTest.anOutageOfTheKeysGroupDoesNotMakeAWaitingEffectYoung`.
