# Entries of a missed epoch hid a full restart

Status: fixed.

**Found by** seed 25003233 on `83c5d45c`. `b3d71c79` has the same code. Nothing acted twice in that run, but a guard against it was missing.

**How it showed.** Every node lost power. Three members of an earlier epoch came back first, one of them on an old disk, and recovered among themselves. One then took a snapshot of the next epoch from a peer that had also restarted.
Its report said that it had not restarted, so the new view did not count as a full restart, and an inherited at-most-once call went out with no release. Had every disk been put back, that call could have been a repeat.

**Cause.** A replica took any entry above the view that it had recovered for proof of a primary since its boot. Recovery asks a majority of one epoch, and so bounds only that epoch's views.

**Fix.** In a later epoch, a replica counts as restarted until it has caught up with a primary. That can only make a view change wait for more reports, or hold more calls.

**Test.** `EpochTest.entriesOfAMissedEpochDoNotHideAFullRestart`, which failed before the change.
