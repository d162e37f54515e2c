package dev.semel.app.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Generates records of a newer jar, and edits them through an older jar's classes. The model knows
 * which stored object each new one was made from, and so which fields the newer jar must find.
 */
class OlderJarModelTest {
  record Box(
      String id, double weight, @Nullable Box lid, List<Box> parts, Map<String, Box> byName) {}

  record NewerBox(
      String id,
      @Nullable Added added,
      double weight,
      @Nullable NewerBox lid,
      List<NewerBox> parts,
      Map<String, NewerBox> byName) {}

  record Added(String note, double rate, BigDecimal price, List<Long> counts) {}

  private static final double[] DOUBLES = {0.0, -0.0, 0.1, 1e21, 1.2345678e7, Double.MIN_VALUE};
  private static final List<String> TEXTS = List.of("", "}", "{\"", "é\n\\", "\ud83c\udf75");

  @Test
  void aNewerJarFindsEachOfItsFieldsWithTheObjectThatItBelongsTo() {
    for (int seed = 0; seed < 500; seed++) {
      new History(seed).run();
    }
  }

  private static final class History {
    private final int seed;
    private final Random random;
    private final IdentityHashMap<Box, @Nullable Added> added = new IdentityHashMap<>();

    /** Boxes that the edit has taken out, and may put back elsewhere. */
    private final List<Box> loose = new ArrayList<>();

    private int ids;

    History(int seed) {
      this.seed = seed;
      random = new Random(seed);
    }

    void run() {
      NewerBox expected = generate(3);
      byte[] stored = ValueJson.writeRecord(expected);
      for (int round = 0; round < 3; round++) {
        PartlyKnownRecords records = new PartlyKnownRecords();
        Box read = records.read("it", stored, Box.class);
        note(read, expected);
        loose.clear();
        Box edited = edit(read);
        expected = asNewer(edited);
        stored = records.write("it", edited);
        assertThat(new StoredRecord<>(stored, NewerBox.class).value())
            .as("seed %d, round %d", seed, round)
            .isEqualTo(expected);
      }
    }

    private NewerBox generate(int depth) {
      List<NewerBox> parts = new ArrayList<>();
      Map<String, NewerBox> byName = new LinkedHashMap<>();
      for (int i = random.nextInt(depth + 1); i > 0; i--) {
        parts.add(generate(depth - 1));
      }
      for (int i = random.nextInt(depth + 1); i > 0; i--) {
        byName.put(text() + i, generate(depth - 1));
      }
      NewerBox lid = depth > 0 && random.nextBoolean() ? generate(depth - 1) : null;
      BigDecimal price = BigDecimal.valueOf(random.nextInt(1000), random.nextInt(7) - 3);
      Added own = new Added(text(), number(), price, List.of(random.nextLong()));
      return new NewerBox(
          text() + ids++, random.nextInt(4) == 0 ? null : own, number(), lid, parts, byName);
    }

    private void note(@Nullable Box box, @Nullable NewerBox newer) {
      if (box != null && newer != null) {
        added.put(box, newer.added);
        note(box.lid, newer.lid);
        for (int i = 0; i < box.parts.size(); i++) {
          note(box.parts.get(i), newer.parts.get(i));
        }
        box.byName.forEach((name, part) -> note(part, newer.byName.get(name)));
      }
    }

    /** Changes its weight, and edits, drops, moves, sorts and adds to what it holds. */
    private Box edit(Box old) {
      List<Box> parts = new ArrayList<>();
      for (Box part : old.parts) {
        if (staysInPlace(part)) {
          parts.add(maybeEdit(part));
        }
      }
      Map<String, Box> byName = new LinkedHashMap<>();
      old.byName.forEach(
          (name, part) -> {
            if (staysInPlace(part)) {
              byName.put(name, maybeEdit(part));
            }
          });
      switch (random.nextInt(4)) {
        case 0 -> Collections.shuffle(parts, random);
        case 1 -> parts.add(random.nextInt(parts.size() + 1), looseOrNew());
        case 2 -> byName.put("name " + ids++, looseOrNew());
        default -> {}
      }
      Box next =
          new Box(old.id, number(), old.lid == null ? null : maybeEdit(old.lid), parts, byName);
      added.put(next, added.get(old));
      return next;
    }

    private boolean staysInPlace(Box part) {
      return random.nextInt(4) > 0 || !loose.add(part);
    }

    private Box maybeEdit(Box old) {
      return random.nextBoolean() ? old : edit(old);
    }

    private Box looseOrNew() {
      return loose.isEmpty()
          ? new Box(text() + ids++, number(), null, List.of(), Map.of())
          : maybeEdit(loose.removeLast());
    }

    private NewerBox asNewer(Box box) {
      Map<String, NewerBox> byName = new LinkedHashMap<>();
      box.byName.forEach((name, part) -> byName.put(name, asNewer(part)));
      return new NewerBox(
          box.id,
          added.get(box),
          box.weight,
          box.lid == null ? null : asNewer(box.lid),
          box.parts.stream().map(this::asNewer).toList(),
          byName);
    }

    private double number() {
      return DOUBLES[random.nextInt(DOUBLES.length)];
    }

    private String text() {
      return TEXTS.get(random.nextInt(TEXTS.size()));
    }
  }
}
