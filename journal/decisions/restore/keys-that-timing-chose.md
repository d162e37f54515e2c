# A key that timing chose is never trusted

Status: in force.

**Problem.** After a restore or a restart of every member, a keyed call was sent without an operator if its key would [recur](action-keys.md) in the lost history. A signal, a saga and a workflow go on in whichever chain comes last, a schedule skips times by the clock, and an outcome's run may be named by its effect's ID. None of that shows in a key. A restart had no test at all.

**Decision.** One test, `EffectRow.hasTrustedKey`, serves both. It fails for a forked chain's generated key, and for one that is tagged.

- A run that may have a twin, and touches a record of a signal, a saga, a workflow or a schedule, tags its effects. Their follow-ons, messages and timers inherit the tag for as long as they may have twins.
- A stored call is tagged if the run that stored it may have a twin, and its name is generated. A user's `once` name is still trusted.
- After a restart the test applies only to calls that were emitted since. An earlier one is the same row in both histories.
- A wait that a run with a twin has opened passes that doubt to the run that ends it, however late. In the lost history its value may have come first. The doubt goes to no later wait.
- A schedule's run draws its keys from its key, its schedule and its time. Holding its call was not enough, since a repeat keeps the key.
- An effect that was stored after the last restore, by a run with no twin, has none, and nor has its chain. The ledger tells named calls apart by their names.

| Option | Verdict |
|---|---|
| Count such a chain as forked, as [the first fix](../../bugs/restore/workflow-captures-twice.md) did | A fork puts bodies into hashes. So holding a call changed its key, and a provider could no longer recognise an operator's mistaken repeat. It needed `stable-names`, and missed restarts. |
| Tag in every run, twin or not | Every order would store a field that only a lost history gives a meaning. |
| Tag only the run that ends a saga | Fewer calls are held, but a step's handler can ask `openSteps`, and so go on in whichever chain is last. |
| Draw a number for every effect with a handler, so that no run is named by an ID | It costs every order a hash for each effect. |
| Say in the origin whether its name is sure | A worker's origin is drawn before its run, and older workers' would not say. |
| Trust a schedule's keys, now that they follow from the time | A history below level 13 drew others. |
| Give a run its wait's doubt when its decision is written | Its origins have been given out by then, so a queued call escaped. The run starts afresh instead, once. |

**Cost.** Operators get more held calls. After a power cut, the keyed calls of workflows, sagas, sequences, schedules and forked chains that were under way wait for `release --all`, as at-most-once calls always did. After a restore to an earlier time, a call that was queued by the outcome of a fenced or at-most-once call becomes unknown, since its name differs from the dropped one's. It used to take the outcome of any equal call. A run with no twin pays two tests of a field, and one of a prefix for each timer that it changes.

The tags and a schedule's new keys need feature level 13. A scheduled run that a lost history made below that level has another key when it is made again, and is held.

**Tests.** `SwappedRunsTest` and `QueuedAfterARestoreTest`, with the planted mistakes 85l to 85n.
