# A repeat that waited paid again

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Two equal refunds with one chosen key were unknown, and an operator repeated both. One was paid. The other got 429s for longer than `key-lifetime`, was then sent, and was paid again.

**Cause.** Every attempt of a repeated effect claimed the key as a repeat. Each such claim started the key's lifetime again, and erased the other's answer.

**Fix.** The operator's command makes that claim, once. The attempts claim as any call does. The claim also leaves the key's age alone while the provider must still remember an answer, since one command's repeats arrive at different times.

**Rejected.** Renewing the age at the first attempt only: a pause can put that attempt long after the other's payment. Never renewing an answered key: that payment's answer may have been lost, and an operator may want an old key sent again.

**Cost.** `repeat` of an effect with a chosen key is refused while the key's group is down. One with a shared key becomes unknown again if it waits for `key-lifetime`.

**Tests.** `SharedKeyAgeTest.aRepeatStartsItOnlyOnce` and `norDoesItStartWhileTheProviderMustRememberAnAnswer`.
