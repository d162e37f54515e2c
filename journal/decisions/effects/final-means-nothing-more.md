# A reply is final only if the provider then does nothing more

Status: in force.

**Problem.** The presets [list what is final](final-only-if-listed.md), but the lists came from specifications. Those call Adyen's `Refused` final, while its guide to Auto Rescue has it try the card again for up to 48 days. On a mock, a customer paid twice. So a model went through the providers' guides to retries, staged changes and reversals, in stored copies. No provider was called.

| The provider may then | Source | Verdict |
|---|---|---|
| Try a refused card again | Adyen's guide to Auto Rescue for cards. An account can have it with no flag in the request, and the reply then says so. | Unknown, if the reply names a rescue, or the request asks for one and the reply does not deny it |
| Authorise a payment whose details it has refused | Issue 2702 of `Adyen/adyen-magento2` for Klarna, and 1943 for Pix | Unknown after a redirect or a QR code, unless the reply shows a card |
| Debit again after a SEPA chargeback, or submit a failed capture again | Adyen's guides to Auto Rescue for SEPA, and to event codes | No reply shows it. The manual says not to charge again for those events. |
| Drop a staged change | Stripe's guide to pending updates | Unknown, as it was for a POST. A DELETE of an item is now too, if it can invoice at once. |
| Collect a declined invoice | Stripe's guide to Smart Retries, which covers only invoices | Unknown, as it was |
| Reverse a success: a dispute, a returned refund or payout, an expired authorization | Each provider's list of events | Done. The manual names the events. |

Nothing was found of a retry by PayPal of an order's or a capture's decline. Its subscriptions are no part of the preset.

**Why a success that can be reversed stays `done`.** Every card payment can be disputed for months, so the other choice makes every payment unknown. The payment did happen, and the reversal is somebody's later act. A refusal that is tried again differs: the call itself still acts.

**Stripe's cancel, pause and schedule's cancel can make a last invoice.** They stay `done`, since the cancel is not staged and does not claim a payment.

## Matching an operation

| Option | Result |
|---|---|
| The end of the path | The earlier choice, which held its one known confusion for harmless. A chosen ID such as `tokens` made a change read as refused. |
| The longest listed end wins | It mends that, and keeps every prefix working. But an unlisted operation still takes the verdict of a listed one that ends alike. |
| **The whole path after the last version** | Chosen. An operation that is not listed is unknown. |

If a proxy hides the version, the operation must cover the call's own path, and may begin anywhere in the URL. There a prefix that is one of Stripe's words stays ambiguous, so the rules for money still come first. A destination's own rules match ends as before, since Semel does not know where another service's paths begin.

Ten or so of Stripe's and Adyen's paths had matched only by their ends, and are now listed. The tables of operations and replies show that none was missed among those that they hold.

## Costs

- A proxy's prefix after a version, as in `/v1/stripe`, or a URL that hides PayPal's `/checkout`, makes calls unknown.
- A shopper who gives up at a bank's page needs an operator or a rule. Such a payment's first reply, `RedirectShopper`, needed one already.
- Each refusal at Adyen reads its request once. Judging a success was not timed again; it now also looks for the version among the path's few segments.
