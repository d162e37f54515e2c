# A snapshot carried a purged value without its erasure

Status: fixed.

**Found by** a model that tested from outside, as a lead.

**How it showed.** In a test of two stores, a row was sent, and then purged and erased at the source before the snapshot ended. The receiver got the value and its deletion, but no request to erase it from its files. Real nodes that copied 90 and 300 MiB kept no such value, with or without the fix.

**Cause.** An erasure is a row that each store deletes when it is done. A snapshot that follows its group's writes followed that deletion too.

**Fix.** Such a snapshot sends every erasure that is written or ended meanwhile as one that is still to do. Its format is the same.

**Rejected.** Pinning the snapshot when an erasure ends. With a short `erasure-delay`, a large group would then need more log than is kept.

**Test.** `FollowingSnapshotTest.itCarriesAnErasureThatItsSourceEndsMeanwhile`.
