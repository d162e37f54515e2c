# Idle groups kept their part of a declared rate

Status: fixed.

**Found by** a model that tested from outside. After a few idle minutes, one key could use only its own node's part of `calls-per-second`.

**Cause.** A node renews its lease from its primaries' ticks. An idle primary sleeps for up to 12.8 s, the lease lasts 2 s, and the broker must leave a silent node its part.

**Fix.** With a declared rate, a primary sleeps for at most the lease's renewal time. That costs such a group two or three ticks a second. Renewing from the node's own thread would avoid it, but claims travel only between groups.

**Test.** `IdleDestinationsTest.anIdleGroupWakesInTimeToRenewADeclaredRate`.
