# One overdue call held every keyed call after a full restart

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. None of 40 charges was made until an operator released them.

**Cause.** A withdrawal that must wait sets the restart's hold, and that hold was also taken to mean that keys may be forgotten.

**Fix.** The hold's reason says which is meant. The first try simply stopped reading the hold. An existing test showed why it is read: a second restart replaces the time of the first, so only the hold remembers that keys were too old. A level 7 primary takes either reason for the stricter one.

**Test.** `UnkeyedOperationTest.anOverdueCallHoldsNoKeyedOneAfterAFullRestart`.
