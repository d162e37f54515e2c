# A bean refused inputs that the manual allows

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

Five kinds of input that 66d08ff9 takes got 400. No release had this.

| Refused | Cause |
|---|---|
| A null in `Page<@Nullable String>` | The check of elements followed no type variable |
| A null in `List<? extends @Nullable String>` | It followed no wildcard |
| An omitted list whose initialiser has nulls | It searched the finished bean, and spared only omitted arrays |
| An omitted parameter to which the creator gives a default | Another parameter's null field was taken for its own |
| An omitted private field with a getter, which the handler fills | It looks like a field that the input must fill |

**Fix.** Beans are checked as in 66d08ff9. Each of the three newer checks refused one of these inputs, so none was kept. That reopens [null elements](beans-null-element-is-taken.md), [fields that a creator renames](creators-missing-field-runs-as-null.md) and [fields with only a getter](getter-only-bean-runs-with-null.md).

**Tests.** In `BeanInputsTest`: `aBeanTakesTheNullElementsThatItsClassAllowsOrMakes`, `aCreatorsDefaultHoldsBesideAnAbsentNullableParameter` and `aFieldThatOnlyTheHandlerFillsIsNotRequired`.
