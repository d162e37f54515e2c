# A 401, 425 or 429 from a gateway that had passed the call on

**Found by.** A model, reading the code.

**How it showed.** Open. An at-most-once effect acts, a gateway answers one of these, and the effect is sent again.

**Cause.** These statuses mean that a request was not applied, and Semel believes them.

**Fix.** None keeps both promises. Take two runs with the same reply: in one the provider turned the call away, and in the other
it acted first. To send again acts twice in the second. Not to send again loses the effect in the first, which is every rate limit
and every expired token. An operator who knows of such a gateway lists the statuses under `replies.doubt`.

**Test.** `AmbiguousServiceTest.aCallThatIsTurnedAwayAfterItActedIsNotRepeated` is expected to fail.
