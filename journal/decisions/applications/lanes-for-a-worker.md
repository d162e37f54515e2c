# Lanes for a worker's runs

Status: in force, except that [one rule of pacing](pacing-slow-runs.md) has replaced the queue for slow handlers.

A request to a worker holds up to 128 runs and has one timeout. One slow run failed them all, and the primary then asked one question at a time, which the slow runs' retries took.

| Option | Result |
|---|---|
| Only stop marking the worker as down | Not built: 20 slow runs fill all 8 requests |
| Repeat a late request's runs singly, with no memory | Not built: retries come in the same order, so the last never get a place |
| Four queues, each with its own requests: usual runs, repeats, slow handlers and slow runs | Quick commands and messages ran beside 20 slow ones |
| Requests that also shrink while they are slow, and a TypeScript worker that drops what was given up | 1,500 timers of 30 ms fired in 58 s and 1,675 runs. Before, 768 fired in 189 s and 5,702 runs. The two were not measured apart. |
| **All that, and a rest for a run that has timed out** | Chosen |

Two guesses were wrong. The old mark had also given a worker with one thread time to finish a slow run; without a rest, one such run starved it. And growing only below an eighth of the timeout left a distant worker with single runs for good.

The cost: a handler that has timed out on a key gets 429 there for 2 to 16 timeouts, even if the worker was only paused. Each run pays four look-ups in a small map.
