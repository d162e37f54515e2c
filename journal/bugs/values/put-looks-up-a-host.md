# A put looked up a URL's host

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code.

**How it showed.** A `put` of a record with a `java.net.URL` resolved its host. A name server that is slow would have had the handler barred.

**Cause.** The read-back compared the URL with its copy by `equals`, which compares addresses.

**Fix.** URLs are compared as text.

**Cost.** None. A set of URLs still resolves them, as it does when the handler fills it.

**Test.** `HarmlessChangesTest.aUrlIsComparedWithoutLookingUpItsHost`.
