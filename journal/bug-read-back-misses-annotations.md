# The read-back missed some annotations

**Found by** a model, reading the code.

**How it showed.** `put` threw for values that e92b62ad stored: a field with its own `@JsonIgnoreProperties` or `@JsonIncludeProperties`, a field of a `@JsonIgnoreType` or ignored by its JSON name, and a time that
was rounded by a pattern on its getter, setter or constructor. So it did for a `Calendar` in `Etc/UTC`.

**Cause.** [The comparison with the copy](bug-equal-json-hid-a-changed-record.md) knew only of the `@JsonFormat` on a field, and of what a class ignores by Java names. It compared a calendar's zone by name.

**Fix.** It reads a field's annotations from all those places, and skips what they leave out.

**Cost.** None. A field's `@JsonIgnoreProperties` that drops a map's entry is still refused.

**Test.** `HarmlessChangesTest`, from `aFieldMayLeaveOutSomeFieldsOfWhatItHolds` to `aPatternMayRoundATimeWhereverItStands`, and `aCalendarMayBeInUtcUnderAnyOfItsNames`.
