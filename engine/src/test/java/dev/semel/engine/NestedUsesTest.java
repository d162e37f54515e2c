package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A run's values share one buffer, and a record's constructor may use it while it is being bound.
 */
class NestedUsesTest {
  private static Runnable inConstructor = () -> {};

  record Inner(int number) {
    Inner {
      inConstructor.run();
    }
  }

  record Outer(Inner inner, String after) {}

  private static final Outer OUTER = new Outer(new Inner(1), "the rest of the record");

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @AfterEach
  void reset() {
    inConstructor = () -> {};
  }

  @Test
  void whatAConstructorReadsAndWritesSpoilsNeitherItsRecordNorLaterOnes() {
    group.newView();
    app.run(tx -> tx.put("other", "x".repeat(100)));
    app.run(
        tx -> {
          int[] calls = {0};
          inConstructor =
              () -> {
                assertThat(tx.get("other", String.class)).contains("x".repeat(100));
                tx.put("nested" + calls[0], calls[0]++);
              };
          tx.put("outer", OUTER);
          tx.put("copy", tx.get("outer", Outer.class).orElseThrow().after());
          tx.put("last", "y".repeat(200));
        });

    assertThat(app.read("copy")).isEqualTo("\"the rest of the record\"");
    assertThat(app.read("nested0")).isEqualTo("0");
    assertThat(app.read("nested1")).isEqualTo("1");
    assertThat(app.read("outer")).contains("\"number\":1", OUTER.after());
  }
}
