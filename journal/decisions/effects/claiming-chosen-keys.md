# Claiming chosen keys, and knowing whose they are

Status: replaced by [An action belongs to one key, and is emitted once](emitting-an-action-once.md).

## Two calls with one key

A black-box script gave a refund the key of its charge. The provider replayed the charge's answer, so the refund "succeeded" and refunded nothing. In a double click, the second call met "in progress" as a 422,
which read as a refusal of a card that was charged. The likeliest such mistake is a key like `order-7`, which two customers share, and they are in different groups 63 times in 64.

| Option | Why not |
|---|---|
| A row for each key, in the emitting group | It can refuse the command at once, and costs one row. It misses other groups. |
| Add a hash of the application key, or of the call, to the key | The manual says that a key is sent as it is. A retry across the upgrade would get another key, and one action from two application keys would act twice. |
| Take a replay on a first attempt as the sign | Many providers mark none, and after a restore such a replay is just what is wanted. |
| **A row in the group that the key's hash picks, claimed before each attempt** | Chosen |

Only the last was built, since the others leave a false outcome. A claim travels on the nodes' own connections, and is safe to repeat. It holds no answer: equal calls share an outcome because both are put in doubt, and the
rules for doubt already wait for the provider's replay.

- **A different call becomes unknown, not refused.** It may be the same action with a new time in its body. A refusal would then cancel an order that was paid.
- **The first claimant can reach the provider second.** So an effect that gets a refusal claims once more before believing it.
- **Claims are addressed to nodes, not disks.** The first version sent them only to nodes that it heard. Nodes that share no group exchange no heartbeats, and the simulator found a claim that waited for ever.
- **Nodes pass a claim on, and do not redirect it.** With redirects, five seeds left two groups with majorities whose primaries could reach each other only through a third node. A group that is wholly cut off from the key's group still waits.
- **The scope is the provider's origin,** since two destinations often share one account. Two accounts at one origin cause a false alarm, which `repeat` overrides.

A claim costs its call one more commit, at another group. These are times until a command had settled, with drawn and chosen keys in turn: three nodes, eight groups and a Python provider, on four busy cores. The cost at peak load was not measured.

| Effects of a command | Commands | Drawn keys: median, worst | Chosen keys: median, worst |
|---|---|---|---|
| 1 | 150 | 12.6 ms, 28 ms | 16.5 ms, 52 ms |
| 64 | 40 | 31.9 ms, 49 ms | 40.7 ms, 110 ms |

The worst times leave out the first five commands.

Drawn keys need no claim, and now survive a restore, so few effects have a reason to pay this.

## Another account at the same address

Another script replaced a token file by another account's while a charge was in doubt, and the card was charged in both. Credentials had been left out of a key's address on purpose, because tokens rotate.
That was a guess in the unsafe direction. Now they count, unless `account` says what they stand for.

The hash is appended to the address that marks and destination records already hold, so it needed no new field, and a restore sees it too. It has 32 bits and is salted with the group's secret. The salt is in the
same log, so a weak password can still be tested against it. A file may change between the check and the write, so the call's deadline also compares the account.

**Tests.** `ChosenKeyTest`, `AccountChangeTest`. In the simulator, mistakes 25d and 25e.
