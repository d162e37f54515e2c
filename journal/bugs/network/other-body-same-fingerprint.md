# Another body got the first answer

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A body with another amount, and a note chosen to give the same CRCs, got 200 under a used idempotency key, and not 422.

**Cause.** The fingerprint was two CRCs, which anyone can steer.

**Fix.** It is 16 bytes of SHA-256. The first eight stand where every release looks for them, and the rest follow the reply, where no earlier release
reads. So no feature level is needed. A record with the second half never matches by CRC; otherwise a client could steer a body's CRCs to the stored
hash.

**Cost.** A hash of each body, and eight bytes a record. Records of earlier releases can be matched by CRC until they expire, and any record can while
such a release leads its group.

**Test.** `FingerprintTest`.
