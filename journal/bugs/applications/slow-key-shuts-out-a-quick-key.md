# A slow key shut out a quick key of its handler

Status: fixed.

**Found by** a model, testing from outside.

With one message of 3 s on one key, another key's quick commands to the same worker's handler failed for 58 s in a row.

**Cause.** Once [a key's runs were paced together](twenty-slow-messages-starve-a-worker.md), one timeout behind the slow run put the whole quick key into its handler's rest. It then sent nothing that could clear it.

**Fix.** A key's new inputs share that rest only after two of the key's own trials have timed out at a free worker, whatever their inputs.

**Test.** `SlowRunsTest.aKeyThatTimedOutBehindASlowOneDoesNotShareItsRest`.
