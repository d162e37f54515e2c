# Binding a word at a time, and the JVM's options again

Status: in force.

## The problem

The codecs were 13% of the loops' samples in a cluster, and 30% of a primary's time. An item of three fields took over 200 ns to write.
Each field paid two calls through an interface, a copy of its name, and a loop over its characters. Asking an effect for a tagged field that it lacks was another 1.7%, all of it a miss of the cache.

## What each change gains

`testing/primary-cost/run` with the plain jar and third parties, the builds taking 100 turns on a busy machine. Ratios within 3% are noise.

| | A primary's µs an order | Ratio |
|---|---|---|
| Before | 84.0 | 1 |
| Names and enums' constants as two words, text scanned by words, and no virtual call for strings, whole numbers and records | 78.4 | 0.947 |
| And a mask of the tags that a row has | 77.1 | 0.924 |

The guess was that the codecs would fall to under half. They fell by a quarter. What is left is spread over boxing, the constructors' second run, and the application's own checks.

## Options of the JVM

The same tool, with one build under several options. None was taken.

| Options | Ratio |
|---|---|
| The JVM's own limits of inlining, before the change above | 0.91 |
| The same after it; either limit alone | 0.98; 0.99 and 1.00 |
| The parallel collector, which has no barrier on loads | 0.90 |
| Prefetching new objects from twice as far | 1.03 |
| No AVX-512 | 1.04 |
| Trusted final fields, deeper inlining, and no polls in counted loops | 1.00 |

The first row looked like a reason to undo [compiling less](../load/compiling-less.md), and the second does not confirm it: those limits take the optimising compiler 18.9 s in place of 12.4.
The parallel collector [stops the node for a whole old collection](../load/collector-and-cold-start.md#the-collector).

## Why the profile stays flat

On five separate machines the loops spend about 140 µs an order. Compression is 9% of that, misses of the cache in indexes and filters about 10%, and the application's own code about 5%. No other item is over 3%.
The same primary takes 55 µs on an idle host and 80 beside busy cores, so a third of any figure from one shared machine is its neighbours.
