# A closed set of types, and no lossy write

Status: in force.

## The problem

`put` took any class. To be safe it parsed what it had written and compared the copy with the value, field by field. A field that a class lacked
was carried along, by guessing which new object continued a stored one. The two took 2,800 lines, and six known issues were theirs. Two lost data:
[a swapped object took another's fields](../../bugs/values/swapped-object-takes-anothers-fields.md), and [a move dropped them](../../bugs/values/moves-drop-newer-fields.md).
A missing primitive read as 0, so after a field was renamed, 5000 plus 10 was confirmed as 10.

## What replaces them

| Question | Choice | Rejected |
|---|---|---|
| What may be stored? | A closed set. Each class is vetted once, and the vetting leaves a tree of codecs that writes it. | Vet, and then let Jackson write. A bare list's elements, a comparator and a number's length are known only from the value, so that needs a second walk. Jackson also writes accessors, which can mask a field. |
| A field that the class lacks | The run can neither replace nor delete that record | Refusing only `put`: a move is a `put` elsewhere and a `delete`. Refusing all of the run's writes: a small class is a common view of a large record. |
| `ignoreUnknown = true` | Is no permission to drop | Many classes have it by habit, and it kept the fields until now. A rolled-back jar would have lost them silently. |
| An undeclared field that is null | Does not count | Otherwise a jar that only declares a field makes every record that it touches unchangeable for the jar before it. Null and missing read alike, so nothing is lost. |
| A missing primitive | Throws, unless `@JsonProperty(defaultValue)` says what it is | An annotation of Semel's own. Jackson's exists, and Jackson itself ignores it. |
| Reading | Stays with Jackson, for any class | Reading only the closed set would shut out what beans have stored. |

Two things cannot be known from a class, and are still checked for each value:

- **A constructor that changes its arguments,** such as `amount *= 100`, spoils a record at every read. `put` calls the constructor once more with the fields, and compares. That needs no JSON.
- **`@JsonFormat`** keeps some values and not others: `yy` keeps 2027, and turns 1985 into 2085. Refusing the annotation would strand every record that was stored under a pattern, so that one field is read back.

## What it gains

A primary's work for a plain order fell to 0.64 of what it was, and its allocation from 144 KB to 40. [Binding directly](binding-directly.md) has the figures.
The shared factory was not measured apart. Each thread replaces its factory after 64 KiB of documents, so that clients' field names still cannot fill the heap.

## What failed, and wrong guesses

- Jackson drops a stored field that has the same name as a record's `@JsonAnySetter` component. That is the very map that is to carry unknown fields, so it now gets a name that no JSON holds.
- The fuzz test found that a `YearMonth` after the year 9999 needs a sign as a map's key, where `toString` gives none.
- A modifier sees `long` as the class of a `Long`, since Jackson shares their descriptions. The first version so refused every missing `Long`.
- The plain Larkfield itself relied on a missing `boolean` reading as false.

## What was left at first

A jar could copy a newer record in one run, and delete it unread in another. [The copy is now refused](../../bugs/values/copy-through-a-narrower-class.md).
