# Trying fresh clocks and held refusals on real nodes

Status: latest.

A model that wrote none of them tried [the rule of fresh answers](../../decisions/effects/fresh-clocks.md), [held refusals](../../decisions/effects/held-refusals.md) and [kept refusals' bodies](../../bugs/effects/refused-call-loses-its-body.md) at `19b68682`. It found one stall, and no loss, double action, wrong answer or leak within the assumptions.

The nodes were processes on one busy machine, with mocks and nginx as providers. A preloaded library shifted a node's wall and monotonic clocks, so that a stopped process saw no time pass. A proxy delayed the nodes' links. Each row is one run unless it says otherwise.

## Clocks

| Attack | Result |
|---|---|
| A primary of three stands still for 10 s. Keys last 8 s, the provider closes idle connections after 2 s, and calls go by HTTP/1.1 and HTTP/2. With and without a successor, and hearing its peers at once or 0.7 s late. | No repeat or late call after the waking in 6 pauses, nor in 6 with the fix below. **`b3d71c79` acted twice in 3 of 6.** |
| The same during the roll: a new primary, old backups, a bare majority, and heartbeats that queued. With three nodes, and with five of which two stand still together. | None in 12 pauses |
| Two of three stand still together | 22 of 24 calls acted twice, and 20 of 22 at `b3d71c79`. Most clocks are then wrong. The guarantees now say so in words. |
| A primary's or a backup's clock is 4.5 s or an hour off, and then jumps. Keys last 10 s. | No repeat after 8.9 s, no overdue call, and no timer early. One command got 429: see below. |
| A group has slept for 12 s; all clocks are set back by 20 s | A timer of 2 s fired after 2.1 to 2.7 s |
| Providers that close after each reply, take 1.2 s for TLS, or allow one request on an HTTP/2 connection. Members 0, 70 and 200 ms apart; one node; two of five down. | All calls arrived once |
| A provider that closes after 100 ms of idleness, at 70 ms; several kinds at 600 ms | [Calls stopped.](../../bugs/effects/new-connection-waits-two-round-trips.md) Fixed, down to one round trip. |
| The roll from `b3d71c79` at 70 and 300 ms, with a node taken back, under deadlines and timers | All calls arrived once, and no command was refused |
| Six planned restarts under 3,648 at-most-once calls, half of them on a new connection | None unknown |

## Refusals

| Attack | Result |
|---|---|
| Ten refusals are held after a full restart. Five are cancelled, every node restarts in turn, and the destination is released. | Ten refused outcomes, after two calls each |
| A planned stop during their second calls, which take 3 s | That primary's five became unknown, as the decision admits |
| A full restart during the roll | All ten became unknown or stayed in doubt, and none got a false outcome. The new build cannot hold them at level 11, and those that `b3d71c79` holds do not outlast a hand-over. |
| Credentials change during a full stop | No call before the release, and one each after it. With `account` set, calls go on. |
| The same with a `b3d71c79` node among them, and then all nodes taken back | It read the new destination fields with no error. As a primary it does not know their hold, and makes the calls. |
| An operator resolves a held refusal as succeeded, before the release | That stays the outcome |
| A purge of a kept refusal, of a held one, and of a call in flight, and then a crash | Their answers left all three data folders, and a control's stayed. On a full disk they were hidden at once, and left once there was room. |
| 15,696 refusals with bodies over 8 KiB fill disks of 900 MiB, with heaps of 512 MiB | Commands got 429, no node halted, and `discard-refusals` made room |

The first search for purged bytes could not have failed: the store compresses base64, so it found nothing before the purge either. The second used random bytes, which only an answer can hold.

## Small faults, not mended

- For one heartbeat after a backup's clock jumps back, a command that asks for the time can get 429. By reading, the older heartbeat seems to overtake the newer echo.
- A provider that allows one request on each HTTP/2 connection gets one call for each round trip and event loop.
- A hold for changed credentials ends with "Calls that a key protects go on", and does not name the change.
- A call that waits for a round shows as `in-flight`, with no reason or with "its deadline passed".

## Older scripts and changed tests

Five older scripts on wrong clocks, deadlines and restarts pass, two of them for the first time since the rule. The tests that lost strictness in `WrongClockTest` and `MemberClocksTest` ask for progress that the rule gives up, or test a detector that is gone. `FullRestartTest` lost none.

## Not tried

A real paused VM, whose kernel stops too; TLS between nodes; a full load; disks that are put back under held refusals; a purged request body on disk; erasure under a wrong clock.
