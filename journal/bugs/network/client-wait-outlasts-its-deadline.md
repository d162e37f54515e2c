# A wait that was sent again outlasted its deadline

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** The Java client waited 20 s, and the primary was stopped after 13 s. The call failed as `unreachable` at 30 s, and did not get
202 at 20 s.

**Cause.** Every attempt asked for the whole timeout.

**Fix.** Each attempt of the client or a forwarder asks for what is left, and for at least 1 ms.

**Cost.** None.

**Test.** `SemelClientTest.asksANewPrimaryOnlyForWhatIsLeftOfAWait`, and `ForwardedWaitTest`.
