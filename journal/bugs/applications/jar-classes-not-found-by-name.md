# A jar's classes were not found by name

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** `ServiceLoader` found none of a jar's fee rules, so no fee was taken, and a record with a deduced subtype could not be read. Both
worked in the test kit.

**Cause.** The thread's context class loader was the node's.

**Fix.** It is the jar's while the application is constructed, while it registers, and in each run. Threads that the application starts inherit it.
Records that could not be read now open.

**Cost.** None that can be measured.

**Test.** `ApplicationsTest.aJarsCodeFindsItsOwnClassesByName`.
