# A repeat that was only asked for excused a cancelled call

Status: fixed.

**Found by.** A model that read the change to `TrueWithdrawals` for seed 27.

**Cause.** The excuse began when the operator decided to repeat, and never ended. So a request that reached no node, or was refused, hid a call after its cancellation.

**Fix.** The excuse rests on `OperatorChanges`, as the others do: a request that reached a node and was not refused. It is judged again when a refusal arrives later than the call.

**Test.** Two cases of `TrueWithdrawalsTest`, which fail with the old excuse.
