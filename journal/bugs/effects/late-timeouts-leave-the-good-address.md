# Late timeouts sent calls back to a hung address

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Of a name's two addresses, one hung. Calls moved to the other, and back again each time that an old call timed
out.

**Cause.** `Addresses` did not note at which address a call had ended, and blamed the current one.

**Fix.** Results are counted for each address. Only the current one's move new connections on, and only a failing address's
connections are retired.

**Cost.** None.

**Test.** `AddressesTest.aLateFailureAtAnAddressThatWasLeftMovesNothing`.
