package dev.semel.server.deploy;

import dev.semel.api.Settings;
import dev.semel.server.apps.Applications;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a setting from taking its default while the cluster file may hold its value under a name
 * that the jars do not read. Names have the form "APPLICATION.NAME". Thread-safe.
 */
final class SettingNames {
  private static final Logger LOG = LoggerFactory.getLogger(SettingNames.class);

  /** In an application's table, this lists the names that are meant for other jars. */
  private static final String OTHER_JARS = "other-jars";

  private static final String DEFAULTED = "default:";

  private final JarFiles files;

  /** Each name that a jar has read here or on a peer, and each that takes its default here. */
  private final Set<String> seen = new TreeSet<>();

  SettingNames(JarFiles files) {
    this.files = files;
  }

  synchronized List<String> read() {
    return seen.stream().filter(it -> !it.startsWith(DEFAULTED)).toList();
  }

  synchronized void add(List<String> names) {
    if (seen.addAll(names)) {
      store();
    }
  }

  synchronized boolean knowsAllUnread(Map<String, Settings> settings) {
    return seen.containsAll(namesIn(settings, (_, own) -> own.unread()));
  }

  static List<String> readOf(
      Map<String, Map<String, String>> tables, Map<String, Settings> settings) {
    List<String> read = namesIn(settings, (app, _) -> tables.getOrDefault(app, Map.of()).keySet());
    read.removeAll(namesIn(settings, (_, own) -> own.unread()));
    return read;
  }

  private static List<String> namesIn(
      Map<String, Settings> settings, BiFunction<String, Settings, Collection<String>> some) {
    List<String> names = new ArrayList<>();
    settings.forEach((app, own) -> some.apply(app, own).forEach(it -> names.add(app + "." + it)));
    return names;
  }

  /**
   * Judges the tables that these applications have just read, and returns what to warn of.
   *
   * @param isNew whether they are yet to be deployed, so that a refusal stops no service
   * @param jarsChange whether the node last ran other jars
   * @throws BadSetting if the jars must not run with them
   */
  synchronized List<String> check(
      Map<String, Map<String, String>> tables,
      Map<String, Settings> settings,
      Set<String> apps,
      boolean isNew,
      boolean jarsChange) {
    List<String> unset = namesIn(settings, (_, own) -> own.unset());
    List<String> read = readOf(tables, settings);
    List<String> warnings = new ArrayList<>();
    settings.forEach(
        (app, own) -> {
          Map<String, String> table = tables.getOrDefault(app, Map.of());
          List<String> listed = List.of(table.getOrDefault(OTHER_JARS, "").split("[\\s,]+"));
          // If no application has the table's name, that may be what is misspelt.
          List<String> defaults =
              unset.stream().filter(it -> it.startsWith(app + ".") || !apps.contains(app)).toList();
          for (String name : own.unread()) {
            if (!name.equals(OTHER_JARS)) {
              String why = Applications.notASetting(app, name, apps);
              if (!listed.contains(name) && !seen.contains(app + "." + name)) {
                refuseIfMisspelt(why, name, defaults, isNew);
                warnings.add(why);
              } else if (jarsChange) {
                refuseIfRenamed(why, defaults, isNew);
              }
            }
          }
        });
    read.forEach(name -> seen.remove(DEFAULTED + name));
    unset.forEach(name -> seen.add(DEFAULTED + name));
    seen.addAll(read);
    store();
    return warnings;
  }

  private static void refuseIfMisspelt(
      String why, String name, List<String> defaults, boolean isNew) {
    if (isNew || !defaults.isEmpty()) {
      throw new BadSetting(
          "%s; if it is for another jar, list it in its table, as in %s = \"%s\""
              .formatted(why, OTHER_JARS, name));
    }
  }

  /** One jar's name for a setting may be there while the other jar's is missing. */
  private void refuseIfRenamed(String why, List<String> defaults, boolean isNew) {
    for (String setting : defaults) {
      // A deployment that this node missed may have added a setting which nobody has ever set.
      if (!seen.contains(DEFAULTED + setting) && (isNew || seen.contains(setting))) {
        throw new BadSetting(
            why + ", and settings." + setting + " is missing; set that one, or remove the other");
      }
    }
  }

  private void store() {
    try {
      if (!files.settingNames().equals(List.copyOf(seen))) {
        files.keepSettingNames(List.copyOf(seen));
      }
    } catch (IOException e) {
      LOG.warn("cannot store the names of this node's settings: {}", e.toString());
    }
  }
}
