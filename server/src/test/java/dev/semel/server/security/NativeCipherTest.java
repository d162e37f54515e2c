package dev.semel.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NativeCipherTest {
  private static final String GCM = "AES/GCM/NoPadding";

  @BeforeAll
  static void install() {
    NativeCipher.install();
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void takesOverTheCipherOfRecordsAndNothingElse() throws Exception {
    assertThat(Cipher.getInstance(GCM).getProvider().getName()).contains("Corretto");
    assertThat(Cipher.getInstance("AES/CBC/NoPadding").getProvider().getName()).isEqualTo("SunJCE");
    assertThat(MessageDigest.getInstance("SHA-256").getProvider().getName()).isEqualTo("SUN");
  }

  /** The JDK's engine decrypts a record where it lies, with one cipher for all of them. */
  @Test
  void decryptsInPlaceWhatTheJdkEncryptedUnlessOneBitHasChanged() throws Exception {
    Random random = new Random(1);
    SecretKeySpec key = new SecretKeySpec(bytes(random, 16), "AES");
    Cipher jdk = Cipher.getInstance(GCM, "SunJCE");
    Cipher ours = Cipher.getInstance(GCM);
    for (int round = 0; round < 500; round++) {
      GCMParameterSpec nonce = new GCMParameterSpec(128, bytes(random, 12));
      byte[] text = bytes(random, random.nextInt(1 << random.nextInt(15)));
      jdk.init(Cipher.ENCRYPT_MODE, key, nonce);
      byte[] record = jdk.doFinal(text);
      ours.init(Cipher.DECRYPT_MODE, key, nonce);
      ByteBuffer inPlace = ByteBuffer.wrap(record);
      if (round % 2 == 0) {
        assertThat(Arrays.copyOf(record, ours.doFinal(inPlace.duplicate(), inPlace)))
            .isEqualTo(text);
      } else {
        record[random.nextInt(record.length)] ^= 1;
        assertThatThrownBy(() -> ours.doFinal(inPlace.duplicate(), inPlace))
            .isInstanceOf(AEADBadTagException.class);
      }
    }
  }

  private static byte[] bytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
