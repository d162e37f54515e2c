# The checker wants a restore to list an action that follows a gap in its archive

Status: fixed.

**Found by.** `bin/simulate --seed 363703617353`: "order 113 is SETTLED YNY, and its call 1 did act". A model traced it. Effects do not wait for this archive, so every restore is incomplete.

| History | What happened to the order's payment, which has a `notAfter` |
|---|---|
| 2 | It expired unsent at 12.2 s, and the handler committed that. The group's archived log has a gap at entry 136, before the order. |
| 3, restored to 3.2 s of history 1 | The order's retry ran, since the ledger ended at that gap. Its payment was held as unknown. The operator found nothing at the service and repeated it, and it succeeded at 18.9 s. This log has a gap at entry 79, just before the payment was emitted. |
| 4, restored to 13.5 s of history 2 | The order reads "not paid", as it did at that time. The findings list history 3's first call, but not its payment. |

**Cause.** This is [a return to a withdrawal](../../decisions/restore/returning-to-a-withdrawal.md). `AcrossHistories` accepts one only if the restore lists the effect that acted. But the ledger ended at a gap. Nothing acted twice, and no handler heard a false outcome.

**Fix.** The checker was right. The ledger now [goes on after a gap](../restore/ledger-ends-at-a-gap.md), so history 3 refuses the retry, and history 4 lists every effect that was issued.

**Test.** `RestoreFindingsTest.theLedgerGoesOnAfterAGap`. The seed had stopped failing before the fix.
