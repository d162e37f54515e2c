# Calls during the first upload

Status: in force.

**Problem.** The manual said both that no call leaves before the archive has its command, and that effects go on while a running cluster makes its first upload. The question was whether a restore can repeat such a call.

| When the cluster is lost | The restore | Its calls |
|---|---|---|
| Before every group has a checkpoint | Is refused | None is made. |
| After that, and before the archive has the entry that makes effects wait | Counts as incomplete, because each checkpoint and segment says whether effects waited | Are held, as after a detachment. |
| After that | Is complete | All that left without waiting came from earlier entries, which the archive has. |

So the promise is that **an archive which counts as complete has the command behind every call.** A new or restored cluster has no such window, since its effects wait from its first entry.

| Option | Verdict |
|---|---|
| Effects wait during the first upload | Stops every call of a running cluster for as long as its whole state takes to upload. Until the last checkpoint there is nothing to restore, so the wait protects nothing. |
| Effects wait from the first checkpoint of their group | This is nearly what happens: a group logs the wait as soon as its checkpoint has arrived and its members agree on the archive. |
| Refuse a restore inside the window | Throws away a usable archive. |

**Test.** `RestoreScriptsTest.aClusterThatIsLostAtTheEndOfItsFirstUploadRepeatsNoCall` loses a cluster in the second row, with calls that the archive lacks, and judges by the services' records. It fails if the restore ignores whether effects waited.
