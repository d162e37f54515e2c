package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The jars that a group runs. Going back to earlier jars is a new deployment too, so a group only
 * ever moves to a later one.
 *
 * @param number counts a cluster's deployments from 1
 * @param previous the jars of the deployment before it
 * @param first the jars of deployment 1, which cluster files may still name
 */
public record Deployment(long number, List<Jar> jars, List<Jar> previous, List<Jar> first) {
  public static final Deployment NONE = new Deployment(0, List.of(), List.of(), List.of());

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
  }

  public Deployment next(List<Jar> nextJars) {
    return new Deployment(number + 1, nextJars, jars, number == 0 ? nextJars : first);
  }

  /**
   * Two deployments share a number only if nodes began with different jars, or after a restore. The
   * digests then decide, so that all groups still come to run the same jars.
   */
  public boolean comesAfter(Deployment other) {
    return number == other.number
        ? !equals(other) && digests(jars).compareTo(digests(other.jars)) > 0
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
    return in.hasMore() ? new Deployment(in.varint(), jars(in), jars(in), jars(in)) : NONE;
  }

  public Fields<GroupField> addedTo(Fields<GroupField> group) {
    ByteWriter out = new ByteWriter().varint(number);
    for (List<Jar> each : List.of(jars, previous, first)) {
      out.list(each, (jar, item) -> item.text(jar.name).text(jar.sha256).varint(jar.bytes));
    }
    return group.with(GroupField.DEPLOYMENT, out.toArray());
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

  private static String digests(List<Jar> jars) {
    return jars.stream().map(Jar::sha256).sorted().collect(Collectors.joining());
  }
}
