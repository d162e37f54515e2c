# Binding plain records without Jackson

Status: replaced by [One binder, and one bound on numbers](one-binder.md).

## The problem

Binding Larkfield's one input took 7.9 µs an order in five nodes' profile. Jackson
passes through many objects and much code for each value, and between two orders all of that leaves the processor's caches. An
application that is written with typed records binds about a dozen values an order.

## Options

| Option | Verdict |
|---|---|
| A codec by hand in the example | It would help the benchmark and no user. |
| Jackson's Blackbird module | Not tried. It replaces only reflection, and leaves the parser and the contexts. |
| A class generated for each record | Not built. It makes more code, and cold code was the cost. |
| A small interpreter over each record's components, with Jackson behind it | Chosen |

The risk is a second set of rules, after [values that changed silently](values-that-changed.md). So the interpreter has no rules of its own.
It takes only types in which Jackson's introspection finds nothing but the components. It asks Jackson for each enum constant's text. It
gives up at anything that is not plainly right, such as `20.0`, a repeated field or a constructor that throws, and Jackson then starts again
and words the error. A fuzz test holds each result against Jackson's, on 400,000 sound and damaged texts and 80,000 written values.

## What it gains

Measured as in [rows in memory](../storage/rows-in-memory.md), in µs of CPU an order for a whole primary, with the builds in turn:

| | Rounds |
|---|---|
| Plain application, before this work and that on rows and calls | 42.9, 53.1, 45.3, 37.0 |
| Plain, with Jackson | 39.3, 48.6, 40.6, 32.3 |
| Plain | 32.1, 39.3, 32.9, 26.2 |
| Plain, with stop points that do nothing | 31.0, 37.9, 31.9, 25.5 |
| Plain, directly on the loop's thread | 29.2, 36.0, 30.0, 23.8 |
| Tuned | 23.7, 28.7, 24.1, 19.2 |

The plain application costs 7 to 11 µs more than the tuned one. Stop points are 1 of that, so they stay a read of one flag. Compiling them
out would save it, but the first hang would then throw away the compiled code of every loop.

On five nodes at 30,000 orders a second, one run of each in turn, the plain application cost 288 µs an order and the tuned one 331. The
tuned run had five hand-overs and was still compiling, so this shows only that the difference is below the noise. Their loops took 182 and 190.

## What is left

A record with a `Map`, a `double`, a `BigDecimal`, a time or a `UUID` anywhere in it goes to Jackson whole, at the old cost.
