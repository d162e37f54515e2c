# Trying the presets, TLS files, webhook routes and clients' first choice

Status: latest.

A model that wrote none of these tried them on real nodes, with mocks on loopback, at `237b74ff` and again with the fixes of `39acc068`. The clients and `resolve`, which those fixes do not touch, were tried only with them. The machine was overloaded, so the times are rough.

## What broke

| Find | Severity | State |
|---|---|---|
| [A misread request counts as moving no money](../../bugs/effects/unread-request-passes-for-an-offer.md) | A wrong answer, with an odd request or URL | Fixed |
| [Beside a paused node, ignored events shut out routed ones](../../bugs/applications/hanging-peer-starves-routed-events.md) | An outage of webhooks | Fixed |
| [A refused authority stops forwarding](../../bugs/network/refused-authority-stops-forwarding.md) | An outage, after an operator's mistake | Fixed |
| [Some PayPal checkouts and payers' errors wait](../../bugs/effects/paypal-card-fields-order-waits.md) | A stall | Fixed |

## What held

| Subject | Tried |
|---|---|
| [Presets](../../decisions/effects/final-only-if-listed.md) | 202 calls to 15 destinations: URLs with and without a version, last slashes, queries, forms, JSON and lost answers. PayPal's list was compared with the 422s of three versions of its specification, and Adyen's with its result codes. Nothing that they describe as pending is final. |
| Users' own `replies` | Twelve replies under rules for the three presets get the same verdicts as at `b3d71c79`. |
| `resolve` | With a body, an empty one, none and both; by command and over HTTP; for a worker and the outbox. The tutorial's refused refund. |
| [TLS files](../../decisions/network/tls-files-are-read-again.md) | Under load, for a worker and a destination: a swapped link, a certificate before its key, half a key, an empty file, a dangling link and a new authority. Then the cluster's own authority, and a restart. No command failed outside that restart, and each of 2,078 calls acted once. |
| Webhook routes | One node; two of five down; the only node with a route down. In a roll that added a route, all 356 events that got 200 had run. |
| Clients, in Java and TypeScript | One URL, a load balancer, other names, a retired URL and a stranger, also with two of five down. Nothing reached the stranger. |

The rows of the deleted `StripeSubscriptionTest` were compared with `preset-replies.txt`. Each verdict is kept or stricter, or belonged to the read of invoices.

## What is left

- A `url` whose path ends in one of Stripe's nouns, such as a proxy's `/accounts`, had any error of a new payment or refund read as final, as that of a change is. With `/v1` after the prefix it does not. That was [mended afterwards](../../bugs/effects/unread-request-passes-for-an-offer.md).
- Adyen's `AuthenticationFinished` and `AuthenticationNotRequired` succeed, though nothing is authorised. Adyen gives them only to a payment that asked for authentication alone.
- These wait for an operator: a Stripe refund whose error has neither code nor parameter; `confirm=False` with a capital; a PayPal order for Google Pay, Apple Pay or BLIK that its payer has yet to approve.
- An ignored event holds the port's memory for a round, and is parsed once more for each peer. With 500 MB heaps and every node up, 1,000 events a second, or 100 of 100 kB, got 429s, routed ones too. That was not compared with `b3d71c79`.
- A Java client whose one URL is a balancer with no health check waits 6 s when it is led to a paused node.

Not tried: a real provider; Stripe's codes by operation, which its specification does not give; a roll from `b3d71c79`; a certificate for the wrong host.
