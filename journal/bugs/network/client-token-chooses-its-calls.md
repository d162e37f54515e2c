# The client token can make any call through the built-in outbox

Status: fixed.

Fixed.

**Found by** the project itself, as a limit in its manual.

**How it showed.** With no `applications` in the cluster file, `transact` sends any path and body to any destination, with the node's credentials.

**Cause.** That is the built-in outbox's job: its clients choose the calls, and in such a cluster nothing else could call a destination.

**Fix.** The outbox makes only the calls that `settings.outbox.destinations` lists, and an entry can name a path. A shop can then let its clients charge, and not refund.
Within the list, the shop's own request and a thief's are still the same bytes.

**Cost.** An upgrade step, and one match of a path for each effect of the outbox.

**Tried and failed.** Closing the outbox by default was first ruled out, because its operator would only list the same destinations again. That argument missed paths.
A path as a prefix was dropped too: Stripe's `/charges/ID/refunds` lies under `/charges`.

**Test.** `OutboxApplicationTest.aClientCannotMakeACallThatNoOperatorHasAllowed` and `aListedPathAllowsNoOtherEvenLaterInAChain`.
