# One slow reply of an old node refused a take-over

Status: fixed.

**Found by** a model that tried to break [the fix that caused it](new-certificates-silence-the-witnesses.md). No release had it.

**How it showed.** An old node took over 3 s for one status. The restore exited with 2, and advised `--incomplete`.

**Cause.** A node that gave no status and then answered a handshake was taken for one that could not be asked.

**Fix.** It is asked once more, with 15 s to answer.

**Test.** `SurvivingNodesTest`.
