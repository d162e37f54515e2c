# Binding values for less

Status: in force.

## The problem

Reading and writing JSON was a fifth of a warm primary's time with the plain jar, apart from the application's own constructors. A fresh buffer for each document, and its growth, were 19% of all that it allocated.

## What was done

- A thread keeps its last buffer.
- One method handle reads all of a record's fields, in place of one call for each.
- A field's name is compared in a plain loop, and a record with no unwrapped part is constructed from the array that was read.

Two copies of each build took turns in `testing/primary-cost/run`. The changes were not measured apart, since each is near that tool's noise.

| | A primary's time | Allocated, bytes an order |
|---|---|---|
| Before | 1, 1.02 | 32,400, 32,500 |
| After | 0.96, 0.97 | 24,800, 25,600 |

The method handle alone had [gained 1% before](../../measurements/speed/regaining-the-peak.md#the-loops), so most of this is probably the buffer.

## Not built

Generated classes for each record would remove the boxing and the interface calls, which are about 4% of the profile. They would be a second copy of every rule of binding.
They were [built later](compiled-codecs.md), in place of the loops.
