# TypeScript refused every number from 1e21 up

Status: fixed.

**Found by** a model that compared two builds.

A handler could no longer put or return 6.02e23.

**Cause.** [The fix for rounded sums](typescript-put-takes-rounded-numbers.md) changed reading and writing. Only reading had let a handler round unawares.

**Fix.** Such a number is written again, with an exponent, which gives the same double back. It still reads as an `ExactNumber`, since a `number` would bring the rounded sum back. At that size `+` throws, where it would have joined two texts.

**Test.** `json.test.ts`.
