# Many look-ups of keys at once exhausted a primary's heap

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A hundred requests at once to `GET /v1/keys/{app}/{key}`, for keys with 96 open messages of 250 KB, ended a 1 GB node with `OutOfMemoryError`.

**Cause.** Each listing held up to 25 MiB of rows while it scanned. Nothing counted them, or limited the listings under way.

**Fix.** A node runs four listings of messages, timers, effects or records at once. A turn lasts until the answer has been encoded. The others wait, and hold only their requests.

**Test.** `ListingsTest`.
