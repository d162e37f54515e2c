# Late advice made a member take its snapshot again

Status: fixed.

**Found by** the row `five` on separate machines, and traced by a model.

**How it showed.** A node that was short of processor time took 20 snapshots of 15 groups. Each repeat began 0.5 to 0.75 s after the first had ended.

**Cause.** A primary advises a snapshot in answer to every nack. The advice queues with the entries, while chunks have a channel of their own. So some advice arrives after the install, and the member begins again. The new request replaces the finished transfer at the source, which alone had kept the log after that snapshot. The next checkpoint drops that log, and the advice comes true. The simulator shows this; that it is what those machines did is inferred from the timing.

**Fix.** A source keeps the log after a finished transfer for its usual 10 s, even if another has replaced it. A member gives a snapshot up once its log has grown.

| Snapshots in the script, with entries 0.8 s and 1.2 s late | |
|---|---|
| Before | 2 and 3 |
| The member gives up, alone | 3 and 6 |
| The source keeps the log, alone | 2 and 2 |
| Both | 1 and 1 |

**Wrong guess.** We took the second snapshot for mere waste, and built only the member's half. That made it worse, since each new start cost the log again.

**What is left.** A snapshot that is quicker than the entries' delay is still taken twice, and so is one whose member has no room for entries.

**Test.** `BadLinkScriptsTest.aMemberWhoseEntriesComeLateTakesOneSnapshot`.
