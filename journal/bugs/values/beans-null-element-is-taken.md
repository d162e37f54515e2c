# A null element of a bean's list was taken

Status: open.

**Found by** a model that tested from outside.

`["tea", null]` reached a handler in a bean's `List<String>`. A record gets 400.

**Cause.** The rule for elements was applied only to records' components.

| Tried | Why it was dropped |
|---|---|
| Searching the finished bean's lists, maps and arrays for nulls | It refused an omitted array whose initialiser has nulls |
| The same, but sparing an array that the input omits | It [refused](bean-refuses-inputs-that-the-manual-allows.md) such a list too, and nulls that a type argument or a wildcard's bound allows |

The finished bean does not show which nulls came from the input. A fix should judge each element as it is read, and follow type variables and wildcards to their annotations.

**Test.** `BeanInputsTest.aBeanTakesNoNullElement`. It is expected to fail.
