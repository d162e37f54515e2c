# A forwarded input bypassed its accessors

Status: fixed.

**Found by** a model, testing from outside.

A command sent its own input to a command of another class, which got a whole card number where the accessor masks it. A timer whose accessor gives a default for a null list failed its run.

**Cause.** The fix that makes inputs arrive equal wrote fields whenever any command took the class. It guessed that this command would be the target.

**Fix.** The writer asks for the class of the target command, and the process-wide flag is gone. If that is the value's own class and a required field is null, the accessors' values are sent, provided that they read back alike.

**Tests.** The kit's `CarriedValuesTest.anInputThatIsForwardedToAnotherClassHoldsWhatItsAccessorsGive` and `anAccessorMayGiveWhatARequiredFieldLacks`.
