# The simulator's workload misused a final command's key

Status: fixed.

**Found by** a model, in a campaign of seeds. It is a bug of the simulator, and not of the product.

**How it showed.** Seed 601059 failed with "a last command or read has not succeeded". That command got `KEY_REUSED` a thousand times.

**Cause.** A fault's burst came after the final commands were sent, and sent another body under one's idempotency key. Both were open at once, and the other committed.
The final command never ran, so each refusal was right.

**Fix.** Where a burst would misuse the key of a final command that has yet to succeed, it repeats that command. No check changed, and every other seed draws the same numbers.

**Test.** `ClientsTest`. The seed passes with this change alone on the build where it failed.
