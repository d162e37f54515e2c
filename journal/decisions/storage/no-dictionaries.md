# Compressing without dictionaries

Status: in force.

## The problem

zstd was the largest single item of a primary's profile: 20% of its warm time, and 10% of the loops' in a cluster. Nearly half of that built and applied entropy codes, for blocks of a few KB.
A dictionary [of tables alone](dictionaries-without-text.md) was meant to spare the building, but zstd still built a Huffman table for each block to compare.

## Options

`testing/primary-cost/run` with the plain jar, the builds taking turns on a busy machine. Ratios within 3% are noise.

| Dictionary | Level | Other settings | A primary's time | Bytes an order |
|---|---|---|---|---|
| Tables | 1 | | 1 | 751 |
| Tables | 1 | Matches of 7 bytes or more | 1.02 | 758 |
| **None** | **1** | | **1.00** | **764** |
| None | 1 | Matches of 7 | 0.98 | 771 |
| None | -1 | | 0.86 | 839 |
| None | -1 | Matches of 4 | 0.87 | 832 |
| None | -1 | Matches of 4, and a table four times as large | 0.90 | 828 |

The last two rows are from a second run, scaled by the row before them.

The guess was that the dictionary's slower matcher cost the time. Dropping it gained nothing, and lost nothing either, so it no longer earned its code.
Level -1 leaves literals uncoded, which saves about 9 µs an order for 12% more log and disk. An earlier try of level -3 kept the dictionary, and gained only 2%.

In a cluster the gain did not stand out from the noise. `testing/ablate` ran the headline set-up at 28,000 orders a second on 16 cores of a slow host:

| | Loops' µs an order |
|---|---|
| Level 1 | 221.8 ± 3.6 |
| Level -1 | 219.8 ± 3.3 |
| No compression | 234.2 ± 3.5 |

So five replicas pay for the bytes with some of what the primary saves, and compressing at all is worth it.

**Level -1 was chosen on the first table, and that was wrong.** It is the commit "Compress blocks without dictionaries or Huffman codes". The two levels then took three turns each at the peak.
In the first two the host withheld 2.6 to 9 cores, and they show nothing: 312 and 281 µs for level -1, and 365 and 252 for level 1. The third was calm:

| | µs an order | Bytes to a backup | The machine's disk | Refused |
|---|---|---|---|---|
| Level -1 | 245 | 914 | About 780 MB/s | 2.0% |
| Level 1 | 233 | 812 | About 690 MB/s | 0.6% |

One pair proves no gain for level 1. But no run of a cluster showed one for level -1, and its bytes are certain.

Training, sampling and the sharing of dictionaries among groups are deleted. Their readers stay for stored data.
