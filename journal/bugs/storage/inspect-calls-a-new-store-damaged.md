# `semel inspect` called a store damaged that was only unfinished

Status: fixed.

**Found by** a model, on real processes.

**How it showed.** A node was killed while it made its first store. `semel inspect` said "Damaged" and exited with 1, although the node starts on that
folder. Of 39 copies taken at each step of a real node's first start, 15 did so.

**Cause.** It took a folder for blank only if the store's directory was missing. The store's catalog and its list of checkpoints come a moment later.

**Fix.** A node makes its log only once its store is whole. So a folder with no log and no list of checkpoints is blank.

**Cost.** A folder that has lost both its whole log and that list shows as empty, and not as damaged.

**Test.** `InspectionTest.aStoreThatWasNeverFinishedIsDamagedOnlyBesideALog`.
