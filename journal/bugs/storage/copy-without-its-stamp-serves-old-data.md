# A copy that lacked its stamp passed for the original

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** All nodes were started on older file-by-file copies without `current/log/stamp`. An acknowledged order read as absent, its retry sent an at-most-once text again, and `semel status` exited with 0.

**Cause.** Release 1.0.0 wrote no stamp, so a missing one was read as that release's, whatever the folder's format.

**Fix.** A log with no stamp is a copy, unless the store beside it still has the layout of release 1.0.0. A blank folder, and one of that release, get their first stamp durably before the log is made or the store is converted. Before, it came after both, unsynced, and its failure was only logged, so a crash could now have left a seeming copy.

**Test.** `FolderFingerprintTest.aLogWithoutItsStampIsACopyAndStaysOne`. It replaces `aFolderOfTheFirstReleaseIsTrusted`, which asserted the bug; `UpgradeTest` starts real folders of 1.0.0 with no stamp. `OldFoldersTest` and the frozen data hid a copy by leaving the stamp out, and now write a fitting one.
