# An input could repeat a field in another case

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A class with `ACCEPT_CASE_INSENSITIVE_PROPERTIES` took `{"cents":1,"CENTS":2}`, and one amount was dropped.

**Cause.** The checks for a repeated field compared names exactly.

**Fix.** The check for aliases also covers such classes, and asks the class which field a name stands for.

**Cost.** Such an input gets 400.

**Test.** `AnnotationsTest.norInTwoCases`.
