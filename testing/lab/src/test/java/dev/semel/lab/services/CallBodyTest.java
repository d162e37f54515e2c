package dev.semel.lab.services;

import static dev.semel.lab.record.Action.RESERVE_STOCK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CallBodyTest {
  private static final int[] CHARACTERS = "abc {}[]:,\"\\\n\0\177é€😀".codePoints().toArray();

  private final SplittableRandom random = new SplittableRandom(1);
  private final ObjectMapper json = new ObjectMapper();

  record Item(String sku, int cents) {}

  record Body(String order, String customer, int cents, String address, List<Item> items) {}

  @Test
  void readsWhatJacksonWritesAndRefusesItCutShortOrExtended() throws IOException {
    for (int i = 0; i < 2000; i++) {
      long order = random.nextLong();
      String customer = text();
      int cents = random.nextInt();
      boolean gone = random.nextBoolean();
      List<Item> items = List.of(new Item(text(), 1), new Item((gone ? "gone" : "") + text(), 2));
      byte[] body =
          json.writeValueAsBytes(
              new Body(HexFormat.of().toHexDigits(order), customer, cents, text(), items));

      assertThat(CallBody.read(RESERVE_STOCK, body, 0, body.length))
          .as(new String(body, UTF_8))
          .isEqualTo(new RequestedAction(RESERVE_STOCK, order, customer.hashCode(), cents, gone));
      for (int length : new int[] {random.nextInt(body.length), body.length + 1}) {
        assertThat(CallBody.read(RESERVE_STOCK, Arrays.copyOf(body, body.length + 1), 0, length))
            .isEqualTo(RequestedAction.NONE);
      }
    }
  }

  private String text() {
    int kinds = random.nextBoolean() ? 3 : CHARACTERS.length;
    int[] points = random.ints(random.nextInt(40), 0, kinds).map(i -> CHARACTERS[i]).toArray();
    return new String(points, 0, points.length);
  }
}
