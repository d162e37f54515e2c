package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.semel.app.codec.Codecs;
import dev.semel.http.Transport;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A loop's stack holds the deepest record that put takes, in a class with every kind of check. */
class DeepRecordTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Ledger {}

  record Line(
      @JsonAlias("pence") long cents, Ledger before, @JsonAnySetter Map<String, Object> others)
      implements Ledger {}

  @Test
  void aThousandLevelsReadBack() throws Exception {
    Line last = null;
    for (int i = 1; i <= 1000; i++) {
      last = new Line(i, last, Map.of());
    }
    Line ledger = last;
    EventLoopGroup loops = Transport.loops("deep", 1);
    try {
      assertThat(
              loops.submit(() -> Codecs.read(Codecs.write(ledger), Line.class).value().cents).get())
          .isEqualTo(1000);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
