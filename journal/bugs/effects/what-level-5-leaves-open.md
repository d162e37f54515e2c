# What can still be lost, doubled or wrong

Status: fixed.

**Found by** models that wrote the archive, the restore, the keys and the binder, and by others that tried to break them.

An archive that lost its newest objects, was put back, or was detached while unreachable is found out wherever [a witness is left](../../decisions/restore/witnesses-of-the-archive.md).

**Fixed.** Two kinds of `repeat`, and a reserving receiver on an older library, are now [refused](../../decisions/design/three-refusals.md).
