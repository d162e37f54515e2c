# What five nodes allocate at the peak

Status: latest.

An order allocated 53 KB in `b3d71c79`, and may allocate 25. This is one run at 80,000 a second with the headline's options and no preload, sampled for 12 s:

    PROFILE_EVENT=event=alloc,interval=512k,total testing/profile --rate 80000 ...

| | KB an order | The largest parts |
|---|---|---|
| The engine | 20.4 | About 7 are the application's own objects. Reading old rows 1.2, rows' keys 1.0, the entry and its place in the log 1.4. |
| The stores' writers | 4.4 | Pages of effects 0.8, open files' indexes 0.6 |
| The backups' logs | 2.9 | Their pages 2.5 |
| Requests | 1.8 | |
| Calls and their results | 1.7 | An exchange for each call 0.75 |
| All else | 1.4 | |
| **In all** | **32.6** | |

[Kept buffers](../../decisions/storage/one-filter-for-new-keys.md#reading-a-row-that-is-there) have since taken 1.8 KB off the engine, in its harness. **So the target is missed by about 6 KB.**
A KB costs the engine [about 0.3 µs](what-bounds-the-engine.md#bounds), so those are worth about 2 µs.
Half of them are the pages of the log in memory. We did not reuse those: frames that are being sent and checkpoints refer to them, and a page that was reused too early would store wrong bytes.
