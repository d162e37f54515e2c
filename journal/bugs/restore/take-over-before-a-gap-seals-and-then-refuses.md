# A take-over shut a sound cluster out, and then refused

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** `--take-over --incomplete --at` a time just before a gap failed with "lacks entry 10 of group 0", and the old cluster answered 503 for good.

**Cause.** `Planner` sealed the history before any entry or checkpoint had been read.

**Fix.** A take-over first [tries its plan](../../decisions/restore/trial-before-the-seal.md). The refusal stays, since the first missing entry may be a command from before the cut. It now names the times on both sides of the gap.

**Still open.** [A lost message](lost-message-is-refused-after-the-seal.md) can be refused after the seal.

**Test.** `FolderRestoreTest`, with a gap and with a damaged part.
