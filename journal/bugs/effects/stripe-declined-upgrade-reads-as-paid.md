# A declined change of a Stripe subscription read as paid

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With `pending_if_incomplete` and a declined card, the call succeeded and its `then` ran.

**Cause.** The subscription stays `active`, and the preset read only its status.

**Fix.** A POST whose reply has a `pending_update` is unknown. So is one whose expanded `latest_invoice` is still `open`, as with a bank debit. A reply that does not expand the invoice holds nothing that tells a pending debit from a paid card, so [the node reads the invoice](stripe-pending-debit-reads-as-paid.md).

**Test.** `PresetOperationsTest`.
