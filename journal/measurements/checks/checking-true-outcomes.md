# Checking true outcomes under faults

Status: latest.

Release 1.0.0 passed [three checks from outside](outside-check.md) and could still charge twice. Those checks had honest third parties, and no
gateway or operator. So the fixes were judged by a new check that has both, by the lab's scenarios, and by the simulator.

These runs came before [the rewrite](checking-the-rewrite.md). **No audit found a wrong result in that code. Five scenarios missed a time limit**, and three of those may be regressions.

## The check from outside

A model that had written none of the code listed the promises of the requirements and the manual, and wrote a Python program to check them. It is
kept out of the repository. Five real nodes with four groups run in network namespaces, so that cuts drop real packets. Keyed and
at-most-once services are reached both directly and through nginx. They lose answers and forget keys. An operator resolves, repeats and gives up
effects throughout, while nodes are killed, frozen, cut off, and given old or empty disks.

| Commit | Seed | Commands | Outside calls | Verdict |
|---|---:|---:|---:|---|
| 1.0.0, as a control | 1 | | | 73 actions ran twice, 136 outcomes were false, and 25 calls of an old view were accepted |
| 1.0.0, as a control | 2 | | | 361 keys were used again, and 441 versions were written twice, among others |
| d69c943 | 1 | | | **Failed:** 8 actions ran twice after an operator's decision, and 3 outcomes were false |
| ab43420 | 1 | 17,783 | 52,732 | Passed |
| ab43420 | 2 | 19,548 | 60,548 | Passed |
| e9e2720 | 3 | 27,653 | 84,856 | Passed |
| 46e3cf6 | 4 | 25,546 | 82,155 | Passed |
| f423391 | 5 | 5,669 | 17,862 | Passed |
| d86caaf | 60127 | 11,765 | 32,902 | **Failed,** by the check's own mistake |
| 9fc3324, the last change to the product | 60127 | 23,093 | 67,468 | Passed |

The first failure was ours: [a closed socket goes on sending](../../decisions/network/calls-at-the-socket.md). Small experiments by the same model found
[more wrong results](../../decisions/effects/true-outcomes.md#what-an-independent-check-found-in-the-first-version), which the runs had not met.

In the second, the mock took the documented `OPTIONS /semel-probe` for an action. Another model judged that the check was wrong, and exempted only
that request, with no body, ID, key or credential. Twelve doctored probes still count as invented. The seed, the timing and the limits stayed the same.

**The load was about 100 commands a second.** Nothing near the peak, and nothing on separate machines, has been checked from outside since 1.0.0.

## The lab's scenarios

Each ran at its full size, on a 32-core machine that other work shared. Every audit was clean, and no effect in doubt was sent again.

These met every claim: `cold-drain`, `damaged-disk`, `empty-disk`, `full-disk`, `kill-two`, `old-disk`, `one-way`, `pause-primary`, `power-cut`, `random`, `split`,
`unfenced-service` and `zone-loss`. `outage` failed on 14 cores and passed on 28.

The others missed a time. Where the last column has figures, the two versions ran in turn on a machine of their own, three times each:

| Scenario | Limit | On the shared machine | In turn with 1.0.0 |
|---|---|---|---|
| `rolling-restart` | A wait of 150 ms | 187 ms | 203, 162 and 111 ms, against 469, 132 and 252 |
| `slow-disk` | A wait of 250 ms | 2,703 ms; 647 ms on 9fc3324 | 93 to 108 ms, against 96 to 111, on 6e169e5 |
| `overload` | Refusals end in 5 s | It did not recover; 21 s on 9fc3324 | Both passed every run, on 6e169e5 |
| `grow` | A p99 of 50 ms | 100 ms | Not run |
| `in-doubt` | 200,000 close in 3 s | 4.6 s; 6.8 s on 9fc3324 | 3.8, 6.1 and 5.2 s, against 6.5, 4.7 and 4.6 |

**`slow-disk` and `overload` have no control on the final code.** Their runs in turn predate [the turn](../../decisions/load/one-turn.md) and
[the budget](../../decisions/load/memory-budget.md). `overload` assumes that the slowed nodes hold 95% of the rate, and falls back to 80%. Here they held 88%, so
little was left to drain with. We did not find out whether the machine or the code took the difference.

**`in-doubt` first failed outright.** The new bound in bytes split a node's memory evenly between its groups, so one hot group never reached
200,000 calls. A group may now use what the others leave empty. Both versions miss the limit. The first pair of runs in turn had a busy host, and in the other two the new code was slower
and refused 15% of the orders, against 11 to 12%. Three things may slow the closing, and none was tested: the bound on outcomes that
wait for their handlers, the bound on rows being read, and seals that are put off.

## The simulator

Seeds 2,000,001 to 2,050,000 were clean on f108fa6. Only the sharing of memory has changed since. Third parties lose answers, sit behind gateways and forget keys.

A script may follow one redirect within 200 ms of a hand-over, since the status that named the primary is up to 100 ms old. At first any of the
node's hand-overs would do, and another model found that looser than before. Now the node must also have announced a higher view of that very group.

## A full disk that no write reached

The short `random` scenario once failed with "node 3 halts". Its replay passed, because flipping bits drew from the scenario's generator once
for each block of the files, whose length varies. It now draws once. Of nine hands that we then dealt by hand, one failed in the same way:
a disk that stalls, and then fills. The node was right, since it learns of a full disk from a write, and makes none while its sync hangs.
So a disk that fills now ends its stall and stays slow. The node must still halt.
