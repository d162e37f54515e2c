package dev.semel.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LzTest {
  private static final String[] ALPHABETS = {
    "0123456789", "0123456789abcdef", "aZ09-_QJx", "{}\":, /.@'[]etaoinST", "a", "ab", "é漢\0\n=+"
  };

  private static final String ROWS =
      "{\"sku\":\"3359461\",\"n\":2},{\"sku\":\"6061463\",\"n\":17},{\"sku\":\"1461233\",\"n\":1}é";
  private static final String TAIL = "tok_QzXw9-aaaaaaaaaaaaaaaa {\"sku\":\"6061463\",\"n\":17}";
  private static final String STORED =
      "88aaab7294a7aeaac350248411a8b6eaa5ae02dd7a41321858904d4a88134382200b99a4dd379c0a 885587513f3dee6089af288aa228a8aa08dca6ce984c48";

  private final Random random = new Random(1);
  private final LzEncoder encoder = new LzEncoder();
  private final LzDecoder decoder = new LzDecoder();

  @Test
  void whatAReleaseStoredStillOpens() {
    String[] parts = STORED.split(" ", -1);
    byte[] coded = HexFormat.of().parseHex(parts[0] + parts[1]);
    int rowBytes = ROWS.getBytes(UTF_8).length;
    byte[] plain = decode(coded, parts[0].length() / 2, rowBytes, rowBytes + TAIL.length());
    assertEquals(ROWS + TAIL, new String(plain, UTF_8));
  }

  @Test
  void anyMixOfLettersAndRepeatsComesBack() {
    for (int round = 0; round < 20_000; round++) {
      byte[] plain = mixed(random.nextInt(1, round % 200 == 0 ? Lz.MOST_BYTES + 1 : 1500));
      int split =
          random.nextInt(4) == 0 ? plain.length * (round & 1) : random.nextInt(plain.length);
      encode(encoder, plain, split);
      assertArrayEquals(plain, decode(coded(encoder), encoder.split(), split, plain.length));
    }
  }

  @Test
  void theLongestRunsAndTheFarthestMatchComeBack() {
    byte[] digits = new byte[Lz.MOST_BYTES];
    for (int i = 0; i < digits.length; i++) {
      digits[i] = (byte) ALPHABETS[1].charAt(random.nextInt(16));
    }
    byte[] noise = new byte[Lz.MOST_BYTES];
    random.nextBytes(noise);
    byte[] farMatch = new byte[Lz.MOST_BYTES];
    byte[] word = " a word that comes again".getBytes(UTF_8);
    System.arraycopy(word, 0, farMatch, 1, word.length);
    System.arraycopy(word, 0, farMatch, farMatch.length - word.length, word.length);
    for (byte[] plain : new byte[][] {digits, noise, farMatch, new byte[Lz.MOST_BYTES]}) {
      encode(encoder, plain, plain.length);
      assertArrayEquals(plain, decode(coded(encoder), encoder.split(), plain.length, plain.length));
    }
  }

  /** Otherwise the simulator could not replay a seed, and a block could leak its predecessor. */
  @Test
  void aBlocksBytesDoNotDependOnTheBlockBeforeIt() {
    for (int round = 0; round < 2000; round++) {
      byte[] longer = mixed(400);
      byte[] plain = Arrays.copyOf(longer, random.nextInt(1, 400));
      LzEncoder fresh = new LzEncoder();
      encode(encoder, longer, 0);
      encode(encoder, plain, 0);
      encode(fresh, plain, 0);
      assertArrayEquals(coded(fresh), coded(encoder));
    }
  }

  @Test
  void damagedBytesAreRefusedOrGiveTheClaimedLength() {
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] plain = mixed(random.nextInt(2, 300));
      encode(encoder, plain, plain.length / 2);
      byte[] coded = coded(encoder);
      for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
        coded[random.nextInt(coded.length)] = (byte) (random.nextInt(256) * random.nextInt(2));
      }
      try {
        decode(coded, encoder.split(), plain.length / 2, plain.length);
      } catch (ByteReader.Malformed expected) {
        refused++;
      }
    }
    assertTrue(refused > 10_000);
  }

  private byte[] mixed(int length) {
    ByteWriter out = new ByteWriter();
    while (out.size() < length) {
      if (out.size() > 0 && random.nextBoolean()) {
        int distance = random.nextInt(1, out.size() + 1);
        for (int left = random.nextInt(1, 90); left > 0; left--) {
          out.int8(out.array()[out.size() - distance]);
        }
      } else {
        byte[] letters = ALPHABETS[random.nextInt(ALPHABETS.length)].getBytes(UTF_8);
        boolean isAny = random.nextInt(8) == 0;
        for (int left = random.nextInt(1, 20); left > 0; left--) {
          out.int8(isAny ? random.nextInt(256) : letters[random.nextInt(letters.length)]);
        }
      }
    }
    return Arrays.copyOf(out.array(), length);
  }

  private static void encode(LzEncoder encoder, byte[] plain, int split) {
    encoder.encode(
        new ByteWriter().raw(plain, 0, split),
        new ByteWriter().raw(plain, split, plain.length - split));
  }

  private static byte[] coded(LzEncoder encoder) {
    return Arrays.copyOf(encoder.coded(), encoder.size());
  }

  private byte[] decode(byte[] coded, int codedSplit, int split, int plainBytes) {
    byte[] plain = new byte[plainBytes + Lz.SLACK_BYTES];
    decoder.begin(plainBytes);
    decoder.decodePart(coded, 0, codedSplit, plain, 0, split);
    decoder.decodePart(coded, codedSplit, coded.length - codedSplit, plain, split, plainBytes);
    return Arrays.copyOf(plain, plainBytes);
  }
}
