# A restore trusted a key that other code had drawn, or that no provider kept

Status: fixed.

**Found by.** An outside check by a model, on real processes, with `stable-names`.

**How it showed.** A timer charged, the cluster was restored to before that, and the timer charged again with no operator. That happened if the dropped time had seen a deployment that gave the call a `once` name, a change of the destination from `fenced` to `idempotency-key`, or a longer `key-lifetime`.

**Cause.** `stable-names` was taken to mean that the twin had sent the same key to the same provider. The restore compared only addresses, which a fenced receiver does not log, and the mark took the present lifetime.

**Fix.** [A key is trusted only on the basis that drew and kept it](../../decisions/restore/the-basis-of-a-key.md).

**Test.** `RestoredKeysTest.aKeyIsTrustedOnlyUnderTheDeploymentOfEveryTwin`, `aKeyProtectsNoCallThatMayHaveGoneOutWithoutIt` and `aLifetimeThatWasRaisedLaterSaysNothingOfATwinsKey`, and mistakes 86l and 86m.
