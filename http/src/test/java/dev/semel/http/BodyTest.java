package dev.semel.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyTest {
  @ParameterizedTest
  @CsvSource({"5000, 5000", "-1, 8000", "4500, 8000", "10, 8000", "99999999999, 8000"})
  void anAnnouncedLengthOnlyEverMakesItsArraySmaller(long announced, int capacity) {
    byte[] whole = new byte[5000];
    new Random(1).nextBytes(whole);
    Body body = new Body();
    body.announce(announced);

    for (int at = 0; at < whole.length; at += 1000) {
      assertThat(body.fill(Unpooled.wrappedBuffer(whole, at, 1000), 1 << 20)).isTrue();
    }

    assertThat(body.capacity()).isEqualTo(capacity);
    assertThat(body.take()).isEqualTo(whole);
  }
}
