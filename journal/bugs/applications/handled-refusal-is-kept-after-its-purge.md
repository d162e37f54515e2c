# A refusal that its handler had heard was kept for an operator

Status: fixed.

**Found by** a model that tested 4aeb50ca from outside. No release had it.

A message's outcome handler heard of a refusal, and purged its own key. The refusal then stayed in `semel messages list` until an operator discarded it.

**Cause.** [The fix for orphans' refusals](purge-loses-a-messages-refusal.md) asked whether the key was purged after the handler had run.

**Fix.** It asks before, as it does for calls.

**Test.** `OrphansTest.aRefusalIsNotKeptIfTheHandlerThatHeardItPurgesTheKey`.
