# A restore to an earlier time never asked the receiver

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The archive had lost its end, with an order that had booked a fenced courier. After a restore with `--at`, the release succeeded, and the order's retry booked the courier again.

**Cause.** A receiver's highest sequence was compared only with the restored log's. After `--at` it is rightly higher, so any sequence was accepted.

**Fix.** A restore from a complete archive stores the highest sequence that it has read, the ledger included, and the receiver is compared with that. The destination numbers of discarded histories stay in the new one as retired numbers, so the receiver is asked about those too.

**Test.** `RestoreWitnessesTest.anEarlierRestoreComparesTheReceiverWithTheLedger` and `theReceiverIsAskedAboutADiscardedHistoryToo`.
