# A slow archive starved chosen keys and events for good

Status: fixed.

**Found by** a model that tested from outside. With uploads of 2.1 s, which count as well, no call with a chosen key left in 90 s, and a busy group gave an event 503 at each of 12 deliveries. With a busy group 1.1 s was enough. e93facdb had neither bug, since its answers did not wait.

**Cause.** An answer waited 2 s for the newest committed entry to be archived, and each retry waited for a newer one. A claim's asker also gave up after 2 s.

**Fix.** While the gate is open an answer waits for up to 10 s, which is two uploads that just miss counting as a stall. A claim's asker waits that much longer, while it hears most of the key's group. A repeated command waits only for its own entry.

**Cost.** A hung archive gives an event its 503 after 5 s, not 2.

**Not chosen.** Waiting longer only while the key's group has a known primary: a node knows none for groups that it does not hold. Answering a retried claim without writing it again: the newer attempt's time is what `ALONE` is judged by.

**Test.** `SlowArchiveTest`, and `OpenClaimsTest.aClaimWaitsLongerIfItsAnswerWaitsForAnArchive`.
