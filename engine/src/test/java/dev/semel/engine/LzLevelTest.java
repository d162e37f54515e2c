package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteReader;
import dev.semel.format.EntryTime;
import dev.semel.rows.Block;
import dev.semel.rows.RowHash;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node of level 11 can open only blocks of zstd. */
class LzLevelTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @Test
  void blocksAreLzAndReadBack() {
    group.newView().runSeconds(1);
    assertThat(writesLz("new")).isTrue();

    group.checkpoint();
    group.newView();
    assertThat(app.read("new")).contains("again");
  }

  private boolean writesLz(String name) {
    app.run(tx -> tx.put(name, "again and ".repeat(50), Duration.ofDays(30)));
    byte[] body = group.log.getLast().body();
    ByteReader in = new ByteReader(body);
    in.int8();
    EntryTime.readFrom(in);
    for (int field = 0; field < 3; field++) {
      in.varint();
    }
    in.skip(in.varint32() - 1);
    Block block = Block.readFrom(in, body, 0, RowHash.UNKEYED, new byte[0]);
    ByteReader payload = new ByteReader(body, block.payloadOffset(), block.payloadLength());
    assertThat(payload.varint() & 1).as("compressed").isOne();
    return (payload.int8() & 0b1111) == 0b1000;
  }
}
