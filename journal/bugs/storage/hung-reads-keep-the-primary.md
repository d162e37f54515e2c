# A primary whose disk hung on reads alone kept its groups

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The primary's reads hung while its writes went on. Commands for keys on disk got no answer for 48 s, and the node looked healthy.

**Cause.** A late read counted only together with a late sync.

**Fix.** A node hands over, and takes no group, while one read has been its oldest for 5 s.

**Cost.** Those keys still wait for 5 s. The read's whole age is no measure, because a queue under overload would move every group.

**Test.** `HandOverScriptsTest.aPrimaryWhoseReadsHangWhileItsWritesAreQuickLeavesAndStaysAway`.
