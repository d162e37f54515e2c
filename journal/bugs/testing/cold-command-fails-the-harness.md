# A cold node's first command failed tests on a slow host

Status: fixed.

**Found by** the project's own checks, while the host withheld about a quarter of the cores' time.

**How it showed.** `EffectsTest` twice, and `MonitorTest` once, got 503 for a forwarded command: the primary "does not answer".

**Cause.** Inferred, and not reproduced at will. These nodes do not rehearse, so their first command loads classes on their only loop. That took a median of 383 ms, and 357 ms under e93facdb, of the [700 ms that a forwarder waits](../network/forwarder-gives-up-on-a-slow-query.md). I had first put it down to an overloaded machine alone.

**Fix.** The set-up sends each group one command that is refused. A model that had not written the change found no assertion less strict.
