package dev.semel.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  private record Stream(int id) implements StreamTable.Numbered {}

  @Test
  void findsEachOpenStreamHoweverLongItStaysAndWhateverIdsAreSkipped() {
    Random random = new Random(1);
    StreamTable<Stream> table = new StreamTable<>();
    List<Stream> open = new ArrayList<>();
    for (int sent = 0, id = 1; sent < 50_000; sent++, id += 2 << random.nextInt(8)) {
      open.add(new Stream(id));
      table.add(open.get(open.size() - 1));
      while (open.size() > sent / 100 + random.nextInt(50)) {
        Stream ending = open.remove(/* index */ random.nextInt(open.size()));
        assertThat(table.get(ending.id)).isSameAs(ending);
        table.remove(ending);
        table.remove(ending);
        assertThat(table.get(ending.id)).isNull();
      }
      assertThat(table.size()).isEqualTo(open.size());
    }

    assertThat(table.all()).containsExactlyInAnyOrderElementsOf(open);
  }
}
