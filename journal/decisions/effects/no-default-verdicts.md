# No default verdicts

Status: partly replaced by [A reply is final only if it is listed for its operation](final-only-if-listed.md).

**Problem.** Default rules judged every third party's reply by its status. Tests from outside showed four false outcomes with no setting at fault:
a 202 and a decline with 200 each shipped an order, [a gateway's JSON](../../bugs/effects/gateway-passes-for-the-provider.md) passed for a refusal, and
[a gateway's 429](../../bugs/network/turned-away-after-forwarding.md) made a call act twice. Each earlier fix had narrowed the defaults by one more guess about gateways.

| Option | Result |
|---|---|
| Narrow the defaults again | Build 8faf95b distrusted every 400, and ordinary refusals then stopped good calls. No default can tell Adyen's decline from a success. |
| Make every reply a doubt by default | Safe, but the user learns of it when the first payment hangs. |
| **Refuse to start without a `provider` or `replies.done`** | Chosen. It costs one line in each cluster file, and the message names it. |

## The presets

A preset is a TOML resource with the key's header, length and lifetime, and a list of rules.

- **The first rule that matches decides.** The first plan was to write presets in the users' own rule language, where rules of two classes that both match leave a doubt.
  That cannot describe PayPal, whose order is `COMPLETED` while its capture is `DECLINED`, nor "any other status" at Stripe.
- **Two more tests exist only for presets.** `beside` asks for a second field, since a gateway's `{"status":"failed"}` must not pass for Stripe's. `path-end` is there
  because `canceled` is the success of a cancellation and no verdict on a confirmation.
- **A pending state is unknown, not a doubt.** Stripe and Adyen replay the first reply, so repeats would learn nothing until the key expired.
- **"Already captured" is unknown, not refused.** The call did nothing, but an application that hears "refused" cancels an order whose money was taken.
- **Adyen's refunds and captures are unknown.** Their only reply is `received`, and they can still fail. A user who handles the webhook adds one rule.
- **A preset's headers are no part of a key's address,** so naming a preset makes no open effect unknown, unless the key's header changes with it.

| Preset | Checked by a model against | Not checked |
|---|---|---|
| `stripe` | Its OpenAPI file, version 2026-09-30, as `stripe/stripe-mock` holds it: each object's statuses, and the errors' types and codes. Stored copies of [its page on low-level errors](https://docs.stripe.com/error-low-level), and quotations of its page on idempotent requests. `stripe-stateful-mock`, under kills. | That `lock_timeout` has done nothing, so it stays a doubt. The body of a 401. |
| `adyen` | `CheckoutService-v71.json` in `Adyen/adyen-openapi`: result codes, errors, the key's length and its echo. Stored copies of [its page on idempotency](https://docs.adyen.com/development-resources/api-idempotency). | The body of a 429, which is taken to be like its other errors. Code 704 and `transient-error` are known only from quotations. An old copy of the page gives keys 31 days and a recent quotation 7, so the preset has 7. |
| `paypal` | Orders 2.32 and Payments 2.12 in `paypal/paypal-rest-api-specifications`, and that repository's earlier files, which list the errors' issues. Stored copies of [its page on idempotency](https://developer.paypal.com/api/rest/reference/idempotency). | Whether a 422 is replayed, so a decline by 422 after a doubt becomes unknown. `RATE_LIMIT_REACHED` is known only from clients' code. Quotations of that page limit a key to 38 characters, and the Orders file to 108, so the preset has 38. Orders keep a key for 6 hours and Payments for 45 days, so it has 6 hours. |

None has been run against the provider itself.

## Cost

Processor time to judge one successful reply, in a loop of 200,000 on a busy machine:

| Rules | 49 bytes | Stripe's sample PaymentIntent, 1,542 bytes |
|---|---|---|
| `http-status`, which reads no JSON, as the old default | 0.08 µs | 0.09 µs |
| `stripe`, with a tree of the whole body and a new parser factory | 3.3 µs | 15 to 22 µs |
| `stripe`, building only the fields that rules name, from one factory with no table of names | 1.4 µs | 6.6 µs |
| One rule on a field, the same way | 0.9 µs | 6.6 µs |

The lab's third parties have no gateway and use `http-status`. With two providers that answer as Stripe does, an order costs 13 µs more.

## Checks

Half of the simulator's third parties now have only their own rules, and a gateway that answers 200, 202, 400, 401, 402, 422, 425 or 429 with JSON,
before or after it passes the call on. The planted mistake `18c-unmatched-reply-judged-by-status` brings the defaults back, and seed 11 caught it.
`18b-unmatched-429-believed` survived 400 seeds, since few gateways chose 429 after a call had acted. Firewalls now rewrite replies to 429 too, and seed 29 caught it.
