# A node that was paused or cut off is ready before it knows of its lag

Status: open.

**Found by** a model that tested [a fix](returning-node-is-ready-while-it-lags.md) on real processes.

**How it shows.** A node misses 20 MB during a pause or a cut, and returns over a slow link. `/readyz` gives 200 for about 2 s, and then 503 until it has caught up. If another node of three is stopped in those seconds, commands wait for it. Nothing is lost.

**Cause.** A backup learns of commits only from its primary's prepares, and the first that shows the lag is large, or queued behind old ones.

**Not built.** Asking each group's primary, as `semel status` does, would make every probe wait for peers.

**Test.** `BadLinkScriptsTest.norDoesOneThatHasJustBeenReconnected` is expected to fail.
