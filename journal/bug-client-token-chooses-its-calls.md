# The client token can make any call through the built-in outbox

Open.

**Found by** the project itself, as a limit in its manual.

**How it showed.** With no `applications` in the cluster file, `transact` sends any path and body to any destination, with the node's credentials.

**Cause.** That is the built-in outbox's job: its clients choose the calls, and in such a cluster nothing else could call a destination.

**Fix.** None is possible in a node. A refund that the shop's own service asks for, and one that a thief of its token asks for, are the same bytes.

**Cost.** None.

**Tried and failed.** Closing the outbox by default, as beside a jar, was ruled out without being built. Every such cluster would stop at its upgrade,
and its operator would have to list the same destinations again, which gives the token the same power.

**Test.** `OutboxApplicationTest.aClientCannotMakeACallThatNoOperatorHasAllowed`, which is expected to fail.
