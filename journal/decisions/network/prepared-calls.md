# Fenced calls from a prepared head

Status: in force.

Most of a node's calls are fenced. Each built a list of headers, three strings and a request, searched
HPACK's table for every field, and built its ID again to compare it with the echo.

Now a channel keeps one head for as long as its lease and secrets last. A call is one object that
writes its two numbers and reads its reply. The encoder keeps the bytes of a shared list until its
table changes. `HeaderEncoderTest` checks random mixes against Netty's decoder.

The figures are for the sending thread alone, on a busy machine: eight groups, 4,000 calls in flight,
bodies of 300 bytes, a server on loopback. Each is the median of three runs, side by side, of 3.5 million calls.

| | CPU a call | Allocated |
|---|---|---|
| Before | 2.50 µs | 1,170 B |
| Now | 1.80 µs | 720 B |
| Now, but shared lists are encoded each time | 2.02 µs | 720 B |
| Now, but numbers are written through strings | 1.96 µs | 870 B |

Everything is in the cache in this loop, so a node pays more for each object than it shows.

About 400 of the remaining bytes are the reply's frames and headers as Netty's reader delivers them:
slices, flags, builders and a flat list. A reader of our own could save them, but they showed as only
about a fifth of the profile, some 0.4 µs, and it would need Huffman decoding and fuzzing. It was not built.
