# A call that was cut within its head looked like one with an empty body

Status: fixed.

**Found by.** A model, while it fixed the Python example.

**How it showed.** Cutting a call to the Python example at every byte made it take an effect with no body, once under a sequence
that had lost a digit. Any server that takes the end of a connection for the end of a head is open to this.

**Cause.** Over HTTP/1.1, `content-length` was the last header.

**Fix.** It is now written before the effect's headers. A head that has any of those has announced a body, which the server then
misses.

**Cost.** None.

**Test.** `Http1WireTest.aHeadThatIsCutShortHasAnnouncedItsBodyIfItHasAnyOfTheCallersFields`.
