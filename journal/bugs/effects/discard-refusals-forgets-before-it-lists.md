# `discard-refusals` forgot refusals before it listed them

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** The command was stopped part of the way through 30,000 refusals. 10,000 were forgotten, and nothing had been printed.

**Cause.** It printed only after the last page.

**Fix.** It prints and flushes each page before it discards it, and stops if the output cannot be written.

**Cost.** A refusal whose discard fails is listed too, and then named as failed. The text has a heading for each page.

**Test.** `DestinationsTest.aRefusalIsForgottenOnlyOnceItHasBeenPrinted`.
