# A refused HTTP/2 stream made an effect act twice

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Behind a stock HAProxy, a provider acted and dropped its connection. HAProxy reset the stream with
`REFUSED_STREAM`, and Semel sent the at-most-once effect again. A keyed effect that had acted was reported as refused.

**Cause.** The HTTP client took that code as proof that nothing was done, as the RFC promises. HAProxy sends it for a request that
it has passed on.

**Fix.** A reset stream is in doubt, whatever its code. The client no longer tells the codes apart. A `GOAWAY` still proves that
later streams were not taken.

**Cost.** An at-most-once call that a server truly refused becomes unknown. The two cases are the same bytes on the wire, so no
rule can keep both.

**Test.** `Http2WireTest.aStreamThatIsResetIsInDoubtEvenIfItWasRefused`.
