# A kept answer or value stopped its flow

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. A stage stored what `resultOf` gave, and its outcome stayed pending, because the provider's answer had more fields than the class. So did the outcome before a wait whose early value had a field that a new jar's class lacked.

**Cause.** Both were read as records, and a record that is read in part bars writes of itself and of its class.

**Fix.** `Records.bind` binds kept JSON by the rules of what it is, and bars nothing. A stage notes whether its answer is a message's reply.

**Test.** `WorkflowValuesTest.anAnswerWithMoreFieldsThanItsClassCanBeStored` and `EarlySignalTest`.
