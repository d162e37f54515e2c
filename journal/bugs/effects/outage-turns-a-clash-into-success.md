# An outage turned a clash into a success

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Two equal calls shared a key, and both got `duplicate`. After the key's group had been away for 3 s, 34 of 60 such effects succeeded, and none had acted.

**Cause.** An unanswered claim was also sent in the old form, whose holder is not expected to report. A duplicate was then trusted because no report was awaited.

**Fix.** Another effect vouches for a duplicate only by a reported answer.

**Test.** `SharedKeyTest.norIsItBesideAClaimOfTheOldForm`.
