package dev.semel.engine.json.direct;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;

/** A list or a set with no null in it. */
record CollectionCodec(ValueCodec element, boolean isSet) implements ValueCodec {
  @Override
  public Object read(JsonInput in) throws Throwable {
    Collection<Object> values = isSet ? new HashSet<>() : new ArrayList<>();
    in.take('[');
    if (!in.tryTake(']')) {
      do {
        values.add(element.read(in));
      } while (in.tryTake(','));
      in.take(']');
    }
    return values;
  }

  @Override
  public void write(Object value, JsonOutput out) throws Throwable {
    // An application's own kind of collection may have annotations.
    Unusual.unless(value.getClass().getClassLoader() == null);
    out.put('[');
    for (Object each : (Collection<?>) value) {
      Unusual.unless(each != null);
      element.write(each, out);
      out.put(',');
    }
    out.close(']');
  }

  @Override
  public int usualBytes() {
    return 2 * element.usualBytes();
  }
}
