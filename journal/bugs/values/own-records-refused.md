# A class could not change two kinds of its own records

Status: fixed.

**Found by.** A model, which wrote about 60,000 values of some 30 shapes, read each as its own class and wrote it again. Fixed, with tests in `RecordsReadBackTest`.

**A set with two elements of the same JSON,** such as `1` and `1L` in a `Set<Object>`, or records that differ only in a `@JsonIgnore` component. It read back with one element. `NarrowTypes` cannot tell that from a list with repeats, so it refused every later write and delete.
Now `put` refuses such a set, as it refuses a map with two such keys. A record that has one already can be changed by reading the field as a `List`.

**A `@JsonUnwrapped` part with a field of its own name,** such as `Street street` where `Street` has a `street`. `put` took it, and Jackson then bound that field as the whole part and threw. The part now gets a name that no JSON can hold.

Floats, doubles, decimals, times, their formats and their use as keys all held, also inside unwrapped parts and deduced subtypes.
