package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The jars that a group runs, and their settings. Going back to earlier ones is a new deployment
 * too, so a group only ever moves to a later one.
 *
 * @param number counts a cluster's deployments from 1
 * @param previous the jars to which a rollback returns
 * @param first the jars of deployment 1, which cluster files may still name
 * @param settings null if none are logged, as below feature level 12. Each node then takes those of
 *     its cluster file.
 * @param previousSettings those of the previous jars, if they were logged
 * @param firstSettings the digest of the first that were logged, which cluster files may still have
 */
public record Deployment(
    long number,
    List<Jar> jars,
    List<Jar> previous,
    List<Jar> first,
    @Nullable JarSettings settings,
    @Nullable JarSettings previousSettings,
    @Nullable String firstSettings) {
  public static final Deployment NONE =
      new Deployment(0, List.of(), List.of(), List.of(), null, null, null);

  /**
   * One jar.
   *
   * @param name its file's name, which is only for people
   */
  public record Jar(String name, String sha256, long bytes) {
    public Jar {
      if (name == null || sha256 == null || !sha256.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException(
            "a jar needs a name, and a sha256 of 64 hex digits in lower case");
      }
    }

    @Override
    public String toString() {
      return name + " (" + sha256.substring(0, 12) + ")";
    }
  }

  public Deployment {
    if (jars == null || previous == null || first == null) {
      throw new IllegalArgumentException("a deployment needs the lists jars, previous and first");
    }
    jars = List.copyOf(jars);
    previous = List.copyOf(previous);
    first = List.copyOf(first);
    previousSettings = settings == null ? null : previousSettings;
    firstSettings =
        settings == null ? null : Objects.requireNonNullElseGet(firstSettings, settings::digest);
  }

  public boolean hasSettings() {
    return settings != null;
  }

  /** Logs the settings of a deployment that has none. */
  public Deployment withSettings(JarSettings given) {
    return new Deployment(number, jars, previous, first, given, null, null);
  }

  public Deployment withoutSettings() {
    return new Deployment(number, jars, previous, first, null, null, null);
  }

  /** A deployment that changes nothing leaves the target of a rollback as it is. */
  public Deployment next(List<Jar> nextJars, @Nullable JarSettings nextSettings) {
    boolean isRepeat = isMetBy(nextJars, nextSettings);
    return new Deployment(
        number + 1,
        nextJars,
        isRepeat ? previous : jars,
        number == 0 ? nextJars : first,
        nextSettings,
        isRepeat ? previousSettings : settings,
        firstSettings);
  }

  /**
   * Returns to the previous jars and settings. They stay the previous ones, so a rollback that is
   * run again does not return to those that it replaced.
   *
   * @throws IllegalArgumentException if there are none, or if their settings are not known
   */
  public Deployment rolledBack() {
    if (previous.isEmpty()) {
      throw new IllegalArgumentException("no jar was deployed before the present ones");
    } else if (previousSettings == null) {
      throw new IllegalArgumentException(
          "%s ran before settings were logged, so a rollback cannot know theirs; deploy those files, with --settings"
              .formatted(previous));
    }
    return new Deployment(
        number + 1, previous, previous, first, previousSettings, previousSettings, firstSettings);
  }

  /** Whether a group that has logged this deployment may run these jars with these settings. */
  public boolean isMetBy(List<Jar> loaded, @Nullable JarSettings given) {
    return same(jars, loaded) && (settings == null || settings.equals(given));
  }

  /**
   * A deployment keeps its number when its settings are logged, and then comes later. Apart from
   * that, two share a number only if nodes began with different files, or after a restore. The
   * digests then decide, so that all groups still come to run the same.
   */
  public boolean comesAfter(Deployment other) {
    return number == other.number
        ? !equals(other) && digests().compareTo(other.digests()) > 0
        : number > other.number;
  }

  public Deployment later(Deployment other) {
    return other.comesAfter(this) ? other : this;
  }

  /** Whether two lists hold the same code, under any names and in any order. */
  public static boolean same(List<Jar> some, List<Jar> others) {
    return some.equals(others) || digests(some).equals(digests(others));
  }

  public static Deployment of(Fields<GroupField> group) {
    ByteReader in = new ByteReader(group.bytes(GroupField.DEPLOYMENT));
    ByteReader logged = new ByteReader(group.bytes(GroupField.DEPLOYED_SETTINGS));
    String firstSettings = logged.hasMore() ? logged.text() : null;
    JarSettings settings = logged.hasMore() ? JarSettings.readFrom(logged) : null;
    JarSettings earlier = logged.hasMore() ? JarSettings.readFrom(logged) : null;
    return in.hasMore()
        ? new Deployment(
            in.varint(), jars(in), jars(in), jars(in), settings, earlier, firstSettings)
        : NONE;
  }

  public Fields<GroupField> addedTo(Fields<GroupField> group) {
    ByteWriter out = new ByteWriter().varint(number);
    for (List<Jar> each : List.of(jars, previous, first)) {
      out.list(each, (jar, item) -> item.text(jar.name).text(jar.sha256).varint(jar.bytes));
    }
    ByteWriter logged = new ByteWriter();
    if (settings != null) {
      settings.writeTo(logged.text(Objects.requireNonNull(firstSettings)));
    }
    if (previousSettings != null) {
      previousSettings.writeTo(logged);
    }
    return group
        .with(GroupField.DEPLOYMENT, out.toArray())
        .with(GroupField.DEPLOYED_SETTINGS, logged.toArray());
  }

  @Override
  public String toString() {
    return "deployment "
        + number
        + ": "
        + jars.stream().map(Jar::toString).collect(Collectors.joining(", "));
  }

  private static List<Jar> jars(ByteReader in) {
    return in.list(item -> new Jar(item.text(), item.text(), item.varint()));
  }

  private String digests() {
    return digests(jars) + (settings == null ? "" : " " + settings.digest());
  }

  private static String digests(List<Jar> jars) {
    return jars.stream().map(Jar::sha256).sorted().collect(Collectors.joining());
  }
}
