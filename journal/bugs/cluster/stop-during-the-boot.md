# A node that was stopped during its boot exited with 143

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** SIGTERM in about the first second gave 143, and the manual promises 0.

**Cause.** The hook that sets the exit code was added only once the node listened.

**Fix.** It is added before the arguments are parsed, and taken away if the node cannot start.

**Cost.** None. A signal that comes before Java has reached `main` still gives 143, which the shipped unit counts as success.

**Test.** `RestartTest.aNodeThatIsToldToStopDuringItsBootExitsWithZero`.
