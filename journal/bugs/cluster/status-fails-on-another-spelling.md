# `semel status` gave advice that did not work for another spelling of an address

Status: fixed.

**Found by** a model, testing [the exit code for moved nodes](../network/ready-while-forwards-fail.md) from outside. No release has it.

**How it showed.** The map said `localhost`, and the nodes' cluster file `127.0.0.1`. The command exited with 3, and the `nodes add` that it advised changed nothing when it was run with the founder's file.

**Cause.** Addresses are compared as text, and `nodes add` takes them from the file that it is given.

**Fix.** The advice names the nodes' own file, with which the command ends the difference.

**Cost.** Such a cluster gets exit code 3 until then.

**Test.** `NewAddressTest.statusShowsItUntilTheMapHasTheAddress` checks the advice.
