package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Writes and compiles an older and a newer jar, whose record classes have the same names. Each
 * class {@code Fields<n>} has components of the type {@code String}, and is stored in a {@code
 * Stored<n>}.
 */
final class RandomJars {
  /** What the newer jar has done to a field. */
  enum Change {
    NONE,
    RENAMED,
    ADDED,
    ADDED_OVER_A_GETTER,
    ADDED_OVER_AN_IGNORED_GETTER
  }

  /** Where the object with the fields stands in its record. */
  enum Place {
    OUTERMOST(""),
    NESTED("record Stored%1$d(Fields%1$d it) {}"),
    ELEMENT("record Stored%1$d(List<Fields%1$d> it) {}"),
    SUBTYPE("record Stored%1$d(Base%1$d it) {}"),
    OUTERMOST_SUBTYPE(""),
    UNWRAPPED("record Stored%1$d(@JsonUnwrapped Fields%1$d it) {}"),
    NESTED_UNWRAPPED(
        "record Stored%1$d(Owner%1$d it) {} record Owner%1$d(@JsonUnwrapped Fields%1$d it) {}");

    private final String holder;

    Place(String holder) {
      this.holder = holder;
    }
  }

  /** A field. With a default, the constructors of both jars put that in the place of null. */
  record Field(int number, Change change, boolean hasDefault) {
    boolean isIn(boolean newer) {
      return newer || change == Change.NONE || change == Change.RENAMED;
    }

    String name(boolean newer) {
      return (newer && change == Change.RENAMED ? "a" : "f") + number;
    }
  }

  record Pair(int number, Place place, List<Field> fields) {}

  static final String DEFAULT = "usual";

  private static final String PREAMBLE =
      "import com.fasterxml.jackson.annotation.*; import java.util.*; public class Jar {\n";

  final List<Pair> pairs = new ArrayList<>();
  private final Random random;
  private final ClassLoader olderJar;
  private final ClassLoader newerJar;

  RandomJars(long seed, int count, Path folder) throws Exception {
    random = new Random(seed);
    for (int i = 0; i < count; i++) {
      List<Field> fields = new ArrayList<>();
      for (int left = random.nextInt(4); left >= 0; left--) {
        Change change = random.nextBoolean() ? Change.RENAMED : pick(Change.values());
        fields.add(new Field(left, change, random.nextInt(4) == 0));
      }
      pairs.add(new Pair(i, pick(Place.values()), fields));
    }
    olderJar = compile(false, folder.resolve("older"));
    newerJar = compile(true, folder.resolve("newer"));
  }

  /** One jar's class of this pair, such as {@code Fields}. */
  Class<?> classOf(String kind, Pair pair, boolean newer) throws ClassNotFoundException {
    return (newer ? newerJar : olderJar).loadClass("Jar$" + kind + pair.number);
  }

  private ClassLoader compile(boolean newer, Path folder) throws Exception {
    String source =
        pairs.stream()
            .map(it -> sourceOf(it, newer))
            .collect(Collectors.joining("\n", PREAMBLE, "}"));
    Path file = Files.writeString(Files.createDirectory(folder).resolve("Jar.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()});
  }

  private String sourceOf(Pair pair, boolean newer) {
    List<String> components = new ArrayList<>(List.of("long id"));
    StringBuilder constructor = new StringBuilder();
    StringBuilder getters = new StringBuilder();
    for (Field field : pair.fields) {
      String name = field.name(newer);
      if (field.isIn(newer)) {
        String alias = "@JsonAlias(\"%s\") ".formatted(field.name(false));
        components.add((name.equals(field.name(false)) ? "" : alias) + "String " + name);
        constructor.append(
            field.hasDefault
                ? "%1$s = %1$s == null ? \"%2$s\" : %1$s;".formatted(name, DEFAULT)
                : "");
      } else if (field.change != Change.ADDED) {
        getters.append(field.change == Change.ADDED_OVER_A_GETTER ? "" : "@JsonIgnore ");
        getters.append("public String getF%d() { return \"derived\"; }".formatted(field.number));
      }
    }
    if (!pair.place.name().endsWith("UNWRAPPED") && random.nextBoolean()) {
      components.add(
          random.nextInt(components.size()), "@JsonAnySetter Map<String, Object> others");
      constructor.append(random.nextBoolean() ? "" : "others = new TreeMap<>(others);");
    }
    boolean isSubtype = pair.place.name().endsWith("SUBTYPE");
    return Stream.of(
            pair.place.holder,
            isSubtype
                ? "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = \"kind\") sealed interface Base%1$d {}"
                : "",
            random.nextBoolean() ? "@JsonInclude(JsonInclude.Include.NON_NULL)" : "",
            "public record Fields%1$d(" + String.join(", ", components) + ")",
            isSubtype ? "implements Base%1$d" : "",
            "{ public Fields%1$d {" + constructor + "}" + getters + "}")
        .collect(Collectors.joining(" "))
        .formatted(pair.number);
  }

  private <T> T pick(T[] all) {
    return all[random.nextInt(all.length)];
  }
}
