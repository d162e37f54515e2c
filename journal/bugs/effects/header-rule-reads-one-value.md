# A rule read only the first header of its name

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** With a `retry` rule on `processed: no`, a reply with both `processed: no` and `processed: yes` was sent again, or refused,
by the order of the two. One that a proxy had joined into `no, no` matched no rule, and fell to the defaults.

**Cause.** A rule was given the first value, and compared it whole.

**Fix.** It is given all values as one list, and matches if the whole or every item does. If only some items do, the reply is in doubt.

**Cost.** A rule that relied on a first value being followed by others now leaves a doubt.

**Test.** `ProviderSenderTest.aRuleReadsEveryValueOfItsHeader`.
