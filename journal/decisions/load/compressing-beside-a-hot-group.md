# Compressing beside a hot group

Status: rejected.

## The problem

One group must take 15,000 orders a second, which allows its loop 66 µs for each. In a profile on a starved host it needed 85: commands 20, outcomes 26, compression 7, third parties' calls 7, queries 4, judging results 4 and ticks 3.
Compression is the largest part that needs no state of the group.

## The design

A hot group's entry has several blocks, and all but the last are full before the seal. Each full one was copied, and offered to the store's reading threads.
At the seal the loop compressed whatever they had not finished, from the last block back. So it never waited, and the entry had the same bytes whoever made them.
Only a group with a helper loop did this. It is the commit "Let spare cores compress a hot group's full blocks", which the next but one takes back.

## What it gained

It was switched within each run. The clusters were offered 15,000 a second in one group, and their audits were clean.

| Where | With it | Without |
|---|---|---|
| A calm host of 32 cores: calls a second while the loop was full, in spells of 4 s or more | 89,900, 80,600, 85,300 | 83,800, 72,200, 88,200 |
| 12 cores of a busy machine: the same, on average | 49,000 | 49,000 |
| The harness, where the other threads had no idle core: the loop's time | 1.14 | 1 |

That is perhaps 5% where cores are idle, which these runs cannot tell from noise, and a loss where they are not. It does not earn a second thread in the writing of entries.
`testing/ablate --one-group` at 12,000 a second on a calm host would settle it.

**The target is still missed, narrowly.** On the calm host the group settled 15,000 a second for 20 s, at a median of 12 to 21 ms, and all but four of those seconds were with this change.
Then its loop fell behind. It admitted orders for 18 s more, while calls came up to 12 s late, and over the run it settled 13,500. Why admission let that backlog grow was not traced.

## Wrong guesses

- That a helper which nobody waits for can do no harm. It copies every block, and one that is late does the same work again, perhaps on the loop's own core.
