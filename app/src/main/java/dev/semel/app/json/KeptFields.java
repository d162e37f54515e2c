package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The unknown fields that one written value keeps. They are inserted into the bytes that its
 * classes wrote, since a tree would respell numbers and merge fields that have one name.
 */
final class KeptFields {
  /** The field goes before {@code offset}. */
  private record Field(int offset, String name, TokenBuffer json) {}

  private final byte[] value;
  private final List<Field> fields = new ArrayList<>();

  KeptFields(byte[] value) {
    this.value = value;
  }

  void add(WrittenObject object, String name, TokenBuffer json) {
    fields.add(new Field(object.end(), name, json));
  }

  /** The value with these fields. */
  byte[] toJson() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream(value.length);
    int copied = 0;
    fields.sort(Comparator.comparingInt(Field::offset));
    for (Field field : fields) {
      boolean isFirst = copied < field.offset && value[field.offset - 1] == '{';
      out.write(value, copied, field.offset - copied);
      copied = field.offset;
      if (!isFirst) {
        out.write(',');
      }
      byte[] json = Mappers.PLAIN.write(Map.of(field.name, field.json));
      out.write(json, 1, json.length - 2); // Without its braces.
    }
    out.write(value, copied, value.length - copied);
    return out.toByteArray();
  }
}
