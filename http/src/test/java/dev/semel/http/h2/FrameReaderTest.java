package dev.semel.http.h2;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.Headers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fuzzes the frame and HPACK readers, with Netty's encoder and decoder as the reference. */
class FrameReaderTest {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int PING = 6;
  private static final int CONTINUATION = 9;
  private static final int END_HEADERS = 4;
  private static final int PADDED = 8;
  private static final int PRIORITY = 32;

  @Test
  void readsBackRandomMessagesHoweverTheyAreCut() throws Exception {
    for (int seed = 0; seed < 500; seed++) {
      Script script = new Script(seed);

      assertThat(read(script.wire(), script.random)).as("seed %d", seed).isEqualTo(script.events);
    }
  }

  @Test
  void damagedInputIsReadTheSameHoweverItIsCutAndFailsOnlyAsAProtocolError() throws Exception {
    int failures = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Script script = new Script(seed);
      byte[] wire = script.wire();
      for (int damage = script.random.nextInt(4); damage >= 0; damage--) {
        wire[script.random.nextInt(Math.min(wire.length, 300))] = (byte) script.random.nextInt();
      }
      List<String> events = read(wire, script.random);

      assertThat(read(wire, script.random)).as("seed %d", seed).isEqualTo(events);
      failures += events.contains("broken") ? 1 : 0;
    }
    assertThat(failures).isBetween(300, 2700);
  }

  @Test
  void acceptsOnlyTheBlocksThatNettyAcceptsAndReadsThemAlike() throws Exception {
    int accepted = 0;
    for (int seed = 0; seed < 30_000; seed++) {
      Random random = new Random(seed);
      byte[] block = encode(encoder(random), fields(random, 12));
      block[random.nextInt(block.length)] = (byte) random.nextInt();
      ReceivedHeaders ours = new ReceivedHeaders();
      try {
        new HeaderDecoder().decode(block, 0, block.length, ours);
      } catch (Http2Exception refused) {
        continue;
      }
      if (ours.fault == null) {
        accepted++;
        assertThat(ordinary(ours.fields)).as("seed %d", seed).isEqualTo(byNetty(block));
      }
    }
    assertThat(accepted).isGreaterThan(5000);
  }

  @ParameterizedTest
  @CsvSource({
    "a frame over 16 KiB, 004001000000000001",
    "data on stream 0, 000000000000000000",
    "padding that is longer than its frame, 00000100080000000105",
    "a padded frame with no length of padding, 000000000800000001",
    "a priority that is cut short, 00000201240000000100ff",
    "a continuation of nothing, 000000090400000001",
    "data within a header block, 000000010000000001 000000000000000001",
    "another stream's continuation, 000000010000000001 000000090400000003",
    "a promise, 00000405040000000100000002",
    "index 0, 00000101040000000180",
    "an index beyond the tables, 000001010400000001be",
    "a table over 4 KiB, 0000030104000000013fe21f",
    "a table's size after a field, 0000020104000000018220",
    "an endless number, 000007010400000001ffffffffffff01",
    "a string that passes its block, 00000301040000000104057a",
    "bad Huffman code, 0000030104000000010481ff",
  })
  void endsTheConnectionAt(String what, String hex) {
    byte[] wire = HexFormat.of().parseHex(hex.replace(" ", ""));

    assertThat(read(wire, new Random(0))).as(what).containsExactly("broken");
  }

  @Test
  void aBlockMayNotGoOnForEver() {
    for (int pieceBytes : new int[] {0, 16_000}) {
      FrameReader reader = new FrameReader(new Recorder());
      ByteBuf wire = frame(Unpooled.buffer(), HEADERS, 0, 1, new byte[0]);
      for (int piece = 0; piece < (pieceBytes == 0 ? 100 : 5); piece++) {
        frame(wire, CONTINUATION, 0, 1, new byte[pieceBytes]);
      }

      assertThatThrownBy(() -> reader.read(wire)).hasMessageContaining("too large");
    }
  }

  @Test
  void aMessageThatComesWholeCountsForFlowControlOnceWhetherOrNotItIsTaken() throws Exception {
    Recorder recorder = new Recorder();
    ByteBuf wire = Unpooled.buffer();
    for (int id : new int[] {1, 3}) {
      frame(wire, HEADERS, END_HEADERS, id, new byte[] {(byte) 0x88});
      frame(wire, DATA, 1, id, new byte[100 * id]);
    }

    new FrameReader(recorder).read(wire);

    assertThat(recorder.events).hasSize(4);
    assertThat(recorder.allWindowBytes).isEqualTo(400);
  }

  @Test
  void headersOverTheLimitFailOnlyTheirStream() {
    byte[] many = new byte[2000];
    Arrays.fill(many, (byte) 0x90);
    ByteBuf wire = frame(Unpooled.buffer(), HEADERS, END_HEADERS, 1, many);
    frame(wire, HEADERS, END_HEADERS, 3, new byte[] {(byte) 0x88});

    assertThat(read(ByteBufUtil.getBytes(wire), new Random(0)))
        .containsExactly("too large 1", "headers 3 null 200 [] false");
  }

  private static List<String> read(byte[] wire, Random random) {
    Recorder recorder = new Recorder();
    FrameReader reader = new FrameReader(recorder);
    int most = 1 << random.nextInt(3, 18);
    for (int at = 0; at < wire.length; ) {
      int length = Math.min(wire.length - at, 1 + random.nextInt(most));
      try {
        reader.read(Unpooled.wrappedBuffer(wire, at, length));
      } catch (Http2Exception e) {
        recorder.events.add("broken");
      }
      at += length;
    }
    return recorder.events;
  }

  private static DefaultHttp2HeadersEncoder encoder(Random random) {
    int huffmanFromBytes = random.nextBoolean() ? 1 : 512;
    return new DefaultHttp2HeadersEncoder(
        (name, value) -> value.length() % 3 == 1, true, 16, huffmanFromBytes);
  }

  private static Http2Headers fields(Random random, int longest) {
    Http2Headers fields = new DefaultHttp2Headers(false).path("/" + text(random, longest));
    fields.status(Integer.toString(200 + random.nextInt(3) * 102));
    for (int field = random.nextInt(6); field > 0; field--) {
      String name = random.nextInt(4) == 0 ? "accept" : "n" + random.nextInt(8);
      fields.add(name, text(random, random.nextBoolean() ? 1 : longest));
    }
    return fields;
  }

  private static String text(Random random, int longest) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(longest + 1), '!', 256).forEach(text::appendCodePoint);
    return text.toString();
  }

  private static byte[] encode(DefaultHttp2HeadersEncoder encoder, Http2Headers fields)
      throws Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(1, fields, block);
    return ByteBufUtil.getBytes(block);
  }

  private static List<String> byNetty(byte[] block) throws Http2Exception {
    Headers read = new Headers();
    new DefaultHttp2HeadersDecoder(false, 1 << 20) {
      @Override
      protected Http2Headers newHeaders() {
        return new DefaultHttp2Headers(false) {
          @Override
          public Http2Headers add(CharSequence name, CharSequence value) {
            read.add(name, value);
            return this;
          }
        };
      }
    }.decodeHeaders(1, Unpooled.wrappedBuffer(block));
    return ordinary(read);
  }

  private static List<String> ordinary(Headers headers) {
    List<String> fields = new ArrayList<>();
    for (int i = 0; i < headers.size(); i++) {
      fields.add(headers.name(i) + "=" + headers.value(i));
    }
    fields.removeIf(field -> field.startsWith(":"));
    return fields;
  }

  private static ByteBuf frame(ByteBuf wire, int type, int flags, int id, byte[] payload) {
    return wire.writeInt(payload.length << 8 | type)
        .writeByte(flags)
        .writeInt(id)
        .writeBytes(payload);
  }

  /** Random frames, and what a reader must make of them. */
  private static final class Script {
    final Random random;
    final List<String> events = new ArrayList<>();
    private final ByteBuf wire = Unpooled.buffer();
    private final DefaultHttp2HeadersEncoder encoder;

    Script(int seed) {
      random = new Random(seed);
      encoder = encoder(random);
    }

    byte[] wire() throws Http2Exception {
      for (int id = 1; id < 60; id += 2) {
        if (random.nextInt(20) == 0) {
          encoder.maxHeaderTableSize(random.nextInt(4097));
          frame(wire, PING, 0, 0, new byte[8]);
          events.add("control 17");
        }
        headers(id);
        String body = text(random, random.nextInt(30) == 0 ? 16_000 : 50);
        int flags = random.nextInt(2) | random.nextInt(2) * PADDED;
        byte[] payload = padded(flags, body.getBytes(ISO_8859_1));
        frame(wire, DATA, flags, id, payload);
        events.add("data %d %s %d %b".formatted(id, body, payload.length, flags % 2 == 1));
      }
      return ByteBufUtil.getBytes(wire);
    }

    private void headers(int id) throws Http2Exception {
      Http2Headers fields = fields(random, random.nextInt(10) == 0 ? 700 : 20);
      byte[] block = encode(encoder, fields);
      int cut = random.nextInt(4) == 0 ? random.nextInt(block.length) : block.length;
      int flags = random.nextInt(2) | random.nextInt(2) * PADDED | random.nextInt(2) * PRIORITY;
      byte[] first = padded(flags, Arrays.copyOf(block, cut));
      frame(wire, HEADERS, flags | (cut == block.length ? END_HEADERS : 0), id, first);
      if (cut < block.length) {
        frame(wire, CONTINUATION, 0, id, new byte[0]);
        frame(wire, CONTINUATION, END_HEADERS, id, Arrays.copyOfRange(block, cut, block.length));
      }
      Headers list = new Headers();
      fields.forEach(field -> list.add(field.getKey(), field.getValue()));
      events.add(
          "headers %d %s %s %s %b"
              .formatted(id, fields.path(), fields.status(), ordinary(list), flags % 2 == 1));
    }

    private byte[] padded(int flags, byte[] content) {
      ByteBuf payload = Unpooled.buffer();
      int padding = (flags & PADDED) == 0 ? 0 : random.nextInt(256);
      if ((flags & PADDED) != 0) {
        payload.writeByte(padding);
      }
      payload.writeZero((flags & PRIORITY) == 0 ? 0 : 5);
      return ByteBufUtil.getBytes(payload.writeBytes(content).writeZero(padding));
    }
  }

  private static final class Recorder implements FrameReader.Listener {
    final List<String> events = new ArrayList<>();
    int allWindowBytes;
    private int windowBytes;

    /** Takes some of the messages that come whole, which must then give the same events. */
    @Override
    public boolean onWhole(int id, ReceivedHeaders headers, ByteBuf body) {
      if (!body.isReadable() || id % 3 == 0) {
        return false;
      }
      onHeaders(id, headers, false);
      windowBytes = body.readableBytes();
      onData(id, body, true);
      return true;
    }

    @Override
    public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) {
      if (headers.tooLarge) {
        events.add("too large " + id);
        return;
      }
      List<String> fields = ordinary(headers.fields);
      events.add(
          "headers %d %s %d %s %b".formatted(id, headers.path, headers.status, fields, endStream));
    }

    @Override
    public void onWindowUsed(int bytes) {
      windowBytes = bytes;
      allWindowBytes += bytes;
    }

    @Override
    public void onData(int id, ByteBuf data, boolean endStream) {
      String body = data.toString(ISO_8859_1);
      events.add("data %d %s %d %b".formatted(id, body, windowBytes, endStream));
    }

    @Override
    public void onControlFrame(ByteBuf frame) {
      events.add("control " + frame.readableBytes());
    }

    @Override
    public void onStreamError(Http2Exception.StreamException cause) {
      events.add("reset " + cause.streamId());
    }
  }
}
