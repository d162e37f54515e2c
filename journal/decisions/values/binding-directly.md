# Binding records directly, for the second time

Status: in force.

This replaces the choice in [one binder](one-binder.md).

## The problem

With [the read-back gone](closed-set-of-types.md), an order of the plain Larkfield still bound about twenty values. The first direct binder had been removed because a rule about numbers had to hold in two parsers.
The question was whether one still gains, and whether it can do so with no rule of its own.

## What each step gains

`testing/primary-cost/run` with the plain jar gives a primary's µs an order. Each pair of builds took turns on a busy machine, so only its ratio counts.

| Step | Before | After | Ratio | Allocated |
|---|---|---|---|---|
| No read-back, no following of objects, a shared factory, and codecs on Jackson's generator | 151.8 | 95.9 | 0.64 | 144 KB to 40 |
| The codecs build their own bytes, read records and inputs, and write replies and bodies | 82.5 | 67.4 | 0.80 | 39 KB to 29 |

The first is the commit "Store a closed set of types, and refuse lossy writes", and is the losing side.

These values are of other shapes than Larkfield's. Figures are µs of CPU for `put` / `get`, warm, from one run each; runs differ by about a quarter. The last column has no check at all, so no safe writer on Jackson could beat it.

| Value | With the read-back | Codecs on Jackson's generator, and Jackson's reader | Direct | Jackson's bare write |
|---|---|---|---|---|
| Two strings, 42 B | 2.4 / 1.8 | 0.30 / 0.37 | 0.16 / 0.11 | 0.23 |
| A UUID, an instant and a decimal, 131 B | 5.1 / 4.0 | 0.66 / 3.0 | 0.80 / 1.3 | 0.66 |
| 4,000 of those | 15,400 / 7,600 | 2,900 / 9,400 | 2,100 / 5,700 | 2,200 |
| A map of 20,000 counts | 11,000 / 6,000 | 2,000 / 5,500 | 1,300 / 1,700 | 1,100 |
| 30,000 points | 17,000 / 6,100 | 4,100 / 5,900 | 2,900 / 2,500 | 2,000 |
| One string of 490 KB | 1,800 / 930 | 740 / 960 | 1,190 / 680 | 680 |
| The same in Cyrillic and Chinese | 3,300 / 2,400 | 960 / 2,200 | 1,110 / 2,300 | 780 |

So reading gains most. Writing one very long string is slower than in Jackson, by under 1 ns a byte. Times gain little, since the JDK's parser takes most of theirs.

## Why it is safe this time

- The reader takes only JSON with one meaning: no exponent, no unknown or repeated field, no alias, no missing primitive. At anything else it gives up, and Jackson starts again and words the error. A constructor then runs twice.
- It stands in for Jackson only where every type and annotation in a class is on a short list. One that is not, such as an array or a `ZonedDateTime`, sends that class's reads to Jackson, at the middle column's cost.
- `CodecFuzzTest` compares each result with Jackson's, on 150,000 sound and damaged texts and 60,000 values.

## What failed

- Checking for room at each character beyond ASCII made Cyrillic twice as slow as in Jackson: 2,170 µs.
- Making room once, at three bytes a character, mended that and made ASCII twice as slow: 1,600 µs. Text is now encoded 48 characters at a time.
- Vetting asks Jackson to read `null`, which a `long` refuses, so whole documents of a primitive were never read directly. The fuzz test's count of direct reads showed it.
