# One copy of an entry

Status: in force.

## The problem

A backup copied each entry out of its frame, and again into its log's pages once it was committed and durable. With 780 bytes an order and four backups, the first copy was 3.1 of the 53 KB that an order allocated.

## The change

A prepare is now read where it lies in the frame, and the log copies an entry into its pages as it takes it. An entry that is replaced leaves dead bytes there, which go with the page.
A prepare for a group on another loop is copied first. The simulator overwrites each frame once it has been read, and planted mistake 42i shows that this catches a message that outlives its frame.

A page's index had room for an entry every 256 bytes, which was 11% of the page, and entries at the peak take 3 KB. It now has at most 256 places, and a large array gets several indexes.

By those sizes the two save 3.1 and 0.3 KB an order. They were not timed by themselves. What is left of the copy is 0.9 µs an order in a profile at the peak.

## What was not built

| | Why |
|---|---|
| Pages from a pool, which would save the other 3.9 KB | Checkpoints, the archive, the feed and a new primary read pages on other threads, for as long as they like. A page that was reused too soon would store wrong data, to save the 0.3 µs that clearing it takes. |
| Each group's entries in one array that the decoder fills | It needs no lent frames, but prepares that are dropped would take room that nothing counts. |
| Encoding a prepare once for all four backups | Encoding and copying frames take 0.5 µs an order. The 4 µs beside them are the cipher and the kernel, which each link needs for itself. |
