# Stuck effects, limited services and large backlogs

Status: partly replaced by [One window in place of the controllers of rates](one-window.md).

Times and counts are from one busy machine. The models are `AdaptiveRateTest` and `HoldUpTest`.

## One rate for a node

Each group had its own rate, and slowed only after eight of its own failures. A quiet group seldom saw
eight before one success made it speed up again. On three real nodes with 64 groups, 300 effects a second
and a service that takes 150, release 1.0.0 made 5.6 times as many calls as the limit. Now it is 1.16,
and the service stays fully used in both.

The groups of a node now share one rate for each address. They report counts once a tick, so a call to a
healthy service takes no lock. Permits go out by tickets, because the first group to tick would empty a
shared bucket, and booked times would outlive a change of rate.
The rate outlives a view, so it is forgotten after 2 s without work: a node that was cut off must not take
its groups back at the pace of probes.

Calls as a multiple of the limit, in the model of five nodes and 64 groups:

| Growth after a slow-down | 50 a second | 200 | 2,000 |
|---|---|---|---|
| Slow up to 1.6 times the shown limit, or for 10 s | 1.62 | 1.52 | 1.08 |
| Slow until no call has failed for 5 s, by 0.5% a success | 1.50 | 1.22 | 1.05 |
| The same, by a fixed part a step, and halving at most (chosen; the model's nodes no longer tick in step) | 1.42 | 1.19 | 1.12 |

Growth for each success let the largest node take everything while the others fell to their probes. The
shares are still uneven. At ten calls a second for each node the result stays above 1.3, since a quarter
of calls must fail before a node slows. A lower threshold was not tried: one effect in five that always
fails would then slow all the others.

## Stuck effects

There were four ways to hold up a new effect, and each has its own cure.

| Cause | Cure |
|---|---|
| Two replies with `Retry-After` held the whole queue. | It holds only its own effect. The shared rate protects the service. |
| After a slow-down, 300 failing effects stood in line at two a second. | While calls are scarce the newest go first, and keys that have just failed are passed over. The oldest keeps one turn in eight. |
| Calls that hang took every slot, and then their retries did. | Retries get half of the slots, and an eighth is a reserve that new effects use one at a time. It costs a saturated destination up to an eighth of its concurrency. |
| Slow growth, meant for a limited service, took failing effects for a limit. | Growth is slow only if recent effects of sound keys fail too. |

The last was a fault of the new rate: with it, 7 of the 9 cases in `HoldUpTest` failed. Counting an effect
as recent for 1 s was too short, because at two probes a second it can wait 1.5 s for its turn; 3 s passes.

A queue for each key was the other option. It would add a lookup and an object to every healthy effect, and
spilling needs new effects in order of sequence. It was not built.

## Memory in bytes

The windows counted effects, so a take-over could read 16,384 of 250 KB. Each destination now has a part of
the node's budget. Half goes to whoever uses it first, so that one hot group is not held to a small share.
The rest is divided among the groups, so that each can always go on. Reads, calls in flight, retries and
unknown effects all count, and an operator's list drops each body as it reads it. Effects that no checkpoint
has stored cannot leave memory, so only the checkpoint's own trigger bounds those.

## Calls that may still be running

A gateway's 504 made an effect unknown at once, and an operator could repeat it while the provider was still
working. `repeat` and `resolve` now wait for `timeout` from the start of that call. Showing the effect as in
flight meanwhile would have hidden the failure from alerts. Holding it after a 4xx too would have kept an
operator from giving up an effect that the provider rejects for good.

A planned hand-over now waits up to 3 s for at-most-once calls. With calls of 300 ms, a rolling restart of
three nodes left none of 568 effects unknown, and each stop took 1.5 to 2.1 s.

## The bound was too tight for one hot group

The full `in-doubt` scenario then failed: its services never came to hold 200,000 replies. One group could use only half of a
destination's part, about 60,000 calls, while the other groups' halves stood empty. The short scenario is too small to show that.
Calls in flight may now use the whole part. If the other groups then fill their own shares too, the part is exceeded by up to half.
