package dev.semel.receiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CompactionTest {
  @Test
  void aStepThatThrewIsTakenAgain() {
    FakeJournal journal = new FakeJournal();
    JournalRecords records = new JournalRecords(journal);
    ReceiverState state = new ReceiverState();
    Source source = ReceiverContract.SOURCE;
    for (int sequence = 1; sequence <= 60; sequence++) {
      TakenEffect effect = new TakenEffect(0, ReceiverContract.DONE);
      state.of(source).put(sequence, effect);
      records.taken(source, sequence, effect);
    }
    Compaction compaction =
        new Compaction(journal, records, state, StoreIdentity.random(), () -> {});
    compaction.advance();
    journal.appendsToError = 30;
    assertThatThrownBy(compaction::advance).isInstanceOf(OutOfMemoryError.class);

    compaction.advance();
    compaction.advance();
    journal.whenDurable(() -> {});
    journal.sync();

    assertThat(Receiver.open(journal).openSequences(source)).hasSize(60);
  }
}
