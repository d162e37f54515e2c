package dev.semel.app.json;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What says which thing an object stands for: its texts and IDs, with those of the objects in its
 * fields. Amounts, times, constants and collections say what state the thing is in.
 *
 * @param all in the order of their fields
 * @param key the first of them, and every ID
 */
record Labels(List<@Nullable Object> all, List<@Nullable Object> key) {
  private static final Pattern ID = Pattern.compile("(?i:id|.*_id)|.*I[dD]");

  static Labels of(Object object) {
    Labels labels = new Labels(new ArrayList<>(), new ArrayList<>());
    labels.add(object, Collections.newSetFromMap(new IdentityHashMap<>(4)));
    return labels;
  }

  /**
   * The labels that only an object made from this one can share with it. Binding makes a new
   * instance of each, while it may share numbers and empty texts.
   */
  static List<Object> instancesAmong(List<@Nullable Object> labels) {
    List<Object> instances = new ArrayList<>();
    for (Object label : labels) {
      if (label instanceof UUID || (label instanceof String text && !text.isEmpty())) {
        instances.add(label);
      }
    }
    return instances;
  }

  private void add(Object object, Set<Object> seen) {
    if (!seen.add(object) || object instanceof Enum || object instanceof Iterable) {
      return;
    }
    for (Field field : HiddenFields.ownState(object.getClass())) {
      Object value = HiddenFields.valueOf(field, object);
      boolean isId = field.getType() == UUID.class || ID.matcher(field.getName()).matches();
      if (value != null
          && !(value instanceof Enum)
          && !HiddenFields.ownState(value.getClass()).isEmpty()) {
        add(value, seen);
      } else if (isId || field.getType() == String.class || value instanceof String) {
        if (isId || all.isEmpty()) {
          key.add(value);
        }
        all.add(value);
      }
    }
  }
}
