package dev.semel.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.rows.BlockCompressor;
import dev.semel.vsr.log.Entry;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A dictionary outlives the records that it was trained on. */
class DictionaryTest {
  private static final String STREET = "Marigold Lane";

  private final TestGroup group = new TestGroup(1);

  private static String note(int number) {
    return "parcel " + number * 7919 + " goes to Ann Example, 12 " + STREET + ", Larkfield";
  }

  private static String storedText(TestGroup group) {
    group.checkpoint();
    assertThat(GroupMetadata.read(group.rows).dictionary()).isEmpty();
    return group.rows.rows.values().stream()
        .map(row -> new String(row.value(), ISO_8859_1))
        .collect(Collectors.joining());
  }

  @Test
  void anIdleGroupDropsTheTextOfAnEarlierReleasesDictionary() {
    group.newView().checkpoint();
    byte[][] samples =
        IntStream.range(0, 1500).mapToObj(i -> note(i).getBytes(ISO_8859_1)).toArray(byte[][]::new);
    byte[] trained = new byte[2048];
    int length = (int) Zstd.trainFromBuffer(samples, trained);
    GroupMetadata metadata = GroupMetadata.read(group.rows);
    EntryWriter writer = new EntryWriter(metadata, metadata.rowHash());
    writer.compressWith(new BlockCompressor(Arrays.copyOf(trained, length)));
    byte[] body = writer.seal(0, metadata.clockMillis(), metadata.watermarkSeconds());
    group.log.add(new Entry(metadata.op() + 1, group.view, group.view, Entry.Kind.DECISIONS, body));
    group.commit++;
    assertThat(new String(trained, ISO_8859_1)).contains(STREET);

    group.newView().runSeconds(10);
    assertThat(storedText(group)).doesNotContain(STREET);
  }
}
