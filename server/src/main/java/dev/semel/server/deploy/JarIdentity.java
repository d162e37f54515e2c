package dev.semel.server.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * What makes one jar a version of another. A file's name often has the version in it, and two teams
 * may both build an {@code app.jar}, so only the applications' classes count.
 */
record JarIdentity(List<String> applications) {
  private static final String SERVICES = "META-INF/services/" + Application.class.getName();

  static JarIdentity of(byte[] jar) throws IOException {
    try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        if (entry.getName().equals(SERVICES)) {
          return new JarIdentity(
              new String(in.readAllBytes(), UTF_8)
                  .lines()
                  .map(line -> line.replaceFirst("#.*", "").strip())
                  .filter(line -> !line.isEmpty())
                  .toList());
        }
      }
    }
    return new JarIdentity(List.of());
  }

  boolean overlaps(JarIdentity other) {
    return !Collections.disjoint(applications, other.applications);
  }
}
