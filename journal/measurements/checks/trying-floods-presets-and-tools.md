# Trying the floods' fixes, the presets and the tools from outside

Status: latest.

A model that wrote none of them tested [what a request pays for](../../decisions/load/a-request-pays-for-what-it-makes.md), [the presets](../../decisions/effects/final-means-nothing-more.md), the TypeScript client and the tools at 7f255955b, on real processes with mock providers.

**One thing broke:** [slow providers starved a sound one](../../bugs/network/slow-providers-starve-a-sound-one.md). Nobody else has checked its fix.

| Tried | Result |
|---|---|
| Heaps of 400 MB with 4 loops: the largest command, large records and the longest key, at every node | All served |
| 3,600 audited reads of 200 KB from 48 callers, and exports, before and after 900 callers left midway | No 429. With the cores overloaded, 45 got 503, as a few did from the last release. |
| Nobody reads one node's log | Its look-ups get 429. Commands and the tools go on, and it stops in 2 s. |
| A timer that keeps 150 MB of records, with ample disk | Taken |
| 6,700 commands of the TypeScript client with short deadlines, a pause, a kill and early closes | None of the 972 that it called unsent ran |
| `export` onto files with CRLF, cuts and zeros; `send` with odd keys and a reused ID | No key missing or changed |
| `check-upgrade` of the last release with 36,000 calls, paused and draining | Passes; 2 s while paused |
| Overdue timers of the outbox and a worker; a worker's null input and bad `once` names | In order, and the right answers |
| 22 paths and replies at Stripe and Adyen, with and without proxies | No false outcome |

**Two calls are unknown that need not be.** Adyen's specification returns `paymentMethod` only with `Authorised`. So the rule that believes a card's refusal after a redirect may never match, and each such refusal then needs an operator or a rule, as the manual says. And an ID that looks like a version, as in `/v1/products/v2/features`, hides its operation.

**A Stripe refund that fails later cannot be told from its reply.** By stored copies of Stripe's guide to testing, it begins as `succeeded`. A stored event of such a failure changes only the status and the failure's own fields. A later read of the refund would show it as well as the webhook does, but no read shows that it will hold.

**Not tried:** full disks and spools, PayPal, listings over hundreds of groups, and leaks over hours.
