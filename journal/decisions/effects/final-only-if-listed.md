# A reply is final only if it is listed for its operation

Status: in force.

**Problem.** A preset refused on any error that it did not know as pending, and succeeded on any status from one list for the whole API. Scripts against mocks showed four wrong answers, and each earlier fix had added one more exception:

| Reply | Verdict | What the provider did next |
|---|---|---|
| 402 from Stripe's `/invoices/ID/pay` | Refused, and a second card was charged | It collected the invoice too |
| PayPal's `ORDER_AUTHORIZATION_IN_PROGRESS` | Refused | It authorized the order |
| `terminal_reader_timeout`; a reader whose `status` is null | Refused; succeeded | The reader took the card; it still waited for one |
| A schedule that starts now | Succeeded | It first tried the payment an hour later |

Meanwhile the commonest first calls, such as making a checkout session, and every read of an unpaid object, waited for an operator.

| Option | Result |
|---|---|
| List these four too | The list of what is *not* final has no end. PayPal's files name over 200 issues, and one of the four is in only one of their versions. |
| Read more objects to judge a reply | `StripeInvoiceCheck` did, in 144 lines, and had to guess whose invoice it saw. It had ten bugs of its own. It needed a hook in four modules, and a permission on the API key. |
| Make every error unknown | Each declined card needs an operator. |
| **List what is final, by operation** | Chosen. A mistake in a list now costs a wait. |

## The mechanism

A preset's rule is now a destination's rule, with two more parts that both can use: `with` tests more fields, and `to` names operations. `PresetRule`, `beside` and `own` are gone. The order stays as the manual gave it: the destination's specific rules, the preset, bare statuses. The presets' rules for replies that they did not recognise before, such as a 403, are `fallbacks` after the bare statuses. And every reply that they did recognise still has a rule, so `replies.done = [200]` cannot turn an unlisted status into a success.

An operation may test the request. The first plan was to go by the path alone, but `POST /payment_intents` and PayPal's `POST /orders` move money or not by a parameter, and their errors do not show which. A request that cannot be read passes no test, so it counts as one that moves money. It is read only once all else of a rule has matched.

| Operations | A success | Its own 4xx | Its own 500 | A refusal after a lost answer |
|---|---|---|---|---|
| Reads | Any | Refused | Retried | Final |
| `offers`, which make something that nobody can use without the reply | Any | Refused | Refused | Final |
| `changes`, which move no money | Any | Refused | Unknown | Needs a replay |
| Money | Listed statuses | Listed errors | Unknown | Needs a replay |

PayPal does not store a 500, so that stays a doubt and is retried.

## Attacks

- *Adyen answers every capture, cancel and refund with `received`.* It cannot be both final and free of operators. It is `done`, and the manual says that this means only that Adyen has taken the request. **That is the one exception to the rule.** The manual's example waits for the webhook, and the check before an upgrade names each Adyen destination. Letting a webhook close the call would be exact, but is a new path through the core. An amount update that is `received` stays unknown, since issuers decline those as they do payments.
- *A refused offer may exist.* After a 500 or a lost answer Stripe may hold a customer or a session whose ID nobody has. It can move no money. A change may have been made and matter, so its 500 stays unknown. A subscription, an invoice and an invoice item lead to a charge, so they are no offers.
- *A read of a failed payment now succeeds.* A program that took a read's success for a payment breaks, so that is an upgrade step.
- *An error that blames a parameter looks harmless.* But the invoice is collected whatever was wrong with `/pay`, and `intent_invalid_state` may blame the payment that has succeeded. So no error of `/pay` or `/finalize` is final, and a parameter counts only in an error with no code.
- *Adyen refuses a payment's details.* The payment has begun, and can still be authorised. So `/payments/details` has no final error.
- *A declined payment intent may be an invoice's.* Older API versions show that, and it is then unknown. Recent ones do not, so the manual says to pay an invoice by `/pay`.
- *A PayPal order is `COMPLETED` while its capture is declined.* With `prefer: return=minimal` that read as done. An order now needs its payment.
- *A card's order that needs 3-D Secure is `PAYER_ACTION_REQUIRED`, as a wallet's is.* Its caller meant to pay, so only an order with no source, or with a wallet that is not stored, is an offer.
- *Refuse a subscription's call that lacks `expand[]` before it is sent.* That would be earlier, but an outcome handler that emits one would be stranded, and open calls would need a second path. The reply's rule says what to add.
- *A renewal's draft makes every change unknown for an hour a month.* `billing_reason` tells it from a draft that the call made. That is the only inference about invoices that is left.
- *An operation is matched by the end of its path,* since a proxy may add a prefix. So `/issuing/disputes/ID` counts as `/disputes/ID`. The table of operations found that one, and it is harmless. Others were not, so [whole paths are matched now](final-means-nothing-more.md).

Known costs: a pending refund or payout, a payment that needs authentication, any decline of `/pay`, a POST to a subscription whose last invoice is unpaid, and a POST to `/subscription_items` need an operator or a rule. A read becomes unknown if it stays unanswered for a key's lifetime.

## Checks

A model sorted the operations, from the resources of `stripe/stripe-node` for API version 2026-12-16, `CheckoutService-v71.json` and `-v72.json` in `Adyen/adyen-openapi`, and three versions of the Orders and Payments files in `paypal/paypal-rest-api-specifications`. No provider was called. Not checked: that `lock_timeout` has done nothing, which matters only for a DELETE and which Stripe's own clients retry; and which of Stripe's codes each operation can give, which its specification does not say.

`preset-operations.txt` has 331 operations, each of which gets a success and an error that no specification has. `preset-replies.txt` has 351 replies. A third test takes out each rule in turn, and demands that some reply is then read otherwise.

The presets are not under the simulator, whose services have no preset. It does cover the reader of rules, with the planted mistakes `18b` and `18c`.

## Cost

Judging one success, as the best of eight loops of 100,000 on a busy machine. The bytes are exact and the times are not.

| Rules and body | Before | After |
|---|---|---|
| `http-status` | 0.24 µs, 392 bytes | 0.23 µs, 464 bytes |
| `stripe`, 49 bytes | 1.3 µs, 3,032 bytes | 0.6 µs, 1,704 bytes |
| `stripe`, 1,423 bytes | 5.1 µs, 7,560 bytes | 2.7 µs, 6,160 bytes |
| `adyen`, 46 bytes | 0.6 µs, 1,872 bytes | 0.5 µs, 1,600 bytes |
| `paypal`, 101 bytes | 3.3 µs, 6,696 bytes | 1.1 µs, 3,696 bytes |

The lists are three times as long, but a payment's success is among the first rules, pointers are compiled once, and an operation is compared by segments and not by a pattern.

## Details at 2.0.0

- After a 500, a read is retried and a change is unknown. Making a session, an unpaid order or a customer is refused, although an object may exist with an ID that nobody has.
- A preset's pending payment, a 402 with JSON, and a refusal that matches a header or field rule never open the breaker.
- A destination's rules add to a payment preset. With `http-status`, a `done` or `refused` rule replaces the default for its statuses. That provider also takes an empty 402 as refused, but not a 400 that holds only `message`, `requestId` or `request_id`, as gateways' errors do.
- `is` compares text, except that a number with a fraction or an exponent is compared by value, and a header without regard to case. It matches no object or list. A header of whose values only some match is in doubt, and so is a body that is not whole JSON under a status that has a field rule. A service that really answers with a page needs `{ status = 200, header = "content-type" }`.
