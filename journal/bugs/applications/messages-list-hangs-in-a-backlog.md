# Listing messages hung in a moving backlog

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** `semel messages list` got no answer in 30 s while 28,000 to 62,000 messages drained.

**Cause.** It begins with `limit=1`. The primary then read one stored row at a time, found that it had closed since the last checkpoint, and went on more slowly than the backlog moved.

**Fix.** A listing reads 1,024 rows a step whatever its limit. It also keeps only the descriptions of what it has found, and not the whole rows.

**Test.** `MessageBacklogTest.aShortListDoesNotReadTheClosedMessagesOneByOne`.
