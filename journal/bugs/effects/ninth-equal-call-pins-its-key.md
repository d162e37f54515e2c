# More than eight cancelled equal calls are unknown though none has acted

Status: open.

**Found by** a model that read the code, and then shown in a test. Nine equal calls with one chosen key reach nobody, and are cancelled. Nothing is sent, but they need an operator.

**Cause.** A key's row names eight holders. A ninth pins it, and no release lifts a pin.

**Options, none built.** A longer list only moves the limit. A count cannot tell a repeated claim from a new one. The ninth could wait for a place, but must then learn of holders that are unknown or have closed.

**Test.** `SharedKeyTest.nineCancelledEffectsThatReachedNobodyAreWithdrawn` is expected to fail.
