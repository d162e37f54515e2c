package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Changes.State;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeedTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Map<String, String> copy = new HashMap<>();
  private String cursor = "";

  FeedTest() {
    group.newView();
    assertThat(readPage().state()).isEqualTo(State.WAITING);
    group.checkpoint();
  }

  @Test
  void aRecordThatMovesBetweenBucketsInOneEntryEndsAsItWasLeft() {
    readAll();
    for (int hours : new int[] {1, 100, 1}) {
      group.submit(
          app.command(
              tx -> {
                tx.put("moved", hours, Duration.ofHours(hours));
                tx.put("gone", hours, Duration.ofHours(hours));
                return 0;
              }));
    }
    app.run(tx -> tx.delete("gone"));

    assertThat(readPage().records()).hasSize(2);
    assertThat(copy).isEqualTo(Map.of("moved", "1"));
  }

  @Test
  void aLargeEntryComesInSeveralPagesWithEachChangeOnce() {
    readAll();
    app.run(tx -> IntStream.range(0, 20_000).forEach(i -> tx.put("n" + i, i)));

    List<Integer> sizes = readAll();

    assertThat(sizes).hasSizeGreaterThan(3);
    assertThat(sizes.stream().mapToInt(it -> it).sum()).isEqualTo(20_000).isEqualTo(copy.size());
  }

  @Test
  void aReaderKeepsUpThoughMegabytesChangeInEachRoundTrip() {
    readAll();
    for (int trip = 0; trip < 20; trip++) {
      for (int entry = 0; entry < 40; entry++) {
        app.run(tx -> tx.put("large", new byte[50_000]));
      }
      assertThat(group.commit - readPage().op()).isLessThan(4 * 40);
    }
  }

  @Test
  void aCopyPausesAfterALateCommitButGetsItsChanges() {
    app.run(tx -> IntStream.range(0, 10_000).forEach(i -> tx.put("n" + i, i)));
    group.checkpoint();
    group.backupsAnswer = false;
    group.submit(app.command(_ -> 0));
    group.run(Duration.ofMillis(50));
    var first = group.submit(new GroupRequest.ReadChanges("shop", ""));
    group.run(Duration.ofMillis(10));
    group.backupsAnswer = true;
    app.run(tx -> tx.put("changed", 1));
    cursor = ((GroupReply.Changes) first.resultNow()).cursor();
    group.checkpoint();

    assertThat(readPage().state()).isEqualTo(State.WAITING);
    assertThat(readPage().state()).isEqualTo(State.WAITING);
    assertThat(copy).containsOnlyKeys("changed");

    group.run(Duration.ofSeconds(4));
    readAll();
    assertThat(copy).containsKey("n9999");
  }

  @Test
  @ExpectedToFail("Known issue: a-copy-lengthens-waits")
  void aCopyPausesOnAFullLoopBeforeAnyCommitIsLate() {
    app.run(tx -> IntStream.range(0, 10_000).forEach(i -> tx.put("n" + i, i)));
    group.checkpoint();
    group.busyShare = 1;
    group.run(Duration.ofSeconds(1));

    readPage();
    assertThat(readPage().records()).isEmpty();
  }

  @Test
  void aListHasEveryRecordOfTheOpThatItNames() {
    AppKey key = AppKey.of("shop", "ann");
    group.ask(new GroupRequest.ListRecords(key, "", null, 5));
    group.submit(app.command(tx -> put(tx, "a")));
    var list = group.submit(new GroupRequest.ListRecords(key, "", null, 5));
    group.ask(app.command(tx -> put(tx, "b")));

    assertThat(((GroupReply.RecordList) list.resultNow()).records())
        .singleElement()
        .satisfies(record -> assertThat(record.op()).isLessThan(group.commit));
  }

  @Test
  void aListLacksARecordThatExpiresInTheEntryThatItNames() {
    var request = new GroupRequest.ListRecords(AppKey.of("shop", "ann"), "", null, 5);
    app.run(
        tx -> {
          tx.put("brief", 1, Duration.ofSeconds(1));
          tx.put("lasting", 1);
        });
    List<RecordReport> records;
    do {
      group.tick();
      group.submit(app.command("bob", tx -> put(tx, "other")));
      records = ((GroupReply.RecordList) group.ask(request)).records();
      MemoryRows rows = new MemoryRows();
      rows.apply(group.log.subList(0, (int) records.getFirst().op()));
      assertThat(records).allMatch(record -> rows.get(record.rowKey()) != null);
    } while (records.size() == 2);
  }

  @Test
  void aPrimarysWrongClockDoesNotDateARecordsExpiry() {
    readAll();
    group.ownClockErrorMillis = -Duration.ofDays(2).toMillis();
    app.run(tx -> tx.put("visit", 1, Duration.ofHours(1)));
    var request = new GroupRequest.ListRecords(AppKey.of("shop", "ann"), "", null, 5);

    for (var records :
        List.of(readPage().records(), ((GroupReply.RecordList) group.ask(request)).records())) {
      assertThat(records.getFirst().expiresMillis() - group.wallMillis)
          .isBetween(3_599_000L, 7_200_000L);
    }
  }

  private static String put(Transaction tx, String name) {
    tx.put(name, 1);
    return name;
  }

  @Test
  void rowsThatACheckpointOvertakesAreNotGivenUnderTheOldOp() {
    app.run(tx -> tx.put("late", 1));
    group.rows.beforeScan =
        _ -> {
          group.rows.beforeScan = _ -> {};
          group.checkpoint();
        };

    assertThat(readPage().records()).isEmpty();
    readAll();
    assertThat(copy).containsEntry("late", "1");
  }

  @Test
  void aCursorIsGoneOnceTheLogLacksWhatFollowsIt() {
    readAll();
    app.run(tx -> tx.put("a", 1));
    group.forgottenOp = group.commit;
    assertThat(problemOf("shop", cursor)).isEqualTo(Problem.GONE);
  }

  @Test
  void aCursorIsGoneAfterEveryDiskWasPutBack() {
    int before = group.commit;
    app.run(tx -> tx.put("lost", 1));
    readAll();
    group.restartAll(before);
    app.run(tx -> tx.put("other", 1));
    assertThat(problemOf("shop", cursor)).isEqualTo(Problem.GONE);
  }

  @Test
  void aCursorIsGoneAfterARestore() {
    readAll();
    group.restore(group.commit);
    assertThat(problemOf("shop", cursor)).isEqualTo(Problem.GONE);
  }

  @Test
  void aCursorThatWasChangedOrIsAnotherApplicationsIsRefused() {
    readAll();
    assertThat(problemOf("", cursor)).isEqualTo(Problem.MALFORMED);
    assertThat(problemOf("shop", cursor.substring(0, cursor.length() - 2)))
        .isEqualTo(Problem.MALFORMED);
    assertThat(problemOf("shop", "12 x")).isEqualTo(Problem.MALFORMED);
  }

  private Problem problemOf(String application, String after) {
    return ((GroupReply.Failure) group.ask(new GroupRequest.ReadChanges(application, after)))
        .problem();
  }

  private List<Integer> readAll() {
    List<Integer> sizes = new ArrayList<>();
    for (State state = null; state != State.CURRENT; ) {
      GroupReply.Changes page = readPage();
      state = page.state();
      sizes.add(page.records().size());
      assertThat(sizes).hasSizeLessThan(100);
    }
    return sizes;
  }

  private GroupReply.Changes readPage() {
    var page = (GroupReply.Changes) group.ask(new GroupRequest.ReadChanges("shop", cursor));
    cursor = page.cursor();
    page.records()
        .forEach(
            it ->
                copy.compute(
                    AppKey.nameOf(it.rowKey()),
                    (_, _) -> it.value() == null ? null : new String(it.value(), UTF_8)));
    return page;
  }
}
