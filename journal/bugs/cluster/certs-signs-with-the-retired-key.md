# `semel certs` signed with the key of a retired authority

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After a change of authority by the manual, a renewed certificate was shut out, and the command had exited with 0.

**Cause.** Nothing checked that `ca-key.pem` belongs to the authority in `ca.pem`, and the manual never said to replace it.

**Fix.** The command checks a signature of the key against the first authority before it writes anything for a node. The manual names the
file.

**Cost.** None.

**Test.** `SecurityTest.certsRefusesToSignWithTheKeyOfARetiredAuthority`.
