# A removal that Stripe had only staged read as done

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** `DELETE /subscription_items/ID` with `payment_behavior=pending_if_incomplete` succeeded, while its invoice was declined and the item stayed.

**Cause.** The preset listed every removal as a change that moves no money.

**Fix.** A removal with `payment_behavior`, or with `proration_behavior=always_invoice`, is judged as a POST to an item is. Its reply cannot show the invoice, so it is unknown.

**Test.** `PresetOperationsTest`.
