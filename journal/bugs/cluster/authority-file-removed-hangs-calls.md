# Calls hung once the authority's file was gone

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A client's PEM file was deleted after its first use. When a node named another event loop, half of the calls
never ended.

**Cause.** Each new pool of connections read the file again, and threw before its call had a timeout. A forwarding node did the
same.

**Fix.** The TLS context is built once and shared by all pools: by the builder, and at a node's start.

**Cost.** None.

**Test.** `TlsTest.filesThatWereLoadedAreNotNeededAgain`.
