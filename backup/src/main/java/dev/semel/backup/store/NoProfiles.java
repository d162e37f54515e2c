package dev.semel.backup.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SDK parses the machine's profile files while it builds a client, even if it is given others,
 * and throws at a line that other programs accept. Only system properties can point it elsewhere.
 */
final class NoProfiles {
  private static final List<String> FILES = List.of("aws.configFile", "aws.sharedCredentialsFile");

  private NoProfiles() {}

  static synchronized <T> T during(Supplier<T> build) {
    Map<String, @Nullable String> before = new HashMap<>();
    FILES.forEach(name -> before.put(name, System.setProperty(name, "/dev/null")));
    try {
      return build.get();
    } finally {
      before.forEach(
          (name, value) -> {
            if (value == null) {
              System.clearProperty(name);
            } else {
              System.setProperty(name, value);
            }
          });
    }
  }
}
