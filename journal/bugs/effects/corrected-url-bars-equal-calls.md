# Equal calls could not be repeated after their URL was corrected

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A wrong URL left two equal calls with one chosen key in doubt, and once it was mended both were unknown. `repeat` was accepted, but sent nothing. Each then "belonged to a different call", the other's, for good.

**Cause.** A repeat took the key along to another account, but not to another address. The [earlier fix](moved-host-strands-equal-calls.md) covered only calls that had reached nobody.

**Fix.** A repeat takes the key to the new address, unless an equal call was answered at the former one. Then the command is refused at once. If the address changes again before the call is sent, the effect becomes unknown and can be repeated again.

**Tests.** `SharedKeyAddressTest.anOperatorsRepeatTakesTheKeyAlong` and `butIsRefusedIfAnEqualCallWasAnsweredAtTheFormerAddress`.
