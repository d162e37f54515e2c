# Equal calls were never sent after their host was corrected

Status: fixed.

**Found by** a model that tested from outside. Two equal calls with one chosen key had reached nobody. Both became unknown, and could not be repeated.

**Cause.** Each held the key for the former address, so each found it taken by the other. A change of account did the same.

**Fix.** An effect that finds its key taken, and has not acted, stops holding it. The last holder takes the key along, and the others share it again. The row keeps the time of its newest attempt, so a late copy of such a claim strikes nobody off.

**Rejected.** Only reading the former host's row cannot tell a holder that has reached nobody from one that may have acted. A release, as for a cancellation, bars an effect from acting, and all may release at once.

**Cost.** If the other call may have acted, this one is pending until that closes or `key-lifetime` ends, where it was unknown at once. Each attempt under a shared key rewrites the row.

**Test.** `SharedKeyAddressTest.equalCallsThatReachedNobodyFollowTheirDestination`, `noneFollowsIfOneMayHaveActed` and `aLateClaimFromAnotherAccountDoesNotStrikeOffAHolder`.
