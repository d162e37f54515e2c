# Entries that cannot be read

Status: in force.

## The problem

A command read 80 records of 900 KB whose lifetime had passed, and emitted an effect with a handler. Such records are
written again so that the handler will find them ([expiry](../storage/expiry.md)), and those writes were outside the decision's 1 MiB.
They compressed to almost nothing, so the entry of 72 MB was replicated and committed. The reader refused anything over
64 MiB, and every node halted at every start.

## Options

| Option | Trouble |
|---|---|
| Count the rewrites in the decision's budget | The same command would get 200 or 413 by how far the horizon lags, and an outcome handler could stick for good. |
| Hold the horizon below those records | One busy key would stop expiry for its group. |
| Rewrite a few, and run the handler again | The first can be overdue again before the last is written. |
| Write them before the decision, in entries of their own | Chosen. They change no value, so they need not commit with it. |

The values are all read before the first is written, because sealing an entry may move the horizon past the others.
The cost is that one command can put more than the usual 8 MiB in flight; the group then refuses commands until it commits.

## Siblings

A refusal's text was logged with no limit, and names and contexts were counted in characters, at up to three bytes each.
Both now count in bytes. A record's framing is still not counted, since that would lower the limit for existing
applications. A test writes as many three-byte names as fit, and the entry stays under 4 MiB.

## The two ends

The writer halts its node rather than seal more than 8 MiB, which is a quarter of a frame between nodes. No known decision
gets there. The reader has no limit of size any more, only zstd's greatest ratio as a check on a damaged length: refusing
an entry that has committed can only turn a large entry into a dead cluster.
