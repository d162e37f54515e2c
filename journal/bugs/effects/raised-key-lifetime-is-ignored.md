# A raised key-lifetime had no effect while any effect was open

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With one kept refusal, a new effect became unknown after 90% of the old 10 s.

**Cause.** The log held one lifetime for the destination, which could only shrink while effects were open.

**Fix.** From feature level 4 each mark holds its own. A primary with a shorter setting lowers the marks that it inherits.

**Cost.** A few bytes for each keyed effect.

**Test.** `EffectFateTest.eachKeyHasTheLifetimeThatWasSetWhenItWasFirstUsed` and `aKeyLifetimeThatWasLoweredStaysLowForKeysInUse`.
