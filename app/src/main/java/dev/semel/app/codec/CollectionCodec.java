package dev.semel.app.codec;

import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a collection. It is only a template: each use gets a {@linkplain HiddenClass#copyOf
 * copy}, in which the elements' codec is a constant and the collection's class is likely to be one.
 */
final class CollectionCodec implements ValueCodec {
  /** Most sets are small, and are read only to be written again. */
  private static final int FIRST_SET_CAPACITY = 4;

  private static final Containers.Elements ELEMENTS =
      HiddenClass.dataOf(MethodHandles.lookup(), Containers.Elements.class);

  @Override
  public void write(Object collection, JsonOutput out) {
    Containers.requireOnlyElements(collection);
    Set<ByteBuffer> written = ELEMENTS.mayClash() && out.isRecord() ? new HashSet<>() : null;
    out.open('[');
    for (Object element : (Collection<?>) collection) {
      int start = out.size();
      if (element == null) {
        out.nothing();
      } else {
        ELEMENTS.codec().write(element, out);
      }
      if (written != null && !written.add(out.since(start))) {
        throw new NotStorable(
            "has a set in which two elements would read back as one", "Use a List");
      }
    }
    out.close(']');
  }

  /** Only for a {@code List} or a {@code Set}. */
  @Override
  public Object read(JsonInput in) {
    Collection<@Nullable Object> all =
        ELEMENTS.isSet() ? new LinkedHashSet<>(FIRST_SET_CAPACITY) : new ArrayList<>();
    for (boolean more = in.open('[', ']'); more; more = in.next(']')) {
      JsonInput.require(all.add(in.takesNullElement() ? null : ELEMENTS.codec().read(in)));
    }
    return all;
  }
}
