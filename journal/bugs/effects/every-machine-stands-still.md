# A keyed retry acts twice if every machine that is heard has stood still

Status: open.

**Found by** a model, while it fixed [the standstill of most machines](most-machines-stand-still.md).

**How it shows.** All of a group's machines stand still with both of their clocks, as on one paused host, for longer than a key has left. The retry then leaves with a lapsed key, and acts again. The same happens if the members that kept running stay unheard for 1.5 s after the others wake.

**Two runs that look alike.** In both, a keyed call is written at time 0, the provider acts, and its reply is lost. Keys last 24 h.

| | Run A | Run B |
|---|---|---|
| At 1 s | Nothing happens | Every machine stands still for 25 h, with its wall and monotonic clocks |
| What the nodes then read | Clocks at 1 s, the same messages, and a new connection that opens | The same |
| What is needed | A retry, or no lost reply is ever made good without an operator | No retry |

No input of any node differs before the retry's first byte, so no rule on the members' clocks can serve both.

**What could still be tried.** A request before each retry, whose reply's `Date` gives the provider's time. It would tell the runs apart wherever the provider or its gateway sends that header, so the proof above holds only for providers that do not. The `Date` of the retry's own reply comes too late. It needs a request that is harmless at every provider, on the retry's own connection, and counted against a declared rate. It has not been built.

**Test.** `PausedPrimaryScriptsTest.norIfAllThreeStoodStill`, expected to fail.
