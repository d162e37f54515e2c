# Large replies to messages exhausted the heap

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** The archive failed while a backlog of messages with replies of 64,000 bytes drained. The node that led the targets' groups ran out of memory within 40 s, at 4 GB too.

**Cause.** Each receipt kept its reply in memory until the sender closed it, and so did each notice that waited for the archive. Only the senders' windows bounded those, and they count inputs. A new primary loaded all replies too.

**Fix.** A receipt keeps a reply of over 128 bytes only in its row, and a repeated message costs a read. Answers that wait to leave are charged to the memory budget, and no message runs while they exceed the group's part of a tight budget. They wait only for their own group's commits and archive. A cap on receipts would have let one dead sender stop all others.

**Test.** `MessageBacklogTest.largeAnswersThatWaitForTheArchiveStayInTheBudgetAndAreAllHeard`.
