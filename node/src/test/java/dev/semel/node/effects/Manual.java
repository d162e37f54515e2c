package dev.semel.node.effects;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The example tables of docs/destinations.md, so that the tests check what users copy. */
public final class Manual {
  private static final Path PAGE = Path.of("../docs/destinations.md");

  private Manual() {}

  /** The settings of the example {@code [destinations.NAME]}, without that heading. */
  public static String settings(String name) throws IOException {
    String page = Files.readString(PAGE);
    String heading = "```toml\n[destinations." + name + "]\n";
    int start = page.indexOf(heading);
    if (start < 0) {
      throw new IOException(PAGE + " has no example named " + name);
    }
    start += heading.length();
    return page.substring(start, page.indexOf("```", start));
  }

  /** Those settings for a mock: with its origin, and with every secret taken from one file. */
  public static String settings(String name, String origin, String secretFile) throws IOException {
    return settings(name)
        .replaceFirst("https://[^/\"]+", origin)
        .replaceAll("\\$\\{[^}]+}", "\\${file:" + secretFile + "}");
  }
}
