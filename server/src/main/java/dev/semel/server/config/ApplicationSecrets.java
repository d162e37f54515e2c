package dev.semel.server.config;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.joining;

import dev.semel.api.Settings;
import dev.semel.format.JarSettings;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills in the secrets in applications' settings. Only a node does so, since only it has them. */
public final class ApplicationSecrets {
  /** Any other text in braces is the application's own, such as a template. */
  public static final Pattern REFERENCE = Pattern.compile("\\$\\{(env|file):[^}]*}?");

  private ApplicationSecrets() {}

  /** One application's settings. Relative paths start at the cluster file's {@code folder}. */
  public static Settings fill(JarSettings written, String app, Path folder) {
    Secrets secrets = new Secrets(folder, System.getenv());
    Map<String, String> values = new TreeMap<>(written.of(app));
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
    return new Settings(values);
  }

  /** Writes each secret that a text quotes as its reference, since a jar's error may quote one. */
  public static String conceal(String text, JarSettings written, Path folder) {
    Secrets secrets = new Secrets(folder, System.getenv());
    // The longest goes first, because it may hold a shorter one.
    Map<String, String> references =
        new TreeMap<>(comparingInt(String::length).reversed().thenComparing(naturalOrder()));
    for (JarSettings.Setting setting : written.all()) {
      for (Matcher found = REFERENCE.matcher(setting.value()); found.find(); ) {
        try {
          references.put(secrets.expand(found.group()), found.group());
        } catch (IllegalArgumentException absent) {
          // No jar was given it.
        }
      }
    }
    return references.isEmpty()
        ? text
        : Pattern.compile(references.keySet().stream().map(Pattern::quote).collect(joining("|")))
            .matcher(text)
            .replaceAll(it -> Matcher.quoteReplacement(references.get(it.group())));
  }
}
