# Old equal calls took no turns once their key was used again

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Equal calls, whose chosen key the provider ignores, stayed unknown until the key's claims had ended. The application then emitted the call again. While that one ran, `repeat` was accepted for two of the old ones, and three calls acted.

**Cause.** An effect that is older than the key's present claims is told only that the key may have been used. The [question of whose turn it is](repeat-overtakes-an-equal-call.md) got that answer too, and it names nobody to wait for.

**Fix.** That question is asked in nobody's name, and is now answered from the present claims whatever the effect's age.

**Test.** `SharedUnkeyedCallTest.oldCallsTakeTurnsWithOneThatUsesTheirKeyAgain`.
