# A backlog larger than memory

Status: replaced by [One scheduler for retries and backlog](one-scheduler.md).

## The problem

A service that is down for ten minutes at peak leaves 48 million effects open. They must not be held
in memory, slow any other destination, or hit the service all at once when it returns.

## Spilling is forgetting

A checkpoint already writes every open effect to the store, keyed by destination and sequence. So
spilling writes nothing: after a checkpoint, a lane drops the oldest of its unsent effects beyond a
window and remembers only their range of sequences. Nothing changes an effect that is not in memory, so
the range can be read back at any later checkpoint. A new primary starts with everything stored as one
such range, so take-over and outage share their code, and opening a view does not depend on the backlog.

A single cursor ("everything above N is on disk") was the alternative. It sends strictly oldest first,
so after an outage each new order would wait for the whole backlog. With ranges, new effects, old ones
and retries take turns.

## Stuck effects

Effects that back off, are unknown or have a pending outcome first stayed in memory, and at 16,384 of them
a lane gave no other effect a first attempt. That bounded memory, and broke the rule that a failing effect
never blocks the next: with one call in five failing for ever, service to that destination ended.

| Option | Trouble |
|---|---|
| Spill them as ranges | They lie among closed effects, so each is a range of its own. |
| Remember only the lowest and highest, and sweep the store between | Constant memory, but the store lags the tip, and the receiver could not be told what is closed in between, so its memory would grow instead. |
| A bitmap of their sequences, the *shelf* | Chosen. The backlog quota bounds it. |

A shelved effect leaves memory once a checkpoint has its row. A sweep fetches 1,024 of them every 250 ms
and tries each once. An operator's command fetches the one that it names.

A second block hid behind the first. A new primary counts its first attempt at an inherited effect as a sign
of the service's health. With equal turns, inherited effects that always fail were half of all calls, and
the lane slowed to its probes. New effects now have six turns in eight, which keeps the others under the
quarter at which it slows. Strict priority would starve the backlog of a service that is always at its limit.

## Slowing down and ramping up

| Option | Trouble |
|---|---|
| Back-off for each effect alone | Every new effect still makes its first attempts, so a dead service gets several times the peak. |
| A concurrency window, as in TCP | It doubles each round trip: against a 30 ms service it is wide open in half a second, and it says nothing about the rate of a service that answers 429 at once. |
| A rate, set every 100 ms | Chosen. |

When a quarter of its first attempts fail, a lane slows to the rate of its successes,
or two probes a second. Each step with successes adds a quarter, up to twice the rate of new effects
plus the lane's part of 30,000 a second for the node. Retries never count as failures: otherwise a few
effects that always fail would look like an outage whenever the lane was quiet.

## A rate limit for the cluster

Each group owns an equal part of a destination's limit, and a node pools the parts of the groups that
it leads. That needs no messages and holds through any change of primaries, give or take one call or
10 ms of calls for each node. By itself it wastes the parts of idle *nodes*: one busy key on five nodes would get a
fifth of the limit.

So heartbeats say who wants more, and a node that has been idle for 2 s lends its pool to one neighbour
by name. Letting every busy node simply divide by the busy nodes that it hears would be simpler, but two
that do not hear each other would both spend the same idle part. A lender that needs its pool back waits
700 ms, by when the borrower has heard so or counts it as down. Only neighbours lend, so in a large
cluster one busy node still gets only a part of the limit.
