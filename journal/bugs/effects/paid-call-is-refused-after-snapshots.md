# A paid call read as refused after all disks were put back

Status: fixed.

**Found by** a model that tried to break [a fix](decline-after-a-power-cut-needs-an-operator.md), which caused it. The lost history had paid. The repeat got 402 for the balance that the first call had spent, or Stripe's 400 for a date that had passed since. Both ended as refused.

**Wrong guess.** That a provider which remembers a key can only replay, or say that the key was used. It may check the request first, as the rule for lost answers already allowed.

**Fix.** Only a preset's refusal with the status 402 or 2xx is believed, which is the result of running the call.

**Cost.** After a power cut, other 402s and presets' validation errors wait for `release` again.

**Test.** `FullRestartTest.onlyAPresetsDeclineNeedsNoOperator`.
