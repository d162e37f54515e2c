# The read-back missed some annotations

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code, and another, testing from outside.

**How it showed.** `put` threw for values that e92b62ad stored:

- a time that was rounded by a pattern on its getter, setter or creator, or in a bundle of annotations;
- a field that was left out by its holder's `@JsonIgnoreProperties` or `@JsonIncludeProperties`, by `@JsonIgnoreType`, by its JSON name, or by a getter such as `isDirty()` for `isDirty`;
- a map that an annotation sorts, a null that `@JsonSetter` replaces, and a `Calendar` in `Etc/UTC`.

**Cause.** [The comparison with the copy](equal-json-hid-a-changed-record.md) knew of few annotations, and looked for most of them only on the field. It compared a calendar's zone by name.

**Fix.** One class, `Property`, collects a field's annotations from all those places. The comparison allows what they ask for.

**Cost.** A getter is known by its field's name, so one for a field such as `mAt` is not seen. A map's entry that an annotation drops, and a value in a `READ_ONLY` or `WRITE_ONLY` field, are still refused, since they would be lost. The manual and the changelog now say so.

**Test.** `HarmlessChangesTest`, from `aFieldMayLeaveOutSomeFieldsOfWhatItHolds` to `aFieldMaySortItsMapOrReplaceANull`, and `aCalendarMayBeInUtcUnderAnyOfItsNames`; and `AccessorsTest`.
