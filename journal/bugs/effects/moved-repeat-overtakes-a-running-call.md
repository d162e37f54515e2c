# A repeat at a new host overtook a running equal call

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** During a rolling change of host, one of several equal refunds was unknown while another ran at the former host. No record showed a refund, so the operator repeated it, and both hosts paid.

**Cause.** [Letting a repeat take its key to a new address](corrected-url-bars-equal-calls.md) caused it. A repeat waited for equal calls only if the provider ignored the key, but a key protects nothing across hosts. A changed account had the same hole before.

**Fix.** Any repeat with a chosen key is refused while a holder of that key may be calling. The holders are asked before the repeat's claim, so that a refusal leaves the key where it is, and again after it, since one may have started in between. A holder that starts later finds the key taken. The refusal that follows an equal call's success at the former host advised making the call by hand, and now says first that an equal one may have acted there.

**Cost.** That also holds at an unchanged address, where the key would have protected the call. One command that repeats several equal calls may thus have to be run again, or during a pause.

**Test.** `SharedKeyAddressTest.orWhileOneIsRunningAtTheFormerAccount`.
