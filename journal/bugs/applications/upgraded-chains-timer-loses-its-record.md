# The timer of an upgraded chain lost its record

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A call was open across an upgrade from below feature level 6. Its outcome handler scheduled a timer, and the record that the chain's command had written expired before that fired.

**Cause.** Such an effect stores no names, which also stands for a chain with over 1 KiB of them. For those, a timer pins only the records of the run that schedules it.

**Fix.** An effect whose chain has too many names now says so, in a field that earlier levels ignore. If one has neither names nor that field, a run that schedules a timer first pins every record that its key has then, four at a time. So those records stay until at least ten minutes after the timer is due. That includes chains with too many names that an earlier release left open.

**Test.** `UpgradedChainTest`, with 1,100 records on disk.
