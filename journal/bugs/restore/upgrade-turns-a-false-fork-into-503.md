# An upgrade made a false fork refuse its clients

Status: fixed.

**Found by** a model that tested [the refusal of a proved fork](forked-group-answers.md) from outside, in two ways. No release had it.

Groups that had [falsely forked](accepted-fork-forks-again.md) at 79ad4966 answered 503 once they were upgraded. So did a [falsely forked](endpoint-put-back-forks.md) group that a node of 79ad4966 had led meanwhile.

**Cause.** A fork counted as proved if the log's byte for "not compared" was clear. That release logs every fork so, and clears the byte of a later one.

**Fix.** It counts only if the same entry has both logged the fork and ended the comparison, which that release never does. A true fork that it logged is refused once it is proved again.

**Test.** `ForkedGroupTest.aForkAsLevel10LogsItIsNoProof` tests the rule alone. Only the tester's two scripts run that release, and they are not in the source tree.
