package dev.semel.engine.json.direct;

import java.lang.invoke.MethodHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record, through its canonical constructor and its accessors. */
final class RecordCodec implements ValueCodec {
  static final int MOST_FIELDS = Long.SIZE - 1;

  /**
   * One component.
   *
   * @param name as a JSON string, with its quotes
   * @param zero what a primitive is when stored JSON lacks it; null for any other type
   * @param unwrapped whether its own fields are written in its place
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Field(
      byte[] name, ValueCodec codec, @Nullable Object zero, boolean nullable, boolean unwrapped) {}

  private final MethodHandle constructor;
  private final MethodHandle accessors;
  private final Field[] fields;
  private final boolean writesNulls;
  private final boolean readable;
  private final int usualBytes;

  /**
   * One handle goes each way, because each handle that is called costs several cache misses.
   *
   * @param constructor from the components, as an {@code Object[]}, to the record
   * @param accessors the reverse
   */
  RecordCodec(
      MethodHandle constructor, MethodHandle accessors, List<Field> fields, boolean writesNulls) {
    this.constructor = constructor;
    this.accessors = accessors;
    this.fields = fields.toArray(Field[]::new);
    this.writesNulls = writesNulls;
    readable = fields.stream().noneMatch(Field::unwrapped);
    usualBytes =
        2 + fields.stream().mapToInt(it -> it.name.length + 2 + it.codec.usualBytes()).sum();
  }

  @Override
  public Object read(JsonInput in) throws Throwable {
    Unusual.unless(readable);
    @Nullable Object[] values = new Object[fields.length];
    long seen = 0;
    in.take('{');
    if (!in.tryTake('}')) {
      do {
        int index = takeName(in, Long.numberOfTrailingZeros(~seen));
        if (index < 0) {
          Unusual.unless(!in.isStrict());
          in.skipField();
        } else {
          Unusual.unless((seen & 1L << index) == 0);
          seen |= 1L << index;
          in.take(':');
          values[index] = in.tryTake(JsonInput.NULL) ? null : fields[index].codec.read(in);
        }
      } while (in.tryTake(','));
      in.take('}');
    }
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        Unusual.unless(!in.isStrict() || (fields[i].nullable && fields[i].zero == null));
        values[i] = fields[i].zero;
      }
    }
    return (Object) constructor.invokeExact(values);
  }

  @Override
  public void write(Object value, JsonOutput out) throws Throwable {
    out.put('{');
    writeFields(value, out);
    out.close('}');
  }

  @Override
  public int usualBytes() {
    return Math.min(usualBytes, 4096);
  }

  private void writeFields(Object record, JsonOutput out) throws Throwable {
    Object[] values = (Object[]) accessors.invokeExact(record);
    for (int i = 0; i < fields.length; i++) {
      Field field = fields[i];
      Object value = values[i];
      if (field.unwrapped) {
        Unusual.unless(value != null);
        ((RecordCodec) field.codec).writeFields(value, out);
      } else if (value != null || writesNulls) {
        out.put(field.name);
        out.put(':');
        if (value == null) {
          out.put(JsonInput.NULL);
        } else {
          field.codec.write(value, out);
        }
        out.put(',');
      }
    }
  }

  /** Takes the name of a field and returns its index, or else takes nothing and returns -1. */
  private int takeName(JsonInput in, int likeliest) {
    if (likeliest < fields.length && in.tryTake(fields[likeliest].name)) {
      return likeliest;
    }
    for (int i = 0; i < fields.length; i++) {
      if (in.tryTake(fields[i].name)) {
        return i;
      }
    }
    return -1;
  }
}
