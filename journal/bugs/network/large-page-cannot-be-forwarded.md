# A page of over 4 MiB could not be forwarded or listed

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A thousand effects with long keys gave 200 at the primary, 503 elsewhere, and exit 1 from `semel effects list`.

**Cause.** The clients of nodes had the HTTP client's default limit on a response.

**Fix.** They have none. A node bounds its answers by its own memory budget. A page is not cut short, since a short page tells its
reader that the list has ended.

**Cost.** None.

**Test.** `SemelClientTest.aPageOfManyMegabytesIsRead`.
