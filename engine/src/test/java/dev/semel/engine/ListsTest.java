package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ListsTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @Test
  void aGroupsListsEqualItsKeysNoteThroughPurgesRefusalsAndNewPrimaries() {
    group.newView();
    Random random = new Random(1);
    List<String> notes = List.of("", "a/1/", "a/2/", "a/1/zoë \"/3/");
    for (int step = 0; step < 150; step++) {
      String note = notes.get(random.nextInt(notes.size()));
      boolean purges = random.nextInt(4) == 0;
      Consumer<Transaction> change =
          tx -> {
            if (purges) {
              tx.purge();
            }
            if (!note.isEmpty()) {
              tx.put(ReservedNames.LISTS, note);
            } else if (!purges) {
              tx.delete(ReservedNames.LISTS);
            }
          };
      app.run(change);
      List<String> expected = ReservedNames.entriesIn(note).stream().map(it -> it + "ann").toList();
      assertThat(entries()).isEqualTo(expected);
      if (purges || random.nextBoolean()) {
        group.checkpoint();
        group.runSeconds(2);
      }
      app.run(
          tx -> {
            tx.put(ReservedNames.LISTS, "refused/1/");
            throw Refusal.conflict("no");
          });
      if (random.nextBoolean()) {
        group.checkpoint();
        group.newView();
      }
      assertThat(entries()).isEqualTo(expected);
    }
  }

  @Test
  void aRecordThatIsNoNoteListsNothing() {
    group.newView();
    for (Object value : List.of(7, "a/b", "/", new byte[0], new byte[] {'"', '/', '/'})) {
      assertThat(TestGroup.body(app.run(tx -> tx.put(ReservedNames.LISTS, value)))).isEqualTo("0");
      assertThat(entries()).isEmpty();
    }
  }

  /** Its entries would outlive it, and no later run could find them. */
  @Test
  void aNoteCannotHaveALifetime() {
    group.newView();

    GroupReply reply = app.run(tx -> tx.put(ReservedNames.LISTS, "a/1/", Duration.ofSeconds(1)));

    assertThat(entries()).isEmpty();
    assertThat(reply.toString()).contains("HANDLER_FAILED");
  }

  private List<String> entries() {
    GroupReply page = group.ask(new GroupRequest.ListRecords(AppKey.ofLists("shop"), "", null, 9));
    return ((GroupReply.RecordList) page)
        .records().stream().map(it -> AppKey.nameOf(it.rowKey())).toList();
  }
}
