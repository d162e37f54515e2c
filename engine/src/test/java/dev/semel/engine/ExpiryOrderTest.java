package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.format.GroupField;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's records of one lifetime expire in order, however another key's effect delays expiry. */
class ExpiryOrderTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  /** The records of one key and lifetime, numbered in the order of their writes. */
  private final class Series {
    final String key;
    final int lifetimeSeconds;
    final List<Long> writtenMillis = new ArrayList<>();

    /** Those that a chain has read, and that may therefore outlast later ones. */
    final BitSet kept = new BitSet();

    Series(String key, int lifetimeSeconds) {
      this.key = key;
      this.lifetimeSeconds = lifetimeSeconds;
    }

    void write() {
      String name = name(writtenMillis.size());
      writtenMillis.add(group.runningMillis());
      group.ask(
          app.command(
              key,
              tx -> {
                tx.put(name, 1, Duration.ofSeconds(lifetimeSeconds));
                return 0;
              }));
    }

    String name(int number) {
      return lifetimeSeconds + "/" + number;
    }

    boolean isWithinLifetime(int number) {
      return group.runningMillis() < writtenMillis.get(number) + 1000L * lifetimeSeconds;
    }

    /** Returns how many have expired. */
    int assertInOrder() {
      String present =
          body(group.ask(app.query(key, (records, _) -> presentIn(records)))).replace("\"", "");
      StringBuilder others = new StringBuilder(present);
      kept.stream().filter(i -> present.charAt(i) == '1').forEach(i -> others.setCharAt(i, 'k'));
      assertThat(others.toString().replace("k", ""))
          .as("%s's of %d s, after %d ms", key, lifetimeSeconds, group.runningMillis())
          .doesNotContain("10");
      int expired = present.replaceAll("[^0]", "").length();
      assertThat(expired > 0 && isWithinLifetime(present.lastIndexOf('0')))
          .as("expired early")
          .isFalse();
      return expired;
    }

    void assertAllExpireInOrder() {
      for (int second = 0; assertInOrder() < writtenMillis.size(); second++) {
        assertThat(second).isLessThan(1_000);
        group.runSeconds(1);
        group.checkpoint();
      }
    }

    private String presentIn(Records records) {
      return IntStream.range(0, writtenMillis.size())
          .mapToObj(i -> records.get(name(i), Integer.class).isPresent() ? "1" : "0")
          .collect(Collectors.joining());
    }
  }

  @Test
  void readingOneWithinItsLifetimeBesideAnOverdueRecordChangesNothing() {
    Series sessions = new Series("ann", 1);
    Series papers = new Series("ann", 30);
    group.newView();
    delayExpiry();
    sessions.write();
    group.runSeconds(38);
    papers.write();
    papers.write();
    group.runSeconds(28);
    readAndCall("ann", List.of(sessions.name(0), papers.name(0)));
    endDelay();
    papers.assertAllExpireInOrder();
  }

  @Test
  void norDoesAChangeOfPrimarySoonAfterADelay() {
    Series papers = new Series("ann", 2);
    group.newView();
    delayExpiry();
    group.runSeconds(130);
    papers.write();
    endDelay();
    group.runSeconds(10);
    papers.write();
    group.checkpoint();
    group.newView();
    papers.write();
    papers.assertAllExpireInOrder();
  }

  @Test
  void aLongDelayLeavesFewBucketsAlive() {
    Series papers = new Series("ann", 1);
    group.newView();
    delayExpiry();
    for (int second = 0; second < 1_000; second++) {
      papers.write();
      readAndCall("ann", List.of(papers.name(second / 2)));
      group.runSeconds(1);
    }
    group.checkpoint();
    assertThat(group.rows.rows.values().stream().map(Row::bucket).distinct()).hasSizeLessThan(50);
  }

  /** Only a full disk delays expiry for so long. */
  @Test
  void aDelayOfHoursAddsOnlyMinutesToLaterRecords() {
    Series papers = new Series("ann", 1);
    group.newView();
    new Series("other", 1).write();
    delayExpiry();
    group.diskRoom = new DiskRoom(0, 0, 0);
    for (int minute = 0; minute < 5 * 60; minute++) {
      group.runSeconds(60);
      group.checkpoint();
    }
    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(2);
    endDelay();
    papers.write();
    group.runSeconds(20 * 60);
    assertThat(papers.assertInOrder()).as("expired").isOne();
  }

  @Test
  void itWritesNothingToAFullDisk() {
    group.newView();
    delayExpiry();
    group.diskRoom = new DiskRoom(0, 0, 0);
    group.runSeconds(100);
    group.checkpoint();
    assertThat(GroupMetadata.read(group.rows).fields().number(GroupField.LIFETIMES_START)).isZero();
  }

  /** A short retention brings renewals, and a long one none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void norDoesAnyMixOfWritesReadsBusySpellsDelaysAndChangesOfPrimary(int seed) {
    Random random = new Random(seed);
    group.limits =
        Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(seed % 2 == 0 ? 40 : 600));
    group.rows.cold = random::nextBoolean;
    group.services.get("pay").delayMillis = _ -> random.nextInt(5_000);
    List<Series> all =
        List.of(
            new Series("ann", 2),
            new Series("ann", 30),
            new Series("bob", 1),
            new Series("bob", 9));
    group.newView();
    int callsInAHundred = 0;
    for (int step = 0; step < 2_000; step++) {
      Series series = all.get(random.nextInt(all.size()));
      switch (random.nextInt(200)) {
        case 0 -> delayExpiry();
        case 1 -> endDelay();
        case 2, 3, 4 -> callsInAHundred = random.nextBoolean() ? 5 : 70;
        case 5, 6, 7, 8 -> group.newView();
        default -> {
          if (random.nextInt(3) == 0) {
            series.write();
          }
        }
      }
      if (random.nextInt(100) < callsInAHundred) {
        readAndCall(series.key, namesToRead(all, series.key, random));
      }
      if (random.nextInt(6) == 0) {
        group.checkpoint();
      }
      group.run(Duration.ofMillis(10L * random.nextInt(80)));
      series.assertInOrder();
    }
    endDelay();
    all.forEach(Series::assertAllExpireInOrder);
  }

  private static List<String> namesToRead(List<Series> all, String key, Random random) {
    List<String> names = new ArrayList<>();
    for (Series series : all.stream().filter(it -> it.key.equals(key)).toList()) {
      int written = series.writtenMillis.size();
      for (int i = Math.max(0, written - 30); i < written; i++) {
        if (random.nextInt(10) == 0) {
          names.add(series.name(i));
          series.kept.set(i);
        }
      }
    }
    return names;
  }

  private void delayExpiry() {
    group.services.get("pay").instead = it -> it.contains("other") ? FakeServices.REFUSED : null;
    readAndCall("other", List.of());
  }

  private void endDelay() {
    group.services.get("pay").instead = _ -> null;
  }

  private void readAndCall(String key, List<String> names) {
    group.ask(
        app.command(
            key,
            tx -> {
              names.forEach(name -> tx.get(name, Integer.class));
              tx.emit(Effect.call("pay", "", key).then(Scripted.OUTCOME, ""));
              return 0;
            }));
  }
}
