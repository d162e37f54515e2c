# A new disk refused every deployment after a rename

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model that tested from outside.

A renamed setting kept both names. After one node got a new disk, it refused every deployment for the old name.

**Cause.** Each node knew only the names that it had seen read.

**Fix.** Nodes tell each other those names. A peer's word only excuses a name, and never makes a setting required.

**Test.** `NodeJarsTest.anEmptyDiskTakesAPeersWordForAnOldName`.
