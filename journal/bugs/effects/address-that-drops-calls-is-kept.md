# An address that closed every connection was never left

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A TLS terminator whose service was down took each call and closed. The name's healthy address got no call in a
minute.

**Cause.** Only a timeout or a reset stream counted against an address.

**Fix.** Any connection that ends with a request unanswered counts, and so does a `GOAWAY` that disowns one.

**Cost.** None.

**Test.** `AddressesTest.anAddressThatDropsEveryRequestIsLeft`, over both protocols.
