package dev.semel.server.deploy;

import dev.semel.app.Handlers;
import dev.semel.format.JarSettings;
import dev.semel.format.JarSettings.Setting;
import dev.semel.server.config.ApplicationSecrets;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.BadSetting;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a deployment refuses in its settings. Each finding names a cause and a cure, and no value.
 */
public final class SettingsFindings {
  /** Every checkpoint of every group holds the present and the previous settings. */
  static final int MOST_BYTES = 32 << 10;

  /** A shorter value is more likely a switch or a duration. */
  private static final int SHORTEST_SECRET = 8;

  private static final Pattern SECRET_NAME =
      Pattern.compile(
          "(?i)(secret|password|passwd|passphrase|token|credentials?|(api|secret|private|access|signing|hmac|encryption)[-_. ]?key)$");

  private static final Pattern SECRET_VALUE =
      Pattern.compile(
          "\\b([sr]k_live_|whsec_)\\w{8}|-----BEGIN [A-Z ]*PRIVATE KEY|://[^/@:\\s]*:[^/@\\s]+@|(?i:[?&;]password=[^&;\\s])");

  private SettingsFindings() {}

  /**
   * All findings, if these applications were deployed with a cluster file's settings.
   *
   * @param jarApps registered with {@link ClusterFile#settingsOf}, or with the values as written
   */
  public static List<String> of(ClusterFile file, Map<String, Handlers> jarApps) {
    JarSettings settings =
        file.writtenSettings()
            .without(
                it ->
                    it.application().equals(Handlers.OUTBOX)
                        || file.remotes().stream()
                            .anyMatch(r -> r.name().equals(it.application())));
    return Stream.concat(unreadIn(settings, jarApps).stream(), unloggableIn(settings).stream())
        .toList();
  }

  static List<String> unloggableIn(JarSettings settings) {
    return Stream.concat(secretsIn(settings).stream(), excessIn(settings).stream()).toList();
  }

  static boolean isRead(Setting setting, Map<String, Handlers> apps) {
    Handlers app = apps.get(setting.application());
    return app != null && app.isJar() && !app.settings().unread().contains(setting.name());
  }

  /** All that stops a node from loading settings which are logged already. */
  public static List<String> unreadIn(JarSettings settings, Map<String, Handlers> apps) {
    return settings.without(it -> isRead(it, apps)).all().stream()
        .map(it -> whyUnread(it, apps.get(it.application())))
        .distinct()
        .toList();
  }

  static List<String> secretsIn(JarSettings settings) {
    return settings.all().stream()
        .filter(SettingsFindings::looksSecret)
        .map(
            it ->
                it
                    + " looks like a secret, and would enter the log and the archive; write it as ${env:NAME} or ${file:PATH}")
        .toList();
  }

  static List<String> excessIn(JarSettings settings) {
    return settings.encodedBytes() <= MOST_BYTES
        ? List.of()
        : List.of(
            "the jars' settings have over %d KiB, which is too much to log; write the long values as ${file:PATH}"
                .formatted(MOST_BYTES >> 10));
  }

  static void refuse(List<String> findings) {
    if (!findings.isEmpty()) {
      throw new BadSetting(String.join("; ", findings));
    }
  }

  private static String whyUnread(Setting setting, @Nullable Handlers app) {
    if (app == null) {
      return "settings.%s names no application of these jars; correct or remove that table"
          .formatted(setting.application());
    }
    List<String> unset = app.settings().unset();
    return "%s is not a setting of %s%s; rename or remove it"
        .formatted(
            setting,
            setting.application(),
            unset.isEmpty() ? "" : ", which has no value for " + String.join(", ", unset));
  }

  private static boolean looksSecret(Setting setting) {
    String literal = ApplicationSecrets.REFERENCE.matcher(setting.value()).replaceAll("");
    boolean hasReference = !literal.equals(setting.value());
    return SECRET_VALUE.matcher(literal).find()
        || (!hasReference
            && literal.length() >= SHORTEST_SECRET
            && SECRET_NAME.matcher(setting.name()).find());
  }
}
