# A drain at its floor, and late follow-ons

Status: latest.

Two targets were missed: a p99 wait of 50 ms while a backlog drains, and follow-ons within 10 s of a take-over of 200,000 effects. These are single runs on 16 cores, of a host whose speed varied.

## The drain

The runs are `long-outage --third-party` with 32 groups, 24,000 orders a second, no kills, and an outage of under a minute.

**Our wrong guess** was that [the drain](../../decisions/effects/drain.md) went too fast. It ran at 4,700 charges a second, which is exactly its floor on five nodes, whether commits counted as late after 8, 16 or 40 ms. Five minutes of the peak would have taken 85 to drain.
A build that counted each reason for waiting showed why. In 28% of its ticks, a follow-on call had committed and was not made yet. That once meant that its service was behind. Since a loop's groups take turns to call, it only means that the turn has not come.
A follow-on must now have waited 100 ms. No test had seen it, because the engine's harness makes every call at once.

With that mended, the drain did go too fast. It speeds up slowly and slows down quickly, so it settles where a few commits in a hundred are late. The threshold therefore sets the p99.

| A commit is late after | Charges drained a second | Median of the seconds' p99 |
|---|---|---|
| Any, at the floor | 4,700 | About 60 ms, while the host withheld 12% of the cores |
| 40 ms | About 20,000 | About 115 ms |
| 15 ms, earlier in the same run | About 17,500 | About 50 ms |

It is now 12 ms beyond twice the view's quickest commit, which comes to about the last row. The factor is for slow disks, where a commit that just misses a sync takes twice as long with no queue at all.

With both kills, 958,000 charges then drained in 86 s. Nothing was refused, no view changed falsely, and the audit was clean. Most seconds of the drain had a p99 of 25 to 55 ms.
**The claim of 50 ms still failed,** with 73. The worst seconds came early in the outage, and were not traced. The peak was not run.

## Follow-ons

In `in-doubt` one loop has all the work, and on this host it could settle only 8,700 to 10,000 whole orders a second. Its profile was flat. New orders took a quarter of it, and their outcomes took turns with the inherited ones.
[Logged answers](../../decisions/effects/logged-answers.md) never counted as late, so admission saw no reason to slow new orders further.

| The first take-over | Closed at the services | Follow-ons sent | New orders taken meanwhile |
|---|---|---|---|
| Before | 1.7 s | 14.1 s | About 2,700 a second |
| Inherited answers count as late after 2 s | 1.6 s | 8.8 s | About 120 a second, for five seconds |

The second run's host was about a fifth faster, and both had the earlier admission, by rounds. With admission on credit, the follow-ons took 9.4 s. All three runs ended after that take-over, with no audit.
The 2 s keep an ordinary take-over from slowing anybody.
The loop was also slow in its first four seconds, while the compiler worked on the paths of inherited effects and reader threads opened each block once for every record in it.

## The outbox's size

It should have had under 8,300 lines, and has about 10,800, with other features that came meanwhile. Passing a queue's parts as one value saved only 100. Each larger mechanism that we looked at, such as the search of a backlog, the reserve for new effects
and the search for a command's stored effects, keeps a promise of the manual that a test pins. Nothing was deleted for size alone.
