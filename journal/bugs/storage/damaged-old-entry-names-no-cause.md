# A damaged entry in the first format was refused with no cause

Status: fixed.

**Found by** `ApplierTest.damagedEntriesApplyOrAreMalformed`, when a change to the log that it damages moved its draws.

**How it showed.** Applying the entry threw `IndexOutOfBoundsException`.

**Cause.** An entry of release 1.0.0 is translated with today's writer, which trusts the destinations and sequences that it is given.

**Fix.** The translation checks both, and reports the entry as malformed.

**Cost.** None. An entry's checksum catches such damage before this.

**Test.** The same test, unchanged.
