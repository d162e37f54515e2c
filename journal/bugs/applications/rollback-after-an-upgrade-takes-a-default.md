# A rollback after an upgrade can take a renamed setting's default

Status: open.

**Found by** a model that read the code. A unit test showed it.

A setting was renamed and its old name removed, although the manual says to keep both. The nodes were then upgraded from below feature level 9. A rollback ran the earlier jar with the default. So does a new jar whose new name nobody has added.

**Cause.** A deployment protects only the settings that a node remembers as set, and no node has seen this name.

**Two runs that look alike.** The running jar reads `a`, which is set. The next reads only `b`, which never was. In one run `b` is `a` renamed, and in the other it is an unrelated, optional setting. The files and the disks are the same.

**Tried and undone.** Refusing both runs also [refused ordinary deployments and rollbacks](leftover-setting-refuses-an-optional-one.md).

**Test.** `NodeJarsTest.aRollbackIsRefusedThoughTheNodeNeverSawItsSettingsOldName`. It is expected to fail.
