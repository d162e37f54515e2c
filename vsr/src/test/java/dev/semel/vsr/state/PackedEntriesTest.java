package dev.semel.vsr.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedEntriesTest {
  @Test
  void entriesAreReadBackWholeWithNoCopyOfTheirBodies() {
    Entry first = new Entry(1, 1, 0, Entry.Kind.DECISIONS, new byte[] {7, 8, 9}).chainedTo(5);
    byte[] flags = Entry.viewStartBody(false, true);
    Entry second = new Entry(2, 2, 1, Entry.Kind.VIEW_START, flags).chainedTo(first.hash());
    PackedEntries packed = new PackedEntries();
    packed.add(packed.place(first, 0), 3);
    packed.add(packed.place(second, 3), 4);

    List<Entry> read = packed.between(0, 2, List.of());

    assertThat(read.getFirst().array()).isSameAs(read.getLast().array());
    assertThat(read.getFirst().body()).containsExactly(7, 8, 9);
    assertThat(encoded(read.getLast())).isEqualTo(encoded(second));
    assertThat(read.getLast().follows(first.hash())).isTrue();
    assertThat(read.getLast().followsFullRestart()).isTrue();
    assertThat(read.getLast().isRiskyViewStart()).isFalse();
  }

  @Test
  void anEntryIsCopiedOnceAndOneThatIsReplacedLeavesNoTrace() {
    byte[] frame = {0, 7, 8, 9};
    PackedEntries packed = new PackedEntries();
    Entry replaced = packed.place(new Entry(1, 1, 0, Entry.Kind.DECISIONS, frame), 0).entry();
    PackedEntries.Placed placed =
        packed.place(new Entry(1, 2, 0, 0, Entry.Kind.DECISIONS, frame, 1, 3), 0);
    Arrays.fill(frame, (byte) -1);
    packed.add(placed, 3);

    Entry read = packed.between(0, 1, List.of()).getFirst();

    assertThat(read).isEqualTo(placed.entry());
    assertThat(read.body()).containsExactly(7, 8, 9);
    assertThat(replaced.body()).containsExactly(0, 7, 8, 9);
  }

  private static byte[] encoded(Entry entry) {
    ByteWriter out = new ByteWriter();
    entry.writeTo(out);
    return out.toArray();
  }
}
