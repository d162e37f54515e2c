# Checking restores and deploys from outside

Status: latest.

A model that had written none of the code recorded what two clients, an operator and four services sent and got while five nodes failed under load, and judged that record
by [the promises](../../../docs/guarantees.md). Its program is kept out of the repository. **It found no loss, no double action and no wrong answer, and no node halted.** It found [one stall](#a-restored-group-waits-for-the-old-lease).

## The promises

P1 to P8 have [rules as before](third-outside-check.md#the-promises-and-their-rules). The program needed three of the changelog's upgrade steps: a `provider`, keys that are UUIDs, and an operator who releases holds. These rules are new:

| Promise | The record fails if |
|---|---|
| A reply that matches no rule is no verdict | A gateway's made-up 200, 402 or 422 becomes an outcome |
| A drawn key names one action | It is no UUID, serves two effects, or differs between attempts, also across a restore |
| A reservation takes two calls | Such an effect acts twice, never, or under an old view |
| A restart of every member holds at-most-once effects | One of an earlier command is first sent before its group's `release` |
| A restore holds every call | A service gets more than a probe before the `release` |
| One entry switches a group's jar | The jar goes back, by time or by `op`; an old one runs after `semel deploy` succeeded; or one runs after it said that nothing was deployed |
| Nothing leaves before it is archived | An effect of a command that was sent while the archive was frozen arrives before the thaw |
| The archive is whole | `semel backup status`, `semel backup verify` or `semel restore` fails |
| A restore is like a fail-over | It loses more than the tail of a group's log, or a command over 20 s old, or any other rule breaks across it |

After a restore the clients repeat every command. A group's lost tail starts after the last command that gets its first answer again, and answers from that tail count as never given.
Nothing that a service saw is taken out of the record, so a lost command that had acted shows as an effect with two IDs, or with no cause.

## The runs

Each node had its own network namespace and ext4 disk, and all shared four cores. "All" draws from kills, power cuts, pauses, splits, bad disks, clock jumps, changes of members, failing services and deploys.

| Seed | Faults | Archive | Commands applied | Effects due | Deploys | Answered commands that the restore lost |
|---|---|---|---|---|---|---|
| 9001 | Services, deploys | Frozen at times, then restored | 4,467 | 3,762 | 1 | 302 |
| 9002 | All | Frozen at times | 13,861 | 11,252 | 4 | |
| 9005 | All, twice as often | Frozen at times, then restored | 10,799 | 9,108 | 4 | 57 |
| 9006 | A slow receiver | Restored | 739 | 649 | | 13 |
| 9000 | All, with TLS | None | 14,233 | 12,037 | 3 | |
| 9001 | All but changes of members, twice as often | Frozen at times | 17,162 | 14,060 | 6 | |
| 9002 | Kills of one and of all, power cuts, pauses, isolation, empty disks, services, deploys | Frozen at times, then restored | 11,794 | 10,775 | 4 | 0 |
| 9003 | Kills and deploys, with TLS | None | 2,883 | 2,461 | 3 | |

A restore followed the destruction of every node under load. Some seeds freeze the archive for up to 1.5 s before that, or cut nodes off, to lose more. The first three runs came before the commit "Draw new keys for a command that runs again after its record has gone", and the rest after it.

The simulator was clean on 600 seeds from 341218414451, on 100 from 9000, and on eight that had failed before: 243, 331, 639, 1635, 2841, 3717, 277631038172 and 984272038962.

## The checks can fail

With the archive put back by a few seconds before the restore, which no promise covers, six rules failed: 197 effects acted twice, and 285 had two IDs. Each of 28 errors that were planted in a clean record was caught by its rule.

## A restored group waits for the old lease

The manual said that a restored cluster serves at once. In run 9005 one group of eight answered nothing for 18 s after its nodes were up, not even its `release`.
A fenced receiver had been paused for 4 s earlier in that run, and 18 s is a lease of 16 s and a ninth. Run 9006 tested that guess with a receiver that took up to 3.5 s just before the end: five groups waited 6 to 12 s, and one 28 s.

It is [the known wait for a long lease](../../bugs/effects/slow-receiver-delays-a-new-view.md), but the receiver need not hang, since the restore's hold stops the fence that would end the wait. The manual now says so, and the code is unchanged.

## The check's own mistake

The first run of seed 9003 never drained, and was stopped: some effects stayed "in progress at the receiver". The model's receiver listed reservations that had not begun in `taken`, which
[the protocol](../../../docs/fenced-protocol.md#control-calls) says to leave out. The receiver was mended, and the run repeated with the same seed and options.

## Not covered

Restores to an earlier time, drills, imports, buckets, an old cluster that survives, `effects-wait = false`, rollbacks, the payment presets, two effects with one chosen key, upgrades, full disks, the Java client and receivers, and peak load.
