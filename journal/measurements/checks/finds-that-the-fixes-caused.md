# How many finds the fixes of level 13 caused

Status: latest.

Three models tested the code before the fixes, for under an hour each, and wrote 25 scripts. Six more then tried the fixes for about 25 minutes each, and mended most of what they found. Nobody has tried those mends.

| Fixes | Finds | Caused by them | Holes that they left | Open |
|---|---|---|---|---|
| Workflows and schedules | 7 | 7 | 0 | 0 |
| Stored effects and names | 3 | 2 | 1 | 0 |
| Take-overs and the archive | 2 | 1 | 1 | The hole, beside old nodes |
| Floods, presets and clients | 1 | 1 | 0 | 0 |
| Keys after a lost history | 2 | 1 | 1 | 1 |
| Clocks, answers and events | 3 | 2 | 1 | 1, and one only narrowed |

So 14 of 18 came from the fixes, which is over half for four of the six rows. Five of the workflows' seven were about copies of items, which have to be compared and bound again from stored JSON. That part of the rule is the first to simplify.

One of the first 25 was also a step back: a narrow fix had added a hash of the path to the name of a stored call, so calls that c083cef6f had queued acted twice after a restore.
