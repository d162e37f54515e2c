package dev.semel.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlockTest {
  private static final RowHash HASH = new RowHash(42, -1);

  private final Random random = new Random(1);
  private BlockCompressor compressor = BlockCompressor.PLAIN;
  private final BlockReader reader = new BlockReader();
  private final BlockWriter writer = new BlockWriter(HASH);

  @AfterEach
  void close() {
    reader.close();
  }

  @Test
  void aKeysLastChangeHolds() {
    writer.add(text("a"), text("first"));
    writer.add(text("b"), text("kept"));
    writer.add(text("a"), text(""));
    writer.add(text("b"), null);
    Block block = writer.seal(7, 64, compressor);

    assertEquals(4, block.keyCount());
    assertEquals(HASH.of(text("b")), block.hash(3));
    assertArrayEquals(text(""), reader.open(block).find(text("a")));
    assertSame(BlockReader.TOMBSTONE, reader.find(text("b")));
    assertNull(reader.find(text("c")));
  }

  @Test
  void aLookUpAmongTheFirstChangesNeverReachesTheBytesOfTheLast() {
    compressor = BlockCompressor.withLz();
    for (int i = 0; i < 30; i++) {
      writer.add(text("key" + i % 10), i == 13 ? null : text("value " + i + " of thirty"));
    }
    Block block = writer.seal(1, 8, compressor);
    byte[] bytes = block.bytes();
    int end = block.payloadOffset() + block.payloadLength();
    Arrays.fill(bytes, end - 8, end, (byte) 0);
    reader.openLazily(block.dictionary(), bytes, block.payloadOffset(), block.payloadLength());

    assertNull(reader.find(text("key3"), 3));
    assertArrayEquals(text("value 3 of thirty"), reader.find(text("key3"), 13));
    assertSame(BlockReader.TOMBSTONE, reader.find(text("key3"), 14));
    assertArrayEquals(text("value 3 of thirty"), reader.find(text("key3"), 4));
    assertThrows(ByteReader.Malformed.class, () -> reader.find(text("key3")));
  }

  @Test
  void rowsAndTailsOfAnySizeComeBack() {
    int[] sizes = {0, 1, 40, 300, 32 << 10, (128 << 10) - 6, 128 << 10, 900_000};
    for (int round = 0; round < 6; round++) {
      if (round == 2) {
        compressor = new BlockCompressor(bytes(500, true));
      } else if (round == 4) {
        compressor = BlockCompressor.withLz();
      }
      for (int valueBytes : sizes) {
        for (int tailBytes : sizes) {
          roundTrip(bytes(valueBytes, round % 2 == 0), bytes(tailBytes, round % 2 == 0));
        }
      }
    }
  }

  @Test
  void compressorsOfOneThreadKeepTheirOwnDictionaries() {
    byte[] value = bytes(500, false);
    BlockCompressor other = new BlockCompressor(value);
    writer.add(text("key"), value);
    assertTrue(writer.seal(1, 8, other).payloadLength() < 100);
    assertTrue(roundTrip(value, new byte[100]) > 500);
  }

  @Test
  void aWriterFollowsItsDataToTheCoderThatSuitsIt() {
    compressor = BlockCompressor.withLz();
    for (boolean isProse : new boolean[] {true, false, true}) {
      Block last = null;
      for (int blocks = 0; blocks < 3000; blocks++) {
        StringBuilder value = new StringBuilder();
        if (isProse) {
          random.ints(1000, 'а', 'я').forEach(value::appendCodePoint);
        } else {
          random.longs(60).forEach(it -> value.append("{\"id\":\"%016x\"}".formatted(it)));
        }
        writer.add(text("key"), text(value.toString()));
        last = writer.seal(1, 8, compressor);
        assertArrayEquals(text(value.toString()), reader.open(last).find(text("key")));
      }
      ByteReader payload = new ByteReader(last.bytes(), last.payloadOffset(), last.payloadLength());
      assertEquals(1, payload.varint() & 1);
      assertEquals(!isProse, Lz.isMark((byte) payload.int8()));
    }
  }

  @Test
  void aTailThatRepeatsARowCostsLittle() {
    byte[] value = bytes(2000, false);
    assertTrue(roundTrip(value, value) < 2100);
  }

  @Test
  void theHashIsSipHash13() {
    // The first and the sixteenth of the reference implementation's test vectors.
    byte[] input = new byte[15];
    for (int i = 0; i < input.length; i++) {
      input[i] = (byte) i;
    }
    long key0 = 0x0706050403020100L;
    long key1 = 0x0F0E0D0C0B0A0908L;
    assertEquals(0xABAC0158050FC4DCL, RowHash.sipHash(key0, key1, input, 0, 0));
    assertEquals(0xD320D86D2A519956L, RowHash.sipHash(key0, key1, input, 0, 15));
  }

  @Test
  void aFamilysHashesShareTheirHighBits() {
    String longKey = "k".repeat(200);
    long family = HASH.of(key(longKey, "")) & RowHash.FAMILY_BITS;
    assertEquals(family, HASH.of(key(longKey, "order 1")) & RowHash.FAMILY_BITS);
    assertNotEquals(HASH.of(key(longKey, "order 1")), HASH.of(key(longKey, "order 2")));
    assertNotEquals(family, HASH.of(key(longKey + "2", "order 1")) & RowHash.FAMILY_BITS);
    assertNotEquals(family, new RowHash(43, -1).of(key(longKey, "")) & RowHash.FAMILY_BITS);
  }

  /** Returns the size of the block and its tail. An empty value stands for a block of no rows. */
  private int roundTrip(byte[] value, byte[] tail) {
    if (value.length > 0) {
      writer.add(text("key"), value);
    }
    ByteWriter out = new ByteWriter();
    writer.seal(8, new ByteWriter().raw(tail, 0, tail.length), compressor, out);
    byte[] bytes = out.toArray();
    ByteReader in = new ByteReader(bytes);
    Block block = Block.readFrom(in, bytes, 1, HASH, compressor.dictionary());
    int tailLength = in.varint32();
    if (tail.length > 0) {
      assertArrayEquals(tail, reader.tail(block, in.skip(tailLength), tailLength));
    }
    int from = block.payloadOffset();
    byte[] payload = Arrays.copyOfRange(bytes, from, from + block.payloadLength());
    reader.open(block.dictionary(), payload, 0, payload.length);
    assertArrayEquals(value.length > 0 ? value : null, reader.find(text("key")));
    return bytes.length;
  }

  private byte[] bytes(int length, boolean compressible) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    Arrays.fill(bytes, 0, compressible ? length * 9 / 10 : 0, (byte) 'x');
    return bytes;
  }

  private static byte[] key(String appKey, String name) {
    ByteWriter out = new ByteWriter().int8(2).text("app").text(appKey).int8('r');
    return out.raw(text(name), 0, name.length()).toArray();
  }

  private static byte[] text(String text) {
    return text.getBytes(UTF_8);
  }
}
