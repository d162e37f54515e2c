package dev.semel.server.security;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/**
 * Has AWS-LC encrypt and decrypt the records of TLS, in under half of the JDK's time. Handshakes,
 * certificates and all other algorithms stay the JDK's. The library offers its cipher only on Linux
 * for x86-64. See journal/decisions/network/a-native-cipher.md.
 */
public final class NativeCipher extends Provider {
  private static final long serialVersionUID = 1;
  private static final String CIPHER = "AES/GCM/NoPadding";
  private static final Provider LIBRARY = AmazonCorrettoCryptoProvider.INSTANCE;

  private NativeCipher() {
    super("SemelNativeCipher", "1", CIPHER + " of " + LIBRARY.getName());
  }

  /** Holds for the connections that this process opens from now on. It takes about 0.3 s. */
  public static void install() {
    Security.insertProviderAt(new NativeCipher(), 1);
  }

  @Override
  public @Nullable Service getService(String type, String algorithm) {
    return algorithm.equalsIgnoreCase(CIPHER) ? LIBRARY.getService(type, algorithm) : null;
  }
}
