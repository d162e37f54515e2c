# An application's `System.exit` passed for a planned stop

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A jar called `System.exit(1)` as it registered. The node logged nothing and exited with 0, so a supervisor would have reported no failure.

**Cause.** The hook that turns SIGTERM into exit code 0 runs at any shutdown of the JVM.

**Fix.** The hook looks for the JVM's thread that handles the signal. If there is none, it logs the cause, hands over as before, and exits with 70.

**Cost.** The application's own exit code is lost. The check relies on the name of that thread, which the tests of SIGTERM cover.

**Test.** `RestartTest.oneWhoseApplicationExitsDoesNot`.
