# A cancelled DELETE was sent after an equal one had succeeded

Status: fixed.

**Found by** a model that tested from outside. It removed a discount that the customer had been given since.

**Cause.** A cancelled call is sent to fetch its twin's answer. [Letting equal DELETEs through](equal-deletes-are-never-sent.md) allowed that where the provider ignores the key, and so acts again.

**Fix.** Such a call is not sent, and becomes unknown.

**Test.** `SharedKeyTest.ifTheProviderIgnoresTheKeyACancelledCallIsNotSent`.
