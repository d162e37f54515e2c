# `semel inspect` failed on a read-only backup

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** It exited with 1, the code for damage, on a sound backup that was mounted read-only. In a writable one it
created `lock`.

**Cause.** It opened the folder as a node does, with the lock and the log writable.

**Fix.** It takes a shared lock if the file exists, and opens the log for reading only.

**Cost.** None.

**Test.** `InspectionTest`. A read-only mount needs root, and is not in the project's tests.
