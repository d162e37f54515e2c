# Webhooks

Status: in force.

## The problem

Couriers and payment providers report by webhook, so users ran a gateway that turned events into commands. That went wrong twice: a redelivery with other bytes got 422, and an early event's refusal was stored and answered every redelivery.

## Who verifies and routes

| Option | |
|---|---|
| A function in the application | Takes any scheme. But users' code runs on unverified bytes, the jar needs the secret, and the outbox and remote applications each need a design of their own. |
| **A table in the cluster file** | One mechanism for all three. It takes HMAC and fixed tokens, and one JSON event a request. Anything else can come through `Semel-Event`. |

The engine only learnt that a command can be an event: its record has a name that no client can spell and a constant fingerprint, and a refusal is answered as a read is. No format changed.
The constant fingerprint also gives a redelivery the same root, so a lost event's calls keep their keys.

## An early event

Storing it and running it again later would need a queue, a limit and an operator's tools, for something that the provider already does. So it gets 503, and a handler that cannot rely on its provider stores the event itself.
An event that is not JSON matches no route either, but is unfit and not ignored, since a route might have taken it.

Standard Webhooks and GitHub are tested with their published examples. Stripe's and Shopify's schemes follow other parties' descriptions of them, and have not met the real services.

## Figures

Single runs of 4 s: three nodes with eight groups and a load in Python on 16 quiet cores, with the built-in outbox, uneven keys, and two thirds of the requests forwarded.

| Load | A second | p50 / p99, ms | Nodes' CPU each, µs |
|---|---|---|---|
| Commands, 192 clients | 39,400 | 4.0 / 13.3 | 91 |
| Signed events with the same work | 41,500 | 3.3 / 13.5 | 99 |
| Events of 100 KB, 24 clients | 2,100 | 9.4 / 20.4 | 1,908 |
| Commands, 6 clients | 3,400 | 1.4 / 5.3 | |
| The same, beside 31,000 badly signed requests a second at each node | 3,100 | 1.5 / 5.6 | |
| The same, beside 580 MB/s of them at each node | 3,100 | 1.4 / 7.0 | |

## Checks

Seeds 5 and 3 catch mistakes 97a and 97b. The lab's flows passed short runs of `random` and `restore` with the real webhook. That restore failed the other workload's audit, by [an older bug](../../bugs/effects/retired-destination-never-reported.md).

## Details at 2.0.0

- A node ignores an event only if most nodes have just said that they have no route for it, and none is known to have one. A silent node's last word stands until it returns, or is dead or removed. A node of level 11 cannot say.
- The port has one thread of its own, and an eighth of the memory and connections of the clients' port. At most 128 verified events of one webhook are under way at a node, and the rest get 429. So a flood can take one core and delay other events, which their providers send again.
- An event may be nested 100 deep. The log gives the reason for each kind of failure once a minute.
