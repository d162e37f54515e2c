# A long list or a PDF was read again and again

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** A read whose reply was over 1 MiB, or a PDF, stayed pending after 17 answered calls. 200 such reads opened the breaker, and delayed payments.

**Cause.** Each body that was not whole JSON counted as damaged on its way, which a repeat may mend.

**Fix.** A body that Semel's own limit has cut, or that is whole and in another format, is judged by the provider's header: a read is done, and a payment is unknown. Without such a header, a success that is over the limit is unknown. Broken JSON and web pages stay in doubt.

**Test.** `PresetOperationsTest.onlyAReplyThatARepeatMayMendIsInDoubt`, and `ReplyRulesTest.aSuccessThatIsTooLongForAnOwnRuleIsNotAskedForAgain`.
