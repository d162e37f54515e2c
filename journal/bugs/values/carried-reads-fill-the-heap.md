# Notes of carried fields filled the heap

Status: fixed.

**Found by** a model that tested ca80ad7e from outside. No release had it.

A command read a record of 20 KB 12,000 times. It had taken 0.5 s, and now failed, or halted two nodes with heaps of 400 MB.

**Cause.** [A fix of the fields' order](sorted-carrier-undoes-an-older-jars-value.md) kept each read's whole map until the run ended.

**Fix.** That fix is undone. The tester's script passes again. No test in the source tree measures what a run's reads keep.
