# The record checker dated a withdrawal by its handler, and took a decline for an action

Status: fixed.

**Found by.** Both runs of the record checker on 66d08ff9. A model traced them.

| Run | What the record shows | Why Semel was right |
|---|---|---|
| `--seed 7 --seconds 60 --size 1 --faults restore,services,backlog` | An overdue call was withdrawn 4 s after an equal one was declined with 402. | Nothing was done, and the manual says that it is then withdrawn. |
| `--seed 8 --seconds 90` | A withdrawal's handler ran 1 ms after an equal call succeeded, and 250 ms after the cancellation. | The key's group decides a withdrawal, and the handler runs a commit later. An equal call may claim the freed key between the two. |

**Fix.** Only a success counts. It must not precede the cancellation or deadline, nor, before the run's first fault, the handler by over a second.

That was too weak, as a model that checked it found: it passed a withdrawal while an equal call held the key and succeeded later. A second rule forbids that, except in runs with restores.

**What was not chosen.** Holding the key until the handler has committed would close that window. It needs a third commit for each withdrawal, and the call that came a millisecond later would act all the same.

**Test.** `check.py --forge P8/P12` plants a success before a withdrawn twin's lapse, and a holder that succeeds after it. Both kept records now pass.
