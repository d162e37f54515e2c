package dev.semel.server.destinations;

import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fills in <code>${env:NAME}</code> and <code>${file:PATH}</code>.
 *
 * @param folder where relative paths start
 */
public record Secrets(Path folder, Map<String, String> environment) {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{(?:(env|file):([^}]+)})?");

  public String expand(String template) {
    return REFERENCE.matcher(template).replaceAll(found -> Matcher.quoteReplacement(find(found)));
  }

  private String find(MatchResult reference) {
    if (reference.group(1) == null) {
      throw new IllegalArgumentException("a reference must be ${env:NAME} or ${file:PATH}");
    }
    String name = reference.group(2);
    boolean inFile = reference.group(1).equals("file");
    String secret = inFile ? read(folder.resolve(name)) : environment.getOrDefault(name, "");
    if (secret.isBlank()) {
      throw new IllegalArgumentException(
          inFile
              ? "the file " + name + " is empty"
              : "the environment variable " + name + " is not set");
    }
    return secret.strip();
  }

  static String read(Path file) {
    try {
      return TextFile.read(file);
    } catch (IOException e) {
      throw new IllegalArgumentException("the file " + file + " cannot be read", e);
    }
  }

  @Override
  public String toString() {
    return "Secrets[" + folder + "]";
  }
}
