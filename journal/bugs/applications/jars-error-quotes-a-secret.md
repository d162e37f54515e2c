# A jar's error showed a secret in the status and the log

Status: fixed.

**Found by** a model that did not write the rule, on three real nodes.

With `pin = "${file:pin}"` and a file that held no number, a restarted node said `pin must be a whole number, not 'PINSECRET55'` in its log and in `semel status`, which the monitor's token may read. `semel deploy` printed a whole secret in the same way, also from `URI.create`.

**Cause.** A node passes on what `register` throws, and errors quote their input.

**Fix.** In a load's error and its stack, the node writes each secret that it has filled in as its reference. It cannot know a part of one, or one that the jar has encoded or logs by itself.

**Test.** `NodeJarsTest.aJarsErrorQuotesNoSecretThatTheNodeHasFilledIn`.
