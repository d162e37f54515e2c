# A reply that was not HTTP was quoted, with its secret

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A service echoed its key where a status line belongs. The key reached the log, the status and the replicas.

**Cause.** The client passed on the message of Netty's decoder, which quotes its input.

**Fix.** The client uses three fixed messages: cut short, too long, and not HTTP.

**Cost.** The message no longer says which part was malformed.

**Test.** `Http1WireTest.theClientQuotesNothingOfAReplyThatIsNotHttp`.
