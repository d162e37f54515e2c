package dev.semel.storage.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrivingRowsTest {
  private static final byte[] KEY = {Row.APPLICATION, 1};
  private static final Change SMALL = new Change(KEY, new byte[] {7}, Row.PERMANENT);
  private static final Change LARGE = new Change(KEY, new byte[1_000], Row.PERMANENT);

  @Test
  void aSmallRowIsInstalledDurablyOutsideTheOrderedStore() throws Exception {
    StoreRig rig = installed(SMALL);
    rig.cutPower(new Random(1));
    rig.reopen();
    rig.disk.cached = true;

    assertThat(rig.store.rows(0).peek(KEY).value()).containsExactly(7);
    assertThat(rig.peeks).isZero();
  }

  @Test
  void theLastMentionOfARowInAChunkHolds() throws Exception {
    assertThat(installed(SMALL, LARGE).store.rows(0).get(KEY).value()).hasSize(1_000);
    assertThat(installed(LARGE, SMALL).store.rows(0).get(KEY).value()).hasSize(1);
    assertThat(installed(LARGE, SMALL).store.bytesOnDisk()).isLessThan(1_000);
  }

  private static StoreRig installed(Change... rows) throws Exception {
    StoreRig rig = new StoreRig(50_000, 1 << 20);
    ByteWriter chunk = new ByteWriter();
    SnapshotSender.writeRows(List.of(rows), chunk);
    StateStore.Install install = rig.store.beginInstall(0);
    install.add(chunk.int8(SnapshotItem.END.ordinal()).varint(0).toArray());
    install.commit(Model.checkpoint(1));
    return rig;
  }
}
