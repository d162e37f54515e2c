# What a sync costs the log writer

Status: latest.

## The problem

The log writer took 13 to 18 µs an order at high rates, and 0.2 cores of five nodes at 10 orders a second. Segments were already
recycled, so a sync had no metadata to write. Yet a write of 4 KB took about 100 µs, and `ext4_block_write_begin` alone was 14% of the thread.

Linux 6.18 caches an ext4 file in units as large as the writes that made them. Segments were filled with zeros in writes of 1 MB. Every
later write, and every sync, walked all 256 blocks of each unit that it touched.

## The options

One thread wrote and synced 200 batches to each of five files in turn, on a busy machine. The buffered rows include the write of the seal.
The figures are the median CPU of a batch, in µs.

| | 4 KB | 64 KB | 128 KB |
|---|---|---|---|
| Buffered, filled in writes of 1 MB (before) | 291 | 311 | 323 |
| **Buffered, filled in writes of 64 KB** | **204** | **211** | **219** |
| Buffered, filled in writes of 4 KB | 186 | 247 | 325 |
| `O_DIRECT`, with no seal | 187 | 195 | 210 |
| `O_DIRECT` and `O_DSYNC`, with no seal | 175 | 174 | 195 |

Filling in writes of 64 KB gains 30%, and is one constant. Direct writes would gain up to 18% more, but only without the seal, the empty batch
that tells damage from a torn write. A direct seal is a second trip to the disk, and a deferred one leaves a window in which damage is not
noticed. Direct writes were not built into the log.

What is left is the cost of a sync and not of its bytes, so it falls with the rate: 7 µs an order at 57,000 a second.

## Wrong guesses

- The copy into the page cache looked like the cost. It was 1% of the thread.
- A first comparison of buffered and direct writes, one file after the other, was too noisy to order them. Taking the files in turn settled it.
- After a reboot, read-ahead may make large units again in the segments that are replayed. That was not measured.
