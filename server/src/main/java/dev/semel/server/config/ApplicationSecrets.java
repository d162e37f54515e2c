package dev.semel.server.config;

import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills in the secrets in applications' settings. Only a node does so, since only it has them. */
final class ApplicationSecrets {
  /** Any other text in braces is the application's own, such as a template. */
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{(env|file):[^}]*}?");

  private ApplicationSecrets() {}

  static Map<String, Map<String, String>> fill(
      Map<String, Map<String, String>> settings, Path folder) {
    Secrets secrets = new Secrets(folder, System.getenv());
    Map<String, Map<String, String>> filled = new TreeMap<>();
    settings.forEach(
        (app, written) -> {
          Map<String, String> values = new TreeMap<>(written);
          values.replaceAll(
              (name, text) -> {
                try {
                  return REFERENCE
                      .matcher(text)
                      .replaceAll(it -> Matcher.quoteReplacement(secrets.expand(it.group())));
                } catch (IllegalArgumentException e) {
                  throw new BadSetting(
                      "settings." + app + "." + name + " is not valid: " + e.getMessage());
                }
              });
          filled.put(app, values);
        });
    return filled;
  }
}
