# A rollback after an upgrade took a renamed setting's default

Status: fixed.

**Found by** a model that read the code. A unit test showed it.

A setting was renamed, the old name was removed, and the nodes were upgraded. A rollback then ran the earlier jar with the default. So did a new jar whose new name nobody had added.

**Cause.** A deployment protected only the settings that the node remembered as set, and this node had never seen the old name.

**Fix.** The rule is turned round. Beside a name that the new jars do not read, a setting may take its default only if it had that on this node already.

**Cost.** A jar that both drops a setting and adds an optional one looks like a rename. Its deployment is refused until the new one is set or the old name is removed.

**Tests.** In `NodeJarsTest`: `aRollbackIsRefusedIfItsSettingHasBeenRenamed` and `aRollbackLeavesANewerSettingBesideOneThatHadItsDefaultAlready`.
