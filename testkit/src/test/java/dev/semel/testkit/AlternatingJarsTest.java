package dev.semel.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.testkit.RandomJars.Field;
import dev.semel.testkit.RandomJars.Pair;
import dev.semel.testkit.RandomJars.Place;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An older and a newer jar take turns to read, change and store a record. Each read gives the last
 * value that was set. Only a write that would lose a field may throw. {@code -Dseed=N} tries
 * others.
 */
class AlternatingJarsTest {
  private static final long SEED = Long.getLong("seed", 1);

  @Test
  void eachReadGivesTheLastValueThatWasSet(@TempDir Path folder) throws Exception {
    RandomJars jars = new RandomJars(SEED, 120, folder);
    Random random = new Random(SEED);
    int refused = 0;
    int olderWrites = 0;
    for (Pair pair : jars.pairs) {
      Turns turns = new Turns(jars, pair, random);
      Sandbox semel = new Sandbox(turns);
      for (int i = 0; i < 30; i++) {
        boolean newer = random.nextBoolean();
        if (i > 0 && random.nextInt(5) == 0) {
          semel.command("ada", "sort", "{}");
        } else if (!semel.command("ada", "turn", newer).as(Boolean.class)) {
          refused++;
        } else if (!newer) {
          olderWrites++;
        }
      }
    }
    assertThat(refused).isGreaterThan(50);
    assertThat(olderWrites).isGreaterThan(500);
  }

  /** Plays both jars of one pair, and keeps what each field must be. */
  private static final class Turns implements Application {
    private final RandomJars jars;
    private final Pair pair;
    private final Random random;
    private final Map<Field, @Nullable String> lastSet = new HashMap<>();

    Turns(RandomJars jars, Pair pair, Random random) {
      this.jars = jars;
      this.pair = pair;
      this.random = random;
    }

    @Override
    public String name() {
      return "turns";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "turn",
          Boolean.class,
          (tx, newer) -> {
            try {
              return turn(tx, newer);
            } catch (ReflectiveOperationException e) {
              throw new LinkageError("the generated classes are open", e);
            }
          });
      registry.command(
          "sort",
          Object.class,
          (tx, _) -> {
            tx.get("record", TreeMap.class).ifPresent(it -> tx.put("record", it));
            return true;
          });
    }

    /** Returns whether the jar could store its change. */
    private boolean turn(Transaction tx, boolean newer) throws ReflectiveOperationException {
      Map<String, @Nullable Object> values = new HashMap<>(Map.of("id", 7L, "others", Map.of()));
      Object stored = tx.get("record", storedClass(newer)).orElse(null);
      if (stored != null) {
        values.putAll(componentsOf(stored));
      }
      Map<Field, @Nullable String> changed = new HashMap<>();
      for (Field field : pair.fields().stream().filter(it -> it.isIn(newer)).toList()) {
        if (stored != null) {
          assertThat(values.get(field.name(newer)))
              .as("seed %d: %s of %s in %s", SEED, field, pair, stored)
              .isEqualTo(orDefault(field, lastSet.get(field)));
        }
        if (random.nextBoolean()) {
          values.put(field.name(newer), random.nextInt(3) == 0 ? null : "v" + random.nextInt(99));
        }
        changed.put(field, orDefault(field, (String) values.get(field.name(newer))));
      }
      Object record = recordOf(values, newer);
      try {
        tx.put("record", record);
      } catch (IllegalStateException refused) {
        assertThat(refused).hasMessageContaining("does not declare its field");
        assertThat(pair.fields())
            .as("seed %d: %s needs no refusal: %s", SEED, pair, refused)
            .anyMatch(it -> !it.isIn(newer) && lastSet.get(it) != null);
        return false;
      }
      lastSet.putAll(changed);
      return true;
    }

    private static @Nullable String orDefault(Field field, @Nullable String value) {
      return value == null && field.hasDefault() ? RandomJars.DEFAULT : value;
    }

    private Class<?> storedClass(boolean newer) throws ClassNotFoundException {
      String kind =
          switch (pair.place()) {
            case OUTERMOST -> "Fields";
            case OUTERMOST_SUBTYPE -> "Base";
            default -> "Stored";
          };
      return jars.classOf(kind, pair, newer);
    }

    private static Map<String, @Nullable Object> componentsOf(Object holder)
        throws ReflectiveOperationException {
      if (holder instanceof List<?> list) {
        return componentsOf(list.getFirst());
      }
      Map<String, @Nullable Object> values = new HashMap<>();
      for (RecordComponent component : holder.getClass().getRecordComponents()) {
        var accessor = component.getAccessor();
        accessor.setAccessible(true);
        values.put(component.getName(), accessor.invoke(holder));
      }
      return values.containsKey("it") ? componentsOf(requireNonNull(values.get("it"))) : values;
    }

    private Object recordOf(Map<String, @Nullable Object> values, boolean newer)
        throws ReflectiveOperationException {
      Class<?> type = jars.classOf("Fields", pair, newer);
      List<@Nullable Object> arguments = new ArrayList<>();
      Stream.of(type.getRecordComponents()).forEach(it -> arguments.add(values.get(it.getName())));
      Object fields = make(type, arguments.toArray());
      if (pair.place() == Place.OUTERMOST || pair.place() == Place.OUTERMOST_SUBTYPE) {
        return fields;
      }
      Object held =
          switch (pair.place()) {
            case ELEMENT -> List.of(fields);
            case NESTED_UNWRAPPED -> make(jars.classOf("Owner", pair, newer), fields);
            default -> fields;
          };
      return make(storedClass(newer), held);
    }

    private static Object make(Class<?> type, @Nullable Object... arguments)
        throws ReflectiveOperationException {
      Constructor<?> canonical = type.getDeclaredConstructors()[0];
      canonical.setAccessible(true);
      return canonical.newInstance(arguments);
    }
  }
}
