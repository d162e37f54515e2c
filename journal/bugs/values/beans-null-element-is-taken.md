# A null element of a bean's list was taken

Status: fixed.

**Found by** a model that tested from outside.

`["tea", null]` reached a handler in a bean's `List<String>`. A record gets 400.

**Cause.** The rule for elements was applied only to records' components.

| Tried | Why it was dropped |
|---|---|
| Searching the finished bean's lists, maps and arrays for nulls | It refused an omitted array whose initialiser has nulls |
| The same, but sparing an array that the input omits | It [refused](bean-refuses-inputs-that-the-manual-allows.md) such a list too, and nulls that a type argument or a wildcard's bound allows |
| Having Jackson refuse each null as it reads it, by `contentNulls`, if the member that it sets declares a plain element class | It took all of those inputs. But it refused a null that the field and its getter allow, if the setter did not repeat the annotation. It missed `Page<String>` and messages. It also let a message lack a field, because the sender's check stopped at the null element. |

The finished bean does not show which nulls came from the input.

**Left to try.** The last row, with the annotations of all of a property's members, type variables followed to their arguments, and a sender's check that reports null elements. Jackson knows no annotations on types, so Semel would have to resolve them itself. Beans that take nulls today would need an upgrade step.

**Fix.** A command takes no bean, and its jar is refused. An array that is a whole input took null elements too, and now gets 400. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `InputClassesTest.soItIsWhereverItHides` and `anInputThatIsAnArrayTakesNoNullElement`.
