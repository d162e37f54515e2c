package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Writes and compiles random record classes, each with a value, as two successive jars have them.
 */
final class RandomClasses {
  /** A type, and expressions for some of its values. The first is the emptiest. */
  private record Kind(String type, List<String> values) {
    Kind(String type, String... values) {
      this(type, List.of(values));
    }

    String declared() {
      return (values.contains("null") ? "@Nullable " : "") + type;
    }

    boolean isPrimitive() {
      return type.matches("[a-z]+");
    }
  }

  private static final String PREAMBLE =
      """
      import com.fasterxml.jackson.annotation.*;
      import java.lang.annotation.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      public class Generated {
        @Retention(RetentionPolicy.RUNTIME) @interface Nullable {}
        public record Cents(@JsonValue long value) { public Cents(int euros) { this(euros * 100L); } }
        public record Rate(@JsonValue BigDecimal value) { public Rate(double it) { this(BigDecimal.valueOf(it)); } }
        enum Status { PAID, @JsonProperty("off") CANCELLED }
        @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) sealed interface Step {}
        record Held(long cents) implements Step {}
        record Taken(long cents) implements Step {}
      """;

  private static final List<Kind> LEAVES =
      List.of(
          new Kind("long", "0L", "Long.MIN_VALUE"),
          new Kind("int", "0", "7"),
          new Kind("boolean", "false", "true"),
          new Kind("double", "0.0", "-0.0", "Double.NaN", "0.1"),
          new Kind("Boolean", "false", "true"),
          new Kind("String", "\"\"", "\"007\"", "\"a\\\"\\u20ac\""),
          new Kind("BigDecimal", "BigDecimal.ZERO", "new BigDecimal(\"5.10\")"),
          new Kind("YearMonth", "YearMonth.of(2029, 4)"),
          new Kind("Year", "Year.of(2029)"),
          new Kind("LocalTime", "LocalTime.MIDNIGHT", "LocalTime.MAX"),
          new Kind("Duration", "Duration.ZERO", "Duration.ofNanos(1)"),
          new Kind("ZonedDateTime", "Instant.EPOCH.atZone(ZoneId.of(\"Europe/Berlin\"))"),
          new Kind("Cents", "new Cents(0L)", "new Cents(500L)"),
          new Kind("Rate", "new Rate(new BigDecimal(\"1.123456789012345678\"))"),
          new Kind("Status", "Status.PAID", "Status.CANCELLED"),
          new Kind("Step", "new Held(5)", "new Taken(5)"));

  private final Random random;
  private final StringBuilder source = new StringBuilder(PREAMBLE);
  private int names;

  private RandomClasses(long seed) {
    random = new Random(seed);
  }

  /**
   * For each class: a value; the same fields in a class that carries unknown ones, as the older and
   * as the newer jar has it; and those two again with every field emptied.
   */
  static List<Object[]> generate(long seed, int count, Path folder) throws Exception {
    RandomClasses classes = new RandomClasses(seed);
    for (int i = 0; i < count; i++) {
      classes.addCase(i);
    }
    Path file = Files.writeString(folder.resolve("Generated.java"), classes.source + "}");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    Class<?> generated =
        new URLClassLoader(new URL[] {folder.toUri().toURL()}).loadClass("Generated");
    List<Object[]> cases = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      cases.add((Object[]) generated.getMethod("case" + i).invoke(null));
    }
    return cases;
  }

  private void addCase(int number) {
    List<Kind> fields = fields(2);
    List<String> older = new ArrayList<>();
    List<String> newer = new ArrayList<>();
    for (Kind field : fields) {
      String name = "f" + names++;
      older.add(field.declared() + " " + name);
      newer.add(
          random.nextBoolean()
              ? older.getLast()
              : "@JsonAlias(\"%s\") %s renamed%s".formatted(name, field.declared(), name));
    }
    String carrier = "record %s%d(%s, @JsonAnySetter Map<String, Object> others) {}\n";
    source.append(carrier.formatted("Older", number, String.join(", ", older)));
    source.append(carrier.formatted("Newer", number, String.join(", ", newer)));
    List<String> values = new ArrayList<>(List.of(pick(recordOf(fields).values)));
    for (String arguments :
        List.of(arguments(fields, this::pick), arguments(fields, List::getFirst))) {
      for (String jar : List.of("Older", "Newer")) {
        values.add("new %s%d(%s, Map.of())".formatted(jar, number, arguments));
      }
    }
    source.append(
        "public static Object[] case%d() { return new Object[] {%s}; }\n"
            .formatted(number, String.join(", ", values)));
  }

  private List<Kind> fields(int depth) {
    return Stream.generate(() -> kind(depth))
        .limit(1 + random.nextInt(4))
        .map(
            it ->
                it.isPrimitive() || random.nextInt(4) > 0
                    ? it
                    : new Kind(it.type, "null", pick(it.values)))
        .toList();
  }

  private Kind kind(int depth) {
    if (depth == 0 || random.nextBoolean()) {
      return pick(LEAVES);
    }
    Kind element = kind(depth - 1);
    if (element.isPrimitive() || random.nextBoolean()) {
      return recordOf(fields(depth - 1));
    }
    String container = pick(List.of("List", "Set", "Map"));
    boolean isMap = container.equals("Map");
    String types = (isMap ? "<Long, " : "<") + element.type + ">";
    String of = container + "." + types + "of(";
    return new Kind(
        container + types, of + ")", of + (isMap ? "7L, " : "") + pick(element.values) + ")");
  }

  private Kind recordOf(List<Kind> fields) {
    String name = "R" + names++;
    List<String> components = new ArrayList<>();
    for (Kind field : fields) {
      String withDefault =
          "@JsonProperty(defaultValue = \"%s\") "
              .formatted(field.type.equals("boolean") ? "true" : "30");
      components.add(
          (field.isPrimitive() && random.nextBoolean() ? withDefault : "")
              + field.declared()
              + " f"
              + names++);
    }
    source.append(
        "%s record %s(%s) { %s }\n"
            .formatted(
                random.nextBoolean()
                    ? ""
                    : "@JsonInclude(JsonInclude.Include.%s)"
                        .formatted(pick(List.of("NON_NULL", "NON_EMPTY", "NON_DEFAULT"))),
                name,
                String.join(", ", components),
                random.nextInt(4) == 0 ? "public boolean isLarge() { return true; }" : ""));
    return new Kind(
        name,
        "new %s(%s)".formatted(name, arguments(fields, List::getFirst)),
        "new %s(%s)".formatted(name, arguments(fields, this::pick)));
  }

  private static String arguments(List<Kind> fields, Function<List<String>, String> choice) {
    return fields.stream().map(it -> choice.apply(it.values)).collect(Collectors.joining(", "));
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
