# A disk that is really full needs an operator

Status: open.

**Found by** a model, in the lab.

**How it showed.** On a full disk, outcomes that write over 512 bytes each wait until room is made, and a write that finds no room halts its node.

**Cause.** An outcome's size is unknown when its command is admitted, and another program can take any room at any time.

**What is fixed.** Semel no longer overruns its own reserve with [compressible rows](compressible-outcomes-fill-the-disk.md), and [dead rows are
freed](snapshot-leaves-no-room-to-compact.md) on a tight disk. RocksDB's [file of options](options-file-halts-a-full-node.md) halts no node. Deleting [small rows](deleted-small-rows-stay-on-a-full-disk.md) frees their log.

**Why the rest stays.** Two runs can be the same until their outcomes come, and then write nothing, or 1 MiB each for ever. Only reserving the worst case would
serve both, which is 1 TB for a million open effects. A failed write may be half done, so the store takes no other until a boot has recovered it.
Neither case loses data. Refusals with 2.3 GB free were not reproduced. They fit the reserve, which is 512 MiB, 1 KiB for each
open effect, and a compaction of up to 2 GB.

**Tried and failed.** A prototype repeated each of Semel's own writes until there was room, as if the disk had stalled. Another program filled one real node's disk
for 15 s. The node halted at RocksDB's options in four rounds of six, and lived through the other two, in one of which writes waited. It was not landed. A flush of RocksDB
or a sync that finds no room cannot be repeated in that way, so the halt would only be rarer. And a node that waits frees nothing, where a boot deletes unfinished files and the ballast.

**Traced, and not built.** The node could close its host and boot again within the process, as it does for a bad disk. But Java reports a full disk only as text in the user's language, so the node would have to guess which failures to survive. The boot would also have to wait for room, on the loop that follows the cluster map. It would do what the packaged systemd unit does already, which starts a halted node again after 2 s.

**Test.** `BlockStoreTest.aWriteThatFailedForWantOfRoomCanBeMadeAgainWithNoRestart` and
`FullDiskScriptsTest.noNodeHaltsWhenAnotherProgramTakesTheLastOfItsDisk`, which are expected to fail. Random seeds allow that halt.
