# TypeScript refused every number from 1e21 up

Status: fixed.

**Found by** a model that compared two builds.

A handler could no longer put or return 6.02e23.

**Cause.** [The fix for rounded sums](typescript-put-takes-rounded-numbers.md) changed reading and writing. Only reading had let a handler round unawares.

**Fix.** A reply, a body or an input may hold such a number again. Its exponent gives the same double back. It still reads as an `ExactNumber`, since a `number` would bring the rounded sum back. At that size `+` throws, where it would have joined two texts, and `<` compares numbers.

**What failed.** `put` took it too at first, but the record did not read back as it was written. So `put` still throws, as the manual always said.

**Test.** `json.test.ts`.
