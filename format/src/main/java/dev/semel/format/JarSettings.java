package dev.semel.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The settings of a deployment's applications, as they were written. References to secrets are
 * still in them, since only a node that loads the jars fills those in.
 *
 * @param applications each one's values by name. It is sorted, and has no empty table.
 */
public record JarSettings(Map<String, Map<String, String>> applications) {
  public static final JarSettings NONE = new JarSettings(Map.of());

  /** One setting. Its text form leaves the value out. */
  public record Setting(String application, String name, String value) {
    @Override
    public String toString() {
      return "settings." + application + "." + name;
    }
  }

  public JarSettings {
    if (applications == null) {
      throw new IllegalArgumentException("settings need the table applications");
    }
    Map<String, Map<String, String>> sorted = new TreeMap<>();
    applications.forEach(
        (app, table) -> {
          if (table == null
              || !Stream.of(List.of(app), table.keySet(), table.values())
                  .allMatch(texts -> texts.stream().allMatch(JarSettings::isText))) {
            throw new IllegalArgumentException("settings." + app + " must be a table of texts");
          } else if (!table.isEmpty()) {
            sorted.put(app, Collections.unmodifiableMap(new TreeMap<>(table)));
          }
        });
    applications = Collections.unmodifiableMap(sorted);
  }

  public List<Setting> all() {
    return applications.entrySet().stream()
        .flatMap(
            app ->
                app.getValue().entrySet().stream()
                    .map(it -> new Setting(app.getKey(), it.getKey(), it.getValue())))
        .toList();
  }

  public Map<String, String> of(String application) {
    return applications.getOrDefault(application, Map.of());
  }

  public boolean has(Setting setting) {
    return setting.value.equals(of(setting.application).get(setting.name));
  }

  public JarSettings without(Predicate<Setting> unwanted) {
    return from(all().stream().filter(unwanted.negate()).toList());
  }

  /** The names that only one of the two has, or that have other values. */
  public List<String> differencesFrom(JarSettings other) {
    return Stream.concat(
            without(other::has).all().stream(), other.without(this::has).all().stream())
        .map(Setting::toString)
        .distinct()
        .sorted()
        .toList();
  }

  public int encodedBytes() {
    return writeTo(new ByteWriter()).size();
  }

  public String digest() {
    return HexFormat.of().formatHex(Digests.sha256().digest(writeTo(new ByteWriter()).toArray()));
  }

  @Override
  public String toString() {
    return all().toString();
  }

  ByteWriter writeTo(ByteWriter out) {
    return out.list(all(), (it, item) -> item.text(it.application).text(it.name).text(it.value));
  }

  static JarSettings readFrom(ByteReader in) {
    return from(in.list(item -> new Setting(item.text(), item.text(), item.text())));
  }

  private static JarSettings from(List<Setting> settings) {
    Map<String, Map<String, String>> tables = new TreeMap<>();
    for (Setting it : settings) {
      tables.computeIfAbsent(it.application, _ -> new TreeMap<>()).put(it.name, it.value);
    }
    return new JarSettings(tables);
  }

  /** Half of a surrogate pair would come back from the log as another character. */
  private static boolean isText(String text) {
    return text != null && UTF_8.newEncoder().canEncode(text);
  }
}
