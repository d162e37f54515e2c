# `semel send` never got past purged keys

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Each repeat of an interrupted send stopped at the tenth key that had been purged since, and advised another run. 18 keys were never reached.

**Cause.** 410 counted as no answer. So did the 422 of a key that had taken the ID with another input.

**Fix.** Both are final, so they do not count towards the ten. A purged key is listed as such, a 422 as a refusal, and the exit code is 3.

**Test.** `LibrariesTest.aRepeatedSendGetsPastKeysThatHaveTheirFinalAnswers`.
