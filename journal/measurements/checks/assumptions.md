# What the code assumes of Netty, RocksDB, HTTP and files

Status: latest.

The simulator replaces all of these with fakes, so it cannot show that the fakes are faithful. Their authors checked
[HTTP](../../decisions/network/http.md#what-was-assumed-of-netty-and-http2-and-how-it-was-checked),
[RocksDB](../../decisions/storage/state-store.md#what-was-checked-of-rocksdb-1181) and [syncs](../../decisions/storage/shared-log.md#what-is-assumed-of-syncs).
A second reading then looked for what those lists leave out. Three assumptions were false.

## Files

| Assumption | Finding |
|---|---|
| A sync covers what an earlier process wrote | **False after a failed sync.** ext4, XFS and Btrfs all mark the pages clean ([Rebello and others, 2020](https://www.research.ed.ac.uk/en/publications/can-applications-recover-from-fsync-failures)), so bytes that stay readable are never written. |

A node halts on a failed sync and is started again. It then read the last batch from the page cache, synced it to no
effect, and promised it. With the tests' fake disk taught this behaviour, the next power cut left a hole in a log that
had been reported durable. A node would have found that out and taken a new identity. The receiver's `FileJournal` had the
same flaw and no replica: it would have refused to open, or forgotten an effect that it had reported.

Both now write their last batch over itself when they open, unless a seal shows that it was synced. Reading with
`O_DIRECT` would also do, but rules out some file systems. Cutting the batch off would not: it may have been promised.
The fix was not tried on a really failing device, and only the node's log has a test of the failure. Files that are replaced
whole are not affected, since one whose sync fails is never renamed into place.

## RocksDB

| Assumption | Finding |
|---|---|
| Loading the native library leaves nothing behind | **False.** `NativeLibraryLoader` unpacks it to a temporary file that the JVM deletes on an orderly exit. A node always halts or is killed, so each start left 16 MB; a node that restarts every two seconds would fill the folder. It is now deleted once loaded, as Netty does with its own. |
| A staged file outlives a failed ingestion | Yes. `external_sst_file_ingestion_job.cc` links it, and removes the original only on success (an older revision than 11.8.1, which agrees with the `strace`). |

## HTTP/2

A call counts as certainly not sent after REFUSED_STREAM, or above a GOAWAY's last stream. RFC 7540, section 8.1.4 (now
RFC 9113, section 8.7) guarantees both. The tests play that against a scripted peer, so the client was also run against
nginx 1.31.1 as a proxy with its defaults: 128 streams, and GOAWAY after 1,000 requests. Each row is 20,000 POSTs.
The output of a sixth run was lost.

| Protocol | Open at once | Body, bytes | Answered | Certainly not sent | Of those, in nginx's log | In doubt |
|---|---:|---:|---:|---:|---:|---:|
| HTTP/2 | 50 | 200 | 19,521 | 479 | 0 | 0 |
| HTTP/2 | 50 | 20,000 | 19,815 | 185 | 0 | 0 |
| HTTP/2 | 1,000 | 20,000 | 19,120 | 880 | 0 | 0 |
| HTTP/1.1 | 200 | 200 | 20,000 | 0 | 0 | 0 |
| HTTP/1.1 | 200 | 20,000 | 20,000 | 0 | 0 | 0 |

So the stream limit, flow control and GOAWAY work with a server that shares no code with the client. Each call that meets
a GOAWAY costs one back-off. The client could send those again by itself; it does not, and so keeps its rule of never retrying.

## Netty 4.2.21

| Assumption | Finding |
|---|---|
| HTTP sockets have `TCP_NODELAY`, which the `http` module never sets | Yes: `PlatformDependent` turns it on by default everywhere but Android |
| Netty uses `Unsafe` for its buffers | Only with `--sun-misc-unsafe-memory-access=allow`. Its debug log shows it off on Java 25 without that option, which `bin/` passes to every JVM. The runs above were without it, as a user's client may be. |
| Raw UTF-8 in a request line reaches the router unchanged | Yes, for Latin, Arabic, Chinese and emoji keys, over both protocols and when forwarded |

## Jackson's TOML

| Assumption | Finding |
|---|---|
| A number in an application's settings reaches it as written | **False.** The tree dropped trailing zeros: `1.10` arrived as `1.1`, and `100.0` as `1E+2`. Both now keep their digits. |

## Left as it is

- A request in absolute form (`GET http://host/path`), which only a proxy should be sent, gets 404.
- The client tries only a host name's first address.
