# Holds, full restarts and silent primaries

Status: in force.

## One mechanism

A destination had a pause flag and an alarm's text, each tested in several places. A restore, a drill, a rollback and a restart would each have added another. They are now one map from a cause to a reason, and each cause
has a scope. One reason at a time would have been smaller, but ending a restore would then end a pause that an operator had set for something else. `resume` and `clear-alarm` stay apart from `release` for the same reason.

## After every member has restarted

[The bug's page](../../bugs/replication/unmarked-snapshot-of-every-node.md) showed that no node can tell a power cut from unmarked snapshots, and concluded that nothing could be done. But a node may wait.

| Option | After a power cut | After snapshots |
|---|---|---|
| Go on, as before | No operator | At-most-once effects and keyed follow-ons act twice |
| Hold at-most-once effects and all follow-ons | Every order in flight waits for an operator | Safe |
| Hold them until the fenced receivers have shown no rollback | No operator | Unsafe: the lost history may have sent a text and called no receiver, and a cluster may have none |
| Hold whole at-most-once destinations | New texts wait too. At 1,250 orders a second in a group, with one text each, the backlog quota refuses orders after 13 minutes. | Safe |
| **Hold only what nothing else protects** | Fenced and keyed effects, their follow-ons and all new commands go on | Safe, but for the limits below |

[Action keys](action-keys.md) protect keyed effects for as long as the provider remembers, which is counted from the last entry before the restart. A fenced receiver protects its own. That leaves at-most-once effects of
earlier commands, and keyed ones after most of a key's lifetime. A clean stop is no evidence, since snapshots are mostly taken of stopped nodes.

The restart is a bit in the view's first entry. The first plan was for the new primary to log it, but it may die before it does, and its successor then hears from members that no longer count as restarted.

A receiver that knows an effect which the log lacks now holds every destination of its group. A receiver that knew a later *view* raised no alarm at all: its destination was only called unreachable, for good. That is proof too,
once a majority has confirmed the present view after the rejection, since a later view of the same log would have had one of them.

**What is left.** Commands after the snapshot are lost, and their retries act again at fenced and at-most-once destinations. So does a keyed call of a forked chain whose body differs, unless a receiver has proved the rollback first.
Only an archive has what would prevent that.

## A former primary that is silent

A node that is [paused just before a write](../../bugs/replication/pause-before-a-write.md) makes its call when it wakes. The harm came when an operator had meanwhile found nothing in the provider's records, and had repeated the effect or given it up.

Refusing while any member is silent would block decisions whenever a backup is down. So a primary logs itself in a third party's record before its first call, and its successor notes the last sequence that it had. It is forgotten once it answers in a later view or
leaves the group, and its call then gets one more `timeout`. A closed connection is not taken for its death, since a proxy or a firewall can close one too. The price is that a killed primary must be started or removed before its unknown effects can be decided.

**Tests.** `HoldsTest`, `FullRestartTest`, `SilentPrimaryTest`. In the simulator `RestartHolds` and `OperatorInformed`, with mistakes 24d and 26k.

## As built in 2.0.0

After every member has restarted:

**It holds effects that could be repeats.** Those are the unsent at-most-once effects of earlier commands, and keyed ones if four fifths of `key-lifetime` have passed since the nodes stopped, if their [address or account](../../../docs/idempotency-keys.md#where-a-key-is-valid) has changed since then, or if their [operation takes no key](../../../docs/destinations.md#providers). That includes their follow-ons, the effects of those commands' messages, and those of timers that may have been due before the restart. Withdrawals wait too. All other effects go on. A keyed one that is refused waits too, since a lost call could be the reason. Only a replay is final at once, and a refusal that a preset knows with the status 402 or 2xx, such as a declined card. Any other refusal is logged, and the release makes it the outcome with no further call.

An operator's decisions:

Without `--expect`, `resolve --succeeded` applies only to an unknown effect. `resolve --refused` then applies only to one whose every attempt was turned away, as with a 429 or a 403. It does need `--expect` after a restart of all nodes, when a lost history may have made the call. It also does if the effect got a 403 after it was shown as not having acted, or if it may have acted and has since been through a fail-over or waited on disk.

The wait of `timeout` follows a broken connection, a timeout or a doubtful reply. Of the 4xx replies, only 408, 409 and 499 count.
