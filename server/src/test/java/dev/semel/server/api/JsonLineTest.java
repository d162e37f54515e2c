package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonLineTest {
  private static final JsonFactory JACKSON = new JsonFactory();
  private static final List<String> SAMPLES =
      List.of(
          "{\"a\" :[1,{}],\r\n\"b\":null}",
          " [true,false,[ ]]\t",
          "-10.5e+3",
          "0E-0",
          "\"é\\u00eF\\n\\/\"");

  @Test
  void agreesWithJacksonOnDamagedValues() {
    Random random = new Random(1);
    byte[] likely = String.join("", SAMPLES).getBytes(UTF_8);
    int taken = 0;
    for (int trial = 0; trial < 200_000; trial++) {
      byte[] value = SAMPLES.get(trial % SAMPLES.size()).getBytes(UTF_8);
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        value[random.nextInt(value.length)] =
            random.nextInt(4) == 0
                ? (byte) random.nextInt()
                : likely[random.nextInt(likely.length)];
      }
      value =
          random.nextInt(4) == 0 ? Arrays.copyOf(value, random.nextInt(value.length + 2)) : value;
      String text = new String(value, UTF_8);
      byte[] expected = isJson(value) ? text.replaceAll("[\r\n]", " ").getBytes(UTF_8) : null;

      assertThat(JsonLine.of(value)).as("%s", text).isEqualTo(expected);
      assertThat(new String(value, UTF_8)).isEqualTo(text);
      taken += expected == null ? 0 : 1;
    }
    assertThat(taken).isBetween(40_000, 160_000);
  }

  @Test
  void aValueThatIsNestedTooDeeplyIsNotTaken() {
    assertThat(JsonLine.of(("[".repeat(1000) + "]".repeat(1000)).getBytes(UTF_8))).isNotNull();
    assertThat(JsonLine.of(("[".repeat(1001) + "]".repeat(1001)).getBytes(UTF_8))).isNull();
  }

  private static boolean isJson(byte[] value) {
    try (JsonParser json =
        JACKSON.createParser(UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString())) {
      return json.nextToken() != null && json.skipChildren().nextToken() == null;
    } catch (IOException notJson) {
      return false;
    }
  }
}
