# A primary whose large packets were lost kept its groups down

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One node's path dropped packets over 1,400 bytes. No command committed in 45 s, and four healthy backups went on following it.

**Cause.** Heartbeats and empty prepares passed. Only backups watched for a stall, and a backup that gets no entry has none to wait for.

**Fix.** A primary resigns when nothing has committed for 6 s and a member with room and a sound disk has taken none of its entries in that time. Its
node then hands over all its groups and leads none for a minute, twice as long after each repeat, up to an hour. It stays a backup.

**Cost.** The group is down for about 8 s, and again whenever the node is tried anew. `/readyz` fails while the node rests.

**Test.** `BadLinkScriptsTest.aNodeWhoseLargeFramesAreLostGivesUpItsGroupsAndGetsNoneBack`.
