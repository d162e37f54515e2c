# An operator's repeat was sent while an equal call ran

Status: fixed.

**Found by** a model that tested from outside, by reading.

**How it showed.** Two equal POSTs chose one key, for an operation on which the provider ignores keys. The second became unknown unsent. While the first was still running, `repeat` sent the second, so both could act. `resolve` was accepted too.

**Cause.** The wait for a running call looked only at the effect's own calls.

**Fix.** The key's holders take turns, in the order of their claims. Such an effect can be repeated only if it is the first holder, or all before it have their answers. Each has its own wait for its own call. Giving one up has [another rule](resolve-ignores-an-equal-call.md).
A repeat claims the key before it is accepted, and then asks again, so of two repeats only one is taken. It uses the questions that withdrawals ask from feature level 9.

**What failed.** The first fix waited for any other holder with no verdict. A model that tested from outside broke it in three ways:

| Case | Result | Because |
|---|---|---|
| Equal calls that became unknown at level 8 | None could be settled | All were holders, and each waited for another. |
| An earlier equal call had been refused | Two acted | The key's row keeps that verdict for its next holder. |
| Two repeats during a pause | Two acted | A repeat claimed the key only when it was sent. |

**Test.** `SharedUnkeyedCallTest`.
