# One binder, and one bound on numbers

Status: partly replaced by [Binding records directly, for the second time](binding-directly.md).

This replaces [binding plain records without Jackson](binding-without-jackson.md).

## The problem

`1e-99999999` bound to a `BigDecimal`, and rounding it stuck inside the JDK and halted the node. Other spellings bound as Infinity or zero.
A rule about numbers had to hold in two parsers, and the second ran constructors twice and was silently turned off by one `UUID` in a record.

## The bound

| Option | Verdict |
|---|---|
| Check each number as the parser meets it | Not built. It would fail on a provider's field that nobody reads, and on the built-in outbox's records, which keep numbers as written. It would also miss numbers in strings and in keys. |
| Wrap the parser's accessors | Not built. Every token would pay, and Jackson's buffers bypass the wrapper. |
| Check the value that each numeric type binds | Chosen. `NumberBounds` has the rule. Jackson reads an `Object`'s numbers as `Number`; trees, keys and arrays of primitives each needed a hook. |

An exponent may be ±1000, which is also Jackson's limit on digits. A decimal beyond it is not written either, since its record could not be read back.

## What the second binder's removal costs

`testing/handler-cost/run` gives the median µs of an order's five runs, guard included. "Cold" walks 2 MB of memory before each run.
These are two rounds in turn on quiet cores, as warm / cold.

| | Plain | Tuned |
|---|---|---|
| Two binders, and a virtual thread | 8.4 / 12.6, 8.2 / 11.7 | 6.8 / 11.1, 7.6 / 10.5 |
| Jackson, on the loop's own thread | 23.1 / 33.2, 18.4 / 29.0 | 9.2 / 16.2, 8.5 / 12.7 |
| That with Blackbird | 21.6 / 30.3, 13.3 / 18.1 | |

With the further rounds below, a plain order is 5 to 23 µs dearer, where 6 to 9 was expected, and a tuned one 1 to 5. The new guard was not measured by itself.

On five nodes at 20,000 orders a second, one run of each, the plain application cost 344 µs of the nodes' CPU an order and the tuned one 374. Both audits
were clean. That shows only that the difference is below the noise. The table puts it at about 17 µs, or 5% at that rate.

## Blackbird

It is not used, because it showed no gain. It won both rounds above, which looked promising, but the same build varies by more than that. Five more rounds in turn gave,
cold, 18.3, 34.9, 19.1, 30.9 and 32.0 µs without it, and 19.5, 33.8, 29.7, 29.3 and 28.2 with it.

It also fails at the first bind, with `NoClassDefFoundError`, unless jars can see the node's Blackbird
classes. Sharing those would hide the copy in a jar that brings its own. To try again, add `BlackbirdModule` to both mappers in `ValueJson`, and its package to `JarLoader.SHARED`.

Reusing parsers and buffers was not tried.
