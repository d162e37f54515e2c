package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpgradedChainTest {
  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;

  @Test
  void aTimerKeepsTheRecordsOfAChainThatStoredNoNames() {
    group.newView();
    List<String> names = IntStream.range(0, 1100).mapToObj(i -> "order" + i).toList();
    lone.run("ann", tx -> names.forEach(name -> tx.put(name, "tea", Duration.ofSeconds(5))));
    byte[] ship =
        lone.input(
            tx ->
                tx.put(
                    "seen",
                    names.stream().filter(it -> tx.get(it, String.class).isPresent()).count()));
    lone.app.onOutcome = (tx, _) -> tx.schedule("ship", Duration.ofSeconds(40), "run", ship);
    group.checkpoint();
    GroupMetadata metadata = GroupMetadata.read(group.rows);
    EntryWriter old = new EntryWriter(metadata, metadata.rowHash());
    Intent charge = new Intent(Scripted.OUTCOME, "", "/charges", new byte[] {'1'});
    old.emit(1, new EffectRow(1, AppKey.of("shop", "ann"), charge, EffectProgress.PLAIN));
    group.append(Entry.Kind.DECISIONS, old.seal(group.wallMillis, metadata.clockMillis(), 0));
    group.rows.cold = () -> true;
    group.newView(1);

    for (int second = 0; second < 45; second++) {
      lone.run("bob", tx -> tx.put("traffic", 0, Duration.ofSeconds(1)));
      lone.runSeconds(1);
    }

    assertThat(lone.app.read("seen")).isEqualTo("1100");
  }
}
