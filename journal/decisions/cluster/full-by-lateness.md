# A node is full when its work stays late

Status: in force.

## The problem

Five nodes ran on virtual machines of 8 cores, with even keys and a rate that rose from 60,000 orders a second. One machine's host withheld 3 to 4 cores. That node refused 7,000 to 40,000 attempts a second for 45 s and handed over no group, while its peers refused nothing.

## The cause

From four loops on, [a node that waits for processors gets no more](../load/a-loop-for-replication.md). These machines have six. So a node with four full loops reported 67% busy, and never the 85 that makes it full.
Refusing let it look for relief, but only from a peer that would stay 25 points below it. Traced peers that kept up reported 29 to 54.

| Guess | |
|---|---|
| Withheld time shows neither as work nor as a wait | **Mostly wrong.** Busy time goes by the clock, and a refusing node's four loops were each about 99% busy. Only the average over six hid that. |
| Refusals came from late checkpoints or slow reads, which admission does not count | **Wrong** in the traced run: admission made all 16.8 million |
| A slow disk or a lagging member stopped all moves | Not in the traced run. Both rules stay. |
| A node that refuses at 4.5 cores has 3.5 idle | **Wrong.** Its machine had 0.4 to 2. The rest was withheld, or used outside the process. |

The first run had no trace, so the cause is inferred for it. A second run, with the change, logged each loop's time and each of the balancer's conditions once a second.

## The change

| Part | Why |
|---|---|
| A node reports 100% if its work was late for 60% of the last 3 s | Lateness comes before refusals, and does not depend on how many loops are used. It replaces the flag for refusals. |
| Only while two or more groups are late | One hot group is late anywhere, and would tour the nodes |
| The average starts again when the number of its groups changes | A take-over gets time to be worked off, and a hand-over to show its effect. With 13 groups, two leave about every 5 s. |
| Above 33% busy, a node gets no group from a less busy one, unless that is full | Without it, the simulator's node got all three groups back as soon as its rest ended, and refused again. This replaces the same rule at 85%. |

[An earlier rule](shared-trouble.md) also reported 100%, after a single refusal, and made groups go round in a shortage that all shared. A target must now have kept up, which a node that is late for a quarter of the time has not. The gap between that and 60% keeps equal nodes from trading.

## What it gains

One run each, on different hosts, so only the pattern compares. The two rules were not measured apart.

| Five machines | Before | After |
|---|---|---|
| Cores withheld from the two worst, in the first 80 s | Up to 4.0 and 4.6 | Up to 2.9 and 3.2 |
| Refusals that lasted began at | 60,000 orders a second | 110,000, after one burst of 23,000 attempts at 60,000. It took 100,000 whole. |
| Groups that those two gave away for relief | 0 | 8, two at a time. Four went back 18 to 25 s after each one's last, as their hosts withheld less. |
| Hand-overs to spread load, while all five were late | | 0 in about 100 s |

In `StolenTimeScriptsTest`, a node whose loop loses 65% of its time kept its six groups before. It now gives up the first after 5 s and the third after 14, and then refuses nothing.

On one crowded machine, five processes served 12,000 orders a second, and were stopped and continued in pauses of 5 to 50 ms. The rule by which a starved node of under one core gives up everything was switched off, as it would not apply to a larger node.

| Stopped, for 75 s | |
|---|---|
| One node, for 78% of the time | It gave up two groups after 12 s and two after 19, and refused nothing. One came back during the pauses, and two after them. |
| All five, for 70% | A quarter of the orders were refused, and no group moved |
| One node, before the change | Two groups left after 30 s. Other work had by then overloaded every node, so the run shows nothing. |

The audits were clean. The headline on a calm machine was not run for this page.

## What is left

- **A node refuses with 1 to 2 of 8 cores idle.** Its loops then had a processor for 50 to 85% of their time, so they get no fifth. One might serve up to a sixth more. That was not tried, as no quiet machine was free to show its cost on a crowded one.
- **One late group is no reason to move.** With 15 nodes, one that lost 4.4 cores refused in bursts. We guess that was one busy group, alone on its loop.
- **The rule against drawing groups back needs the loss to show as busy time,** and does nothing below 33%. The simulator's pauses do not show so, and only `BalancerTest` holds the rule. The rest, which doubles, bounds what remains.
- **A full node with three or four groups may get no relief.** Each then counts for 25 to 33 points, so a peer must be under about half busy. In the simulator, one refused for four minutes beside peers at 55%.
- **It gives up a group too many** if its queue takes over 3 s to drain.
- **A node that leaves for a slow disk favours the peer that leads least,** which may be the slowest. In the first run, a starved node got 10 of 15 groups that way.

## Timed against level 12

The headline for 60 s, not preloaded, in turn with `c083cef6f` on one busy 32-core host. This build had the key maps' filter too, and a pace of 7 ms. Every audit was clean.

| Build | Cores' seconds withheld | p99 wait, ms | Refused 0.01% or more | µs an order |
|---|---|---|---|---|
| `c083cef6f` | 308; 143; 122 | 2,035; 99; 1,057 | Yes; no; yes | 223; 178; 191 |
| With this change | 200; 17; 376 | 777; 170; 1,346 | Yes; no; yes | 200; 173; 201 |

The host decides these figures, so they show neither a gain nor a loss. The calmest run, with 17 s withheld, still had a p99 of 170 ms.
