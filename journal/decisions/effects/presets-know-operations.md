# A preset knows its operations

Status: partly replaced by [A reply is final only if it is listed for its operation](final-only-if-listed.md).

**Problem.** A preset judged a reply without knowing the method, and took every call to honour its key. [An update at PayPal](../../bugs/effects/paypal-update-is-sent-again-and-again.md) was applied about 15 times, and [Adyen's sessions](../../bugs/effects/adyen-session-is-never-heard.md) would have been retried for six days.

| Option | Result |
|---|---|
| One more rule for each reply | Leaves the repeat after a timeout or a fail-over. |
| Refuse calls that take no key | Breaks programs that work, and needs a second destination for one provider. |
| Copy PayPal's last rule, "any 2xx with an `id` is unknown" | Every session at Adyen would need an operator. |
| **List what may be repeated, and let rules name operations** | Chosen. |

- `repeatable` lists the operations that take a key or only read. Any other is sent as an at-most-once call is: doubt makes it unknown, on this primary or the next, and it waits after a full restart. The list is of what is safe, so an API that the preset does not know is never repeated.
- An operation is the method and the whole path. The earlier `path-end` saw only the effect's part, and so missed a destination whose `url` names the operation.
- `own` recognises the provider's replies by a header or a field. Its own 2xx that matches nothing is unknown. This comes after the user's bare statuses, because `replies.done = [204]` was the way around the bug. A gateway's 2xx and a cut body are still retried.
- A reply that is heard costs one more match of a pattern at most. `repeatable` is read only for a call in doubt.

A model checked the lists against Orders 2.32 and Payments 2.12 in `paypal/paypal-rest-api-specifications`, `CheckoutService-v71.json` in `Adyen/adyen-openapi`, and a stored copy of [Stripe's page on idempotent requests](https://docs.stripe.com/api/idempotent_requests). `preset-replies.txt` holds the verdicts. Not checked: that the providers always send the headers `paypal-debug-id`, `pspReference` and `stripe-version`. A reply without one is in doubt, which is safe.
