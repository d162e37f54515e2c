package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FieldsTest {
  record Tag(int tag) implements Fields.Field {}

  @Test
  void fieldsBehaveAsAMapAndHaveOneEncoding() {
    Random random = new Random(1);
    List<Integer> tags = List.of(0, 1, 2, 127, 128, 20_000);
    Map<Integer, String> model = new TreeMap<>();
    Fields<Tag> fields = Fields.none();
    for (int step = 0; step < 2_000; step++) {
      int changed = tags.get(random.nextInt(tags.size()));
      model.put(changed, random.nextBoolean() ? "" : "é".repeat(random.nextInt(100)));
      ByteWriter out = new ByteWriter();
      fields.with(new Tag(changed), model.get(changed)).writeTo(out);
      fields = Fields.readFrom(new ByteReader(out.toArray()));

      Fields<Tag> inOrder = Fields.none();
      for (int tag : tags) {
        assertThat(fields.text(new Tag(tag))).isEqualTo(model.getOrDefault(tag, ""));
        inOrder = inOrder.with(new Tag(tag), model.getOrDefault(tag, ""));
      }
      assertThat(fields).isEqualTo(inOrder);
      assertThat(fields.isEmpty()).isEqualTo(model.values().stream().allMatch(String::isEmpty));
    }
  }
}
