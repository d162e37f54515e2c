# A confirmed record could never be read

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After 100.00 plus `1e-1000`, or a map's key that was very long or cut within an emoji, every read of the record got 500.

**Cause.** The reader had limits that the writer lacked, and nothing checked that what was written could be read.

**Fix.** `put` reads each value back as its own class, under the limits that every release has, and throws if that fails or gives another value. That
also catches a field of an interface type, a class with no usable constructor, and a constructor that changes its arguments. Stored records are read
with no limit on numbers and names, so those of earlier releases open.

**Cost.** One more parse for each `put` of anything but bytes. A value that can only be written must be given as bytes, from `toJson`.

**Tried and failed.** Jackson's parser of characters refuses the escape for half of a surrogate pair, just as that of bytes does. It is now given the
character itself.

**Test.** `RecordsReadBackTest.whatTheReaderWouldRefuseIsNotWritten`, `suchRecordsOfEarlierReleasesOpen` and
`aValueThatWouldComeBackAsAnotherOrNotAtAllIsNotWritten`.
