# Erasing a key

Status: in force.

## The problem

A customer could not be erased. A handler could not find all of a key's rows, remembered answers held its data for a week, and a deleted value stayed in four kinds of file.

## Removing the rows

| Option | Verdict |
|---|---|
| Delete them in the decision | A key's rows fit in no entry |
| An epoch in each row's key | Every run of every key would first read its epoch |
| A tombstone for the key, for ever | The same read, or memory for each key ever purged |
| **One row that hides the others, until a sweep has removed them** | Chosen. A primary holds the few such rows in a map, so other keys pay one `isEmpty`. |

The sweep lists only the store, so it waits for a checkpoint, and the key takes no write meanwhile. That makes it safe for any primary to begin again. Queries and repeats are answered at once.

An outcome handler that ran afterwards would find its records gone, and then throw for ever or write the data back. So none runs. A purge in an outcome handler shares its command's ID with the effects that it orphans, so later effects carry the purge's ID.

## Removing the bytes

| Option | Verdict |
|---|---|
| Wait for expiry and ordinary compaction | A record with a lifetime of ten years stays for ten years, and RocksDB's last level for ever |
| A cipher key for each key, which is destroyed | Ends compression across rows, and every order pays. The cipher key needs erasing too. |
| Rewrite every file daily | Clusters that never purge would pay, and the archive would get every file again |
| **Rewrite the files that hold the key's old values** | Chosen |

A replica that was down, or came from a snapshot, must erase too. A list of its own would miss the snapshot, and a replicated one could end before it returns. So the request is a replicated row that *each store deletes by itself*. It travels with exactly the files that still need it.

An old value becomes a tombstone, which leaves every index as it was. The price is that names stay.

The log's segments are recycled, and the end of one may never be written over. A file now has a greatest age. Only the last spares may go, since recovery expects no unused segment before a used one.

The archive takes a new checkpoint only after a decision, so an idle group would have kept its old one for ever. An empty decision follows each time that the last purge's age doubles.

## What it costs

By `testing/primary-cost/run`, an order that purges nothing took 0.91 of its time before, which is a busy machine's noise, and allocated and logged no more.
On three real nodes, a purge of 20,000 records was answered in 10 ms, and the key's next command in 2.7 s. After that of an empty key it took 3.8 s, so the checkpoint sets that wait.
Erasing from a large store under load was not measured.

## What went wrong

- The sweep blanked answers that were blank already. Each write went to the end of the bucket that it was listing, so with quick checkpoints it never ended. The simulator found it in its fourth seed.
- The first search tried to unpack from nearly every offset, and took minutes. It now tries only those that look like a frame's header.

## Checks

`ErasureTest` searches every file of three nodes and of the decrypted archive, unpacking whatever looks like zstd at any offset. It first finds each kind of secret, and afterwards still finds a neighbour's.
Seed 10 catches the planted mistakes 96c to 96e: timers that stay, rows that are not hidden, and live values that are erased.

## Details at 2.0.0

- A group tracks each purge until it has looked through all of its open calls and messages, and every member is at level 8. If the key has any, that also waits until the disks have room for commands. Refused messages lose their inputs even on a full disk.
- Removal from the store begins within about 5 s, and the feed can show the records until then.
- An unnamed fenced call that has waited on disk, or through a change of primary, may be sent in spite of a purge.
- A node erases all of a group's purged keys together. It copies each file of up to 15 MiB that holds one of their values, compacts the permanent rows, and later uploads the new files.
