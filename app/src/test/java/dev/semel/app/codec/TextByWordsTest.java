package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Text and names are handled eight bytes at a time, so each place in a word is tried. */
class TextByWordsTest {
  @Test
  void anyCharacterAtAnyPlaceIsSpeltAsJacksonDoes() throws IOException {
    ObjectMapper jackson = new ObjectMapper();
    for (int odd : "\0\n\u001f !\"#?[\\]\u007f\u0080éÿĀЖ€😀".codePoints().toArray()) {
      for (int before = 0; before < 60; before++) {
        for (int after : new int[] {0, 1, 7, 8, 40}) {
          String text = "a".repeat(before) + Character.toString(odd) + "b".repeat(after);
          byte[] json = Codecs.write(text);

          assertThat(json).as(text).isEqualTo(jackson.writeValueAsBytes(text));
          assertThat(Codecs.readIfOrdinary(json, String.class, true)).isEqualTo(text);
        }
      }
    }
  }

  @Test
  void aQuestionMarkIsToldFromACharacterBeyondLatin1() throws IOException {
    for (String text : new String[] {"??", "?Ж?", "a?b?€", "😀?", "?😀?a", "?\ud800?"}) {
      assertThat(Codecs.write(text)).isEqualTo(new ObjectMapper().writeValueAsBytes(text));
    }
  }

  @Test
  void everyGroupOfDigitsIsSpeltAndReadAsTheJdkDoes() {
    for (long scale : new long[] {1, -1, 10_000, 10_001, 10_007, 1_000_003, 99_999_999_999L}) {
      for (long number = 0; Math.abs(number / scale) <= 10_001; number += scale) {
        String text = Long.toString(number);

        assertThat(new String(Codecs.write(number), UTF_8)).isEqualTo(text);
        for (String after : new String[] {"", "        "}) {
          assertThat(Codecs.readIfOrdinary((text + after).getBytes(UTF_8), Long.class, true))
              .isEqualTo(number);
        }
      }
    }
  }

  @Test
  void onlyDigitsCountAsDigits() {
    for (int next = 0; next < 256; next++) {
      long word = (long) next << 16 | '7' << 8 | '0';

      assertThat(Words.countDigits(word)).isEqualTo(next >= '0' && next <= '9' ? 3 : 2);
    }
  }

  @Test
  void aTokenDiffersInAnyOfItsBytesAndInNoLaterOne() {
    for (int length = 1; length < 20; length++) {
      Token token = new Token("a".repeat(length).getBytes(UTF_8));
      for (int size = 1; size < 24; size++) {
        for (int changed = 0; changed < size; changed++) {
          byte[] json = "a".repeat(size).getBytes(UTF_8);
          json[changed] = 'b';

          assertThat(token.isAt(json, 0)).isEqualTo(changed >= length);
        }
      }
    }
  }
}
