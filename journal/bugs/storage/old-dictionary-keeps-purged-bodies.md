# Old dictionaries kept purged keys' data

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After an upgrade from 2521bc68, at least 4 of 399 purged customers' card tokens stayed in a `.blocks` file.

**Cause.** Releases below feature level 6 made compression dictionaries from samples of any rows. The eraser copied blocks with their dictionary, and skipped files that had no row of the key.

**Fix.** An erasure rewrites every file of its group that has a dictionary, without one. Blocks grow by that, and an index addresses only 16 MiB, so one file may become several.

**Test.** `StoreErasureTest.aDictionaryGoesEvenIfItsBlocksThenNeedSeveralFiles`.
