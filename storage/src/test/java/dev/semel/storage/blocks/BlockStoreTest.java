package dev.semel.storage.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.simulator.store.MemoryOrderedStore;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.KeyMapUse;
import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.OpenIndex;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlockStoreTest {
  private static final long BUCKET = 1_000_000;
  private static final int ROWS_A_BLOCK = 20;
  private static final int FILE_BYTES = 50_000;
  private static final long PLENTY = 1 << 20;

  @Test
  void aShortAbsenceCostsTheSameHoweverMuchIsRetained() throws Exception {
    long[] bytes = new long[2];
    for (int i = 0; i < 2; i++) {
      int retained = i == 0 ? 100 : 2_000;
      StoreRig source = new StoreRig(FILE_BYTES, PLENTY);
      StoreRig behind = new StoreRig(FILE_BYTES, PLENTY);
      write(source, 0, 0, retained + 30);
      // Checkpoints fall at other ops on each replica.
      write(behind, 0, 0, retained / 3);
      write(behind, 0, retained / 3, retained);

      bytes[i] = Model.copy(source.store, behind.store, 0);
      assertThat(behind.store.allRows(0)).hasSize((retained + 30) * ROWS_A_BLOCK);
    }
    long whole = Model.copy(filled(30).store, new StoreRig(FILE_BYTES, PLENTY).store, 0);
    assertThat(bytes[0]).isBetween(whole * 9 / 10, whole * 11 / 10);
    assertThat(bytes[1]).isBetween(whole * 9 / 10, whole * 11 / 10);
  }

  @Test
  void theSealedFilesOfOneMemberShortenTheSnapshotOfAnother() throws Exception {
    StoreRig source = filled(1_000);
    StoreRig empty = new StoreRig(FILE_BYTES, PLENTY);

    assertThat(Model.copyFiles(filled(990).store, empty.store, 0)).isGreaterThan(15L * FILE_BYTES);
    assertThat(empty.store.checkpoints()).isEmpty();
    assertThat(Model.copy(source.store, empty.store, 0)).isLessThan(2L * FILE_BYTES);

    empty.letSparesGo();
    assertThat(empty.store.allRows(0)).hasSize(1_000 * ROWS_A_BLOCK);
    source.store.flush(); // A store measures its permanent rows at each flush.
    assertThat(empty.store.bytesOnDisk()).isEqualTo(source.store.bytesOnDisk());
  }

  @Test
  void aLargeRowThatASmallOneReplacesLeavesTheDiskAndLaterSnapshots() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    byte[] key = {Row.APPLICATION, 1};
    byte[] large = new byte[100_000];
    new Random(1).nextBytes(large);
    // From the second time on, the group has a key filter and its row log has a marker.
    for (int op = 1; op < 6; ) {
      for (byte[] value : List.of(large, new byte[] {7})) {
        List<Change> changes = List.of(new Change(key, value, Row.PERMANENT));
        rig.store.write(0, Model.checkpoint(op++), new GroupChanges(changes, List.of(), 0));
      }
      rig.letSparesGo();

      assertThat(rig.store.rows(0).get(key).value()).containsExactly(7);
      assertThat(rig.store.bytesOnDisk()).isLessThan(1_000);
      assertThat(Model.copy(rig.store, new StoreRig(FILE_BYTES, PLENTY).store, 0))
          .isLessThan(1_000);
    }
  }

  @Test
  void blocksThatTheTransientRowRepeatsAreWrittenOnceAndLastAsLongAsItDoes() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    List<Block> blocks = blocks(0, 100);
    ByteWriter value = new ByteWriter();
    List<GroupChanges.Repeat> repeated = new ArrayList<>();
    for (Block block : blocks) {
      repeated.add(new GroupChanges.Repeat(block, value.int32(7).size()));
      value.raw(block.bytes(), block.payloadOffset(), block.payloadLength());
    }
    List<Change> put = List.of(new Change(Row.transientKey(), value.toArray(), Row.PERMANENT));
    rig.store.write(0, Model.checkpoint(100), new GroupChanges(put, blocks, 0, repeated));
    assertThat(rig.store.bytesOnDisk() - filled(100).store.bytesOnDisk())
        .isLessThan(value.size() / 20);

    rig.store.write(0, Model.checkpoint(101), new GroupChanges(List.of(), List.of(), BUCKET));
    rig.letSparesGo();
    assertThat(rig.store.rows(0).get(Row.transientKey()).value()).isEqualTo(value.toArray());
    rig.reopen();
    assertThat(rig.store.rows(0).get(Row.transientKey()).value()).isEqualTo(value.toArray());

    List<Change> delete = List.of(new Change(Row.transientKey(), null, Row.PERMANENT));
    rig.store.write(0, Model.checkpoint(102), new GroupChanges(delete, List.of(), BUCKET));
    rig.letSparesGo();
    assertThat(rig.blockFiles()).isEmpty();
  }

  @Test
  void filesOfTheSameLengthAndOtherContentsAreNotKept() throws Exception {
    StoreRig source = filled(150);
    StoreRig other = new StoreRig(FILE_BYTES, PLENTY);
    List<Block> blocks = new ArrayList<>(blocks(0, 150));
    for (int i = 0; i < blocks.size(); i += 10) {
      Collections.swap(blocks, i, i + 1);
    }
    other.store.write(0, Model.checkpoint(150), new GroupChanges(List.of(), blocks, 0));
    assertThat(other.store.bytesOnDisk()).isEqualTo(source.store.bytesOnDisk());

    assertThat(Model.copy(source.store, other.store, 0))
        .isEqualTo(Model.copy(source.store, new StoreRig(FILE_BYTES, PLENTY).store, 0));
  }

  @Test
  void anAbsentKeyIsAnsweredFromMemoryOnceTheMapsAreBuilt() throws Exception {
    StoreRig rig = filled(100);
    rig.maintain();
    write(rig, 0, 100, 1_000);
    assertThat(coldPeeks(rig, 0)).isLessThan(10);

    rig.store.flush();
    rig.reopen();
    assertThat(coldPeeks(rig, 0)).isEqualTo(5_000);
    assertThat(rig.store.rows(0).get(key(777))).isNotNull();
    assertThat(rig.store.rows(0).get(key(-1))).isNull();

    rig.maintain();
    assertThat(coldPeeks(rig, 0)).isLessThan(10);
    assertThat(IntStream.range(0, 1_000 * ROWS_A_BLOCK))
        .allMatch(number -> rig.store.rows(0).get(key(number)) != null);
  }

  @Test
  void onlyALedGroupFiltersItsExpiringKeysAndItMissesNoneAsTheyGrow() throws Exception {
    StoreRig rig = filled(10);
    StoredGroup group = (StoredGroup) rig.store.rows(0);
    rig.maintain();
    assertThat(group.needsExpiringKeys()).isTrue();

    int filters = 0;
    for (int blocks = 10; blocks < 2_000; blocks *= 2) {
      assertThat(IntStream.range(0, blocks * ROWS_A_BLOCK))
          .allMatch(it -> group.peek(key(it)) != null);
      filters += group.needsExpiringKeys() ? 1 : 0;
      rig.maintain();
      assertThat(group.needsExpiringKeys()).isFalse();
      write(rig, 0, blocks, 2 * blocks);
    }
    assertThat(filters).isGreaterThan(1);
  }

  @Test
  void aFilterHasTheKeysThatCameWhileItWasBuiltAndFewOthers() throws Exception {
    ExpiringKeys keys = new ExpiringKeys();
    Runnable scan = keys.beginFilter(((StoredGroup) filled(1_000).store.rows(0)).committed());
    keys.add(blocks(1_000, 1_010));
    scan.run();

    assertThat(IntStream.range(0, 1_010 * ROWS_A_BLOCK)).allMatch(it -> keys.mayName(key(it)));
    assertThat(IntStream.range(-5_000, 0).filter(it -> keys.mayName(key(it)))).hasSizeLessThan(100);
    keys.keepOnlyFor(List.of(new RowHash(9, -1), RowHash.UNKEYED));
    assertThat(IntStream.range(-5_000, 0)).allMatch(it -> keys.mayName(key(it)));
  }

  @Test
  void aFilterHidesNoKeyOfAnInstalledSnapshot() throws Exception {
    StoreRig rig = filled(10);
    Rows rows = rig.store.rows(0);
    coldPeeks(rig, 0);
    rig.maintain();
    assertThat(((StoredGroup) rows).needsExpiringKeys()).isFalse();
    Model.copy(filled(100).store, rig.store, 0);

    assertThat(IntStream.range(0, 100 * ROWS_A_BLOCK)).allMatch(it -> rows.peek(key(it)) != null);
  }

  @Test
  void aPeekReadsARowOnlyFromThePageCache() throws Exception {
    StoreRig rig = filled(1_000);
    rig.maintain();
    Rows rows = rig.store.rows(0);
    List<byte[]> keys = IntStream.range(0, 1_000).mapToObj(i -> key(i * ROWS_A_BLOCK)).toList();
    assertThat(keys).allSatisfy(key -> assertThat(rows.peek(key)).isSameAs(Rows.NOT_IN_MEMORY));

    rig.disk.cached = true;
    assertThat(keys)
        .allSatisfy(key -> assertThat(rows.peek(key).value()).isEqualTo(rows.get(key).value()));
  }

  @Test
  void aKeyThatOnlyCollidesIsShownAbsentFromThePageCache() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    BlockWriter writer = new BlockWriter(new RowHash(9, 0));
    writer.add(key(1), key(1));
    List<Block> blocks = List.of(writer.seal(1, BUCKET, BlockCompressor.PLAIN));
    rig.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), blocks, 0));
    rig.maintain();
    assertThat(coldPeeks(rig, 0)).isEqualTo(5_000);

    rig.disk.cached = true;
    assertThat(coldPeeks(rig, 0)).isZero();
  }

  @Test
  void absentKeysStayAwayFromTheOrderedStoreAsPermanentRowsGrow() throws Exception {
    StoreRig rig = filled(1);
    for (int op = 2; op < 30; op++) {
      List<Change> rows =
          IntStream.range(op * 100, op * 100 + 100)
              .mapToObj(i -> new Change(key(i), key(i), Row.PERMANENT))
              .toList();
      rig.store.write(0, Model.checkpoint(op), new GroupChanges(rows, List.of(), 0));
      assertThat(rows).allMatch(row -> rig.store.rows(0).peek(row.key()) != null);
      rig.maintain();
    }

    rig.peeks = 0;
    assertThat(coldPeeks(rig, 0)).isZero();
    assertThat(rig.peeks).isLessThan(100);
  }

  @Test
  void pagesOfEffectsSendNoAbsentKeyToTheOrderedStore() throws Exception {
    StoreRig rig = filled(1);
    rig.maintain();
    List<Change> pages =
        IntStream.range(0, 100)
            .mapToObj(i -> new Change(new byte[] {1, (byte) i}, new byte[1], Row.PERMANENT))
            .toList();
    rig.store.write(0, Model.checkpoint(2), new GroupChanges(pages, List.of(), 0));
    assertThat(pages).allMatch(page -> rig.store.rows(0).get(page.key()) != null);

    rig.peeks = 0;
    assertThat(coldPeeks(rig, 0)).isZero();
    assertThat(rig.peeks).isLessThan(5);
  }

  @Test
  void aKeyFilterIsNotBuiltWhileItWouldExceedTheBudget() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, KeyFilter.bytesFor(1_000));
    writePermanent(rig, 1, 0, 2_000, key(0));
    rig.store.maintain(0);
    assertThat(peeksThatReachTheOrderedStore(rig)).isEqualTo(5_000);
    rig.maintain();
    assertThat(peeksThatReachTheOrderedStore(rig)).isEqualTo(5_000);

    writePermanent(rig, 2, 0, 1_500, null);
    writePermanent(rig, 3, 1_500, 2_100, key(0));
    rig.maintain();
    assertThat(peeksThatReachTheOrderedStore(rig)).isLessThan(50);
  }

  @Test
  void rowsThatComeAndGoSeldomHaveTheKeyFilterBuiltAgain() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    for (int round = 0; round < 100; round++) {
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        changes.add(new Change(("\1t" + round + "-" + i).getBytes(UTF_8), null, Row.PERMANENT));
        changes.add(
            new Change(("\1t" + (round + 1) + "-" + i).getBytes(UTF_8), key(0), Row.PERMANENT));
      }
      rig.store.write(0, Model.checkpoint(round + 1), new GroupChanges(changes, List.of(), 0));
      rig.maintain();
    }
    assertThat(rig.scans).isLessThan(20);
  }

  @Test
  void aGroupThatIsAboutToBeLedTakesABackupsRoomAndSaysWhenItHasItsMaps() throws Exception {
    StoreRig ample = filled(2_000);
    ample.maintain();
    KeyMapUse one = ample.store.keyMapUse();
    StoreRig rig =
        new StoreRig(FILE_BYTES, 2 * one.indexBytes() + one.groupBytes().getFirst() * 3 / 2);
    write(rig, 0, 0, 2_000);
    write(rig, 1, 0, 2_000);
    rig.maintain();
    assertThat(rig.store.keyMapUse().bytesToLead(2)).isEqualTo(2 * one.bytesToLead(1));

    assertThat(rig.store.prepareToLead(1)).isFalse();
    rig.store.maintain(0);
    assertThat(rig.store.prepareToLead(1)).isTrue();
    assertThat(rig.store.keyMapUse().ledWithoutMaps()).isZero();

    assertThat(rig.store.prepareToLead(0)).isFalse();
    rig.store.maintain(0);
    assertThat(rig.store.prepareToLead(0)).as("nothing is gained by waiting").isTrue();
    assertThat(rig.store.keyMapUse().ledWithoutMaps()).isOne();
  }

  @Test
  void primariesWithTooLittleRoomForMapsStillKnowMostNewKeysFromMemory() throws Exception {
    int groups = 4;
    StoreRig rig = withRoomForMaps(groups, 2.5);
    for (int round = 0; round < 3; round++) {
      IntStream.range(0, groups).forEach(group -> rig.store.rows(group).peek(key(0)));
      rig.maintain();
    }

    assertThat(rig.store.keyMapUse().ledWithoutMaps()).isPositive();
    for (int group = 0; group < groups; group++) {
      write(rig, group, 2_000, 2_100);
      Rows rows = rig.store.rows(group);
      int written = 2_100 * ROWS_A_BLOCK;
      assertThat(IntStream.range(0, written)).allMatch(it -> rows.peek(key(it)) != null);
      assertThat(IntStream.range(written, written + 1_000).filter(it -> rows.peek(key(it)) == null))
          .hasSizeGreaterThan(950);
    }
  }

  @Test
  void aGroupThatWasHandedOverSoonLeavesItsRoomToOneInUse() throws Exception {
    StoreRig rig = withRoomForMaps(2, 1.1);
    rig.store.rows(0).peek(key(0));
    rig.maintain();
    for (int second = 0; second < 4; second++) {
      rig.store.rows(1).peek(key(0));
      rig.maintain();
    }

    assertThat(rig.store.keyMapUse().ledWithoutMaps()).isZero();
    assertThat(rig.store.prepareToLead(0)).as("it still has its maps").isFalse();
  }

  /** A store of equal groups, with room for the maps of so many of them. */
  private static StoreRig withRoomForMaps(int groups, double mapped) throws Exception {
    StoreRig ample = filled(2_000);
    ample.maintain();
    KeyMapUse one = ample.store.keyMapUse();
    long mapBytes = (long) (mapped * one.groupBytes().getFirst());
    StoreRig rig = new StoreRig(FILE_BYTES, groups * one.indexBytes() + mapBytes);
    for (int group = 0; group < groups; group++) {
      write(rig, group, 0, 2_000);
    }
    rig.maintain();
    return rig;
  }

  @Test
  void theLargestOpenFilesAreSealedWhenTheirIndexesExceedTheBudget() throws Exception {
    StoreRig rig = new StoreRig(FileAppender.MOST_FILE_BYTES, 100_000);
    write(rig, 0, 0, 10);
    write(rig, 1, 0, 300);
    rig.maintain();
    for (int until = 301; until <= 302; until++) {
      write(rig, 0, until - 1, until);
      write(rig, 1, until - 1, until);
    }

    assertThat(rig.blockFiles()).hasSize(3);
    assertThat(IntStream.range(0, 302 * ROWS_A_BLOCK))
        .allMatch(number -> rig.store.rows(1).get(key(number)) != null);
  }

  @Test
  void aBlockFileThatCannotBeReadIsDamageButOneFailedReadIsNot() throws Exception {
    StoreRig rig = filled(1);
    rig.store.flush();
    String name = rig.blockFiles().getFirst();
    rig.disk.failReads(name, 1);
    rig.reopen();

    rig.disk.failReads(name, Integer.MAX_VALUE);
    assertThatThrownBy(() -> rig.store.rows(0).get(key(1)))
        .isInstanceOf(CorruptStore.class)
        .hasMessageContaining(name + " cannot be read");
    assertThatThrownBy(rig::reopen).isInstanceOf(DamagedDisk.class).hasMessageContaining(name);
  }

  @Test
  void aWriteOrDeletionThatMeetsAMissingFileIsAFailureAndNotDamage() throws Exception {
    StoreRig written = filled(10);
    StoreRig dropped = filled(10);
    for (StoreRig rig : List.of(written, dropped)) {
      for (String name : rig.blockFiles()) {
        rig.disk.delete(name);
      }
    }
    dropped.store.drop(0);
    dropped.store.flush();

    assertThatThrownBy(() -> write(written, 0, 10, 11))
        .isExactlyInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(dropped::letSparesGo).isExactlyInstanceOf(UncheckedIOException.class);
  }

  @Test
  @ExpectedToFail("Known issue: full-disk-needs-an-operator")
  void aWriteThatFailedForWantOfRoomCanBeMadeAgainWithNoRestart() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    rig.disk.failAfter(0);
    assertThatThrownBy(() -> write(rig, 0, 0, 1)).isInstanceOf(UncheckedIOException.class);

    write(rig, 0, 0, 1);
    assertThat(rig.store.rows(0).get(key(1))).isNotNull();
  }

  @Test
  void theBackgroundCheckFindsRotThatThePageCacheHides() throws Exception {
    StoreRig rig = filled(1);
    rig.store.flush();
    rig.disk.rotBeneathTheCache(rig.blockFiles().getFirst(), 20);
    assertThat(rig.store.rows(0).get(key(1))).isNotNull();

    rig.maintain();
    rig.maintain();
    assertThatThrownBy(rig.store::flush).isInstanceOf(CorruptStore.class);
  }

  @Test
  void aGroupThatThisNodeLeadsTakesTheMapsOfOneThatItDoesNot() throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, KeyMap.bytesFor(1_900 * ROWS_A_BLOCK));
    write(rig, 0, 0, 1_000);
    write(rig, 1, 0, 1_000);
    rig.maintain();
    assertThat(coldPeeks(rig, 1)).isEqualTo(5_000);

    rig.maintain();
    assertThat(coldPeeks(rig, 1)).isLessThan(10);
    assertThat(coldPeeks(rig, 0)).isEqualTo(5_000);

    // Both are led now, and they do not take turns.
    rig.maintain();
    assertThat(coldPeeks(rig, 1)).isLessThan(10);
  }

  @Test
  void expiredFilesLeaveTheDiskOnlyAfterTheNextFlush() throws Exception {
    StoreRig rig = filled(200);
    rig.store.write(0, Model.checkpoint(201), new GroupChanges(List.of(), List.of(), BUCKET));
    assertThat(rig.store.rows(0).get(key(1))).isNull();
    rig.maintain();
    assertThat(rig.blockFiles()).isNotEmpty();

    rig.store.flush();
    rig.maintain();
    assertThat(rig.blockFiles()).isEmpty();
  }

  @Test
  void aFileEndsBeforeItHasMoreBlocksThanItsIndexCanNumber() throws Exception {
    StoreRig rig = new StoreRig(FileAppender.MOST_FILE_BYTES, PLENTY);
    List<Block> blocks = new ArrayList<>();
    BlockCompressor compressor = BlockCompressor.PLAIN;
    BlockWriter writer = new BlockWriter(RowHash.UNKEYED);
    for (int number = 1; number <= OpenIndex.MOST_FRAMES + 1; number++) {
      writer.add(key(number), key(-number));
      blocks.add(writer.seal(number, BUCKET, compressor));
    }
    rig.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), blocks, 0));

    assertThat(rig.blockFiles()).hasSize(2);
    assertThat(List.of(1, OpenIndex.MOST_FRAMES, OpenIndex.MOST_FRAMES + 1))
        .allMatch(it -> Arrays.equals(rig.store.rows(0).get(key(it)).value(), key(-it)));
  }

  @Test
  void aRecordThatIsRewrittenAllTheTimeTakesLittleDiskAndReplicasStayAlike() throws Exception {
    List<Block> blocks = new ArrayList<>(blocks(0, 100));
    byte[] value = new byte[2_000];
    BlockCompressor compressor = BlockCompressor.PLAIN;
    BlockWriter writer = new BlockWriter(new RowHash(9, -1));
    writer.add(key(0), null);
    for (int version = 0; version < 1_000; version++) {
      new Random(version).nextBytes(value);
      writer.add(key(1), value);
      // Each command also leaves a small row of its own.
      writer.add(key(-1 - version), new byte[1]);
      blocks.add(writer.seal(version, BUCKET, compressor));
    }
    StoreRig atOnce = new StoreRig(FILE_BYTES, PLENTY);
    atOnce.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), blocks, 0));
    StoreRig byOne = new StoreRig(FILE_BYTES, PLENTY);
    for (Block block : blocks) {
      byOne.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), List.of(block), 0));
    }
    byOne.letSparesGo();

    assertThat(byOne.store.bytesOnDisk()).isLessThan(5L * FILE_BYTES);
    assertThat(byOne.store.rows(0).get(key(0))).isNull();
    assertThat(byOne.store.rows(0).get(key(1)).value()).isEqualTo(value);
    assertThat(byOne.store.allRows(0)).hasSize(100 * ROWS_A_BLOCK - 1 + 1_000);
    assertThat(Model.copy(atOnce.store, byOne.store, 0)).isLessThan(200);
  }

  @Test
  void theOpenIndexesOfManyLifetimesShareTheirMemory() throws Exception {
    StoreRig rig = new StoreRig(FileAppender.MOST_FILE_BYTES, PLENTY);
    List<Block> blocks = new ArrayList<>();
    BlockCompressor compressor = BlockCompressor.PLAIN;
    BlockWriter writer = new BlockWriter(RowHash.UNKEYED);
    for (int later = 19; later > 0; later--) {
      writer.add(key(-later), key(0));
      blocks.add(writer.seal(0, BUCKET + later, compressor));
    }
    // These 6,000 keys are over a twentieth of what the latest bucket's index could take.
    blocks.addAll(blocks(0, 300));
    rig.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), blocks, 0));

    assertThat(rig.blockFiles()).hasSize(19 + 2);
  }

  @Test
  void everyFlippedByteIsFoundWithoutAReadAndChangesNoAnswer() throws Exception {
    Model model = Model.at(4, 4);
    StoreRig sound = modelled();
    List<String> names = new ArrayList<>(sound.blockFiles());
    names.add(FlushRecord.NAME);
    for (String name : names) {
      for (int at = 0; at < sound.disk.size(name); at++) {
        StoreRig rig = modelled();
        rig.disk.contents(name)[at] ^= (byte) (1 << at % 8);
        try {
          model.check(rig.store, 0);
        } catch (CorruptStore reported) {
          // Anything but a wrong answer will do.
        }
        assertThatThrownBy(
                () -> {
                  rig.reopen();
                  rig.maintain();
                  rig.store.flush();
                },
                "%s at %d",
                name,
                at)
            .isInstanceOfAny(DamagedDisk.class, CorruptStore.class);
      }
    }
  }

  @Test
  void aMissingOrShortenedFileIsDamage() throws Exception {
    for (String name : modelled().disk.list()) {
      StoreRig rig = modelled();
      if (rig.disk.size(name) > 0) {
        rig.disk.truncate(name, (int) rig.disk.size(name) - 1);
        assertThatThrownBy(rig::reopen, name).isInstanceOf(DamagedDisk.class);
        rig.disk.delete(name);
        assertThatThrownBy(rig::reopen, name).isInstanceOf(DamagedDisk.class);
      }
    }
  }

  @Test
  void anOrderedStoreThatHasLostAFlushedBatchIsDamage() throws Exception {
    StoreRig rig = modelled();
    MemoryOrderedStore earlier = new MemoryOrderedStore();
    earlier.copySynced(rig.ordered);
    Model.at(4, 4).write(rig.store, 0, 1);
    rig.store.flush();

    rig.ordered.copySynced(earlier);

    assertThatThrownBy(rig::reopen).isInstanceOf(DamagedDisk.class).hasMessageContaining("op 5");
  }

  @Test
  void aGarbledChunkOfASnapshotIsTakenOrRefusedAsMalformed() throws Exception {
    StoreRig source = modelled();
    Model.at(4, 4).write(source.store, 0, 2);
    StoreRig target = modelled();
    byte[] valid =
        source.store.openSnapshot(0, target.store.beginInstall(0).inventory(), false).next(1 << 20);
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 3_000; i++) {
      byte[] chunk = Arrays.copyOf(valid, valid.length - random.nextInt(2));
      chunk[random.nextInt(chunk.length)] = (byte) random.nextInt();
      StateStore.Install install = target.store.beginInstall(0);
      try {
        install.add(chunk);
      } catch (ByteReader.Malformed expected) {
        refused++;
      }
      install.abort();
      target.letSparesGo();
    }
    assertThat(refused).isGreaterThan(1_500);
    Model.at(4, 4).check(target.store, 0);
  }

  private static void writePermanent(StoreRig rig, int op, int from, int until, byte[] value) {
    List<Change> rows =
        IntStream.range(from, until)
            .mapToObj(number -> new Change(key(number), value, Row.PERMANENT))
            .toList();
    rig.store.write(0, Model.checkpoint(op), new GroupChanges(rows, List.of(), 0));
  }

  private static int peeksThatReachTheOrderedStore(StoreRig rig) {
    int before = rig.peeks;
    coldPeeks(rig, 0);
    return rig.peeks - before;
  }

  private static StoreRig modelled() throws Exception {
    StoreRig rig = new StoreRig(300, PLENTY);
    new Model(4).write(rig.store, 0, 4);
    rig.store.flush();
    return rig;
  }

  private static StoreRig filled(int blocks) throws Exception {
    StoreRig rig = new StoreRig(FILE_BYTES, PLENTY);
    write(rig, 0, 0, blocks);
    return rig;
  }

  /** How many of 5,000 absent keys would have to be looked for on the disk. */
  @SuppressWarnings("ReferenceEquality")
  private static long coldPeeks(StoreRig rig, int group) {
    Rows rows = rig.store.rows(group);
    return IntStream.range(0, 5_000)
        .filter(number -> rows.peek(key(-1 - number)) == Rows.NOT_IN_MEMORY)
        .count();
  }

  private static void write(StoreRig rig, int group, int from, int until) {
    GroupChanges changes = new GroupChanges(List.of(), blocks(from, until), 0);
    rig.store.write(group, Model.checkpoint(until), changes);
  }

  private static List<Block> blocks(int from, int until) {
    List<Block> blocks = new ArrayList<>();
    BlockCompressor compressor = BlockCompressor.PLAIN;
    BlockWriter writer = new BlockWriter(new RowHash(9, -1));
    for (int op = from; op < until; op++) {
      Random random = new Random(op);
      for (int i = 0; i < ROWS_A_BLOCK; i++) {
        byte[] value = new byte[30];
        random.nextBytes(value);
        writer.add(key(op * ROWS_A_BLOCK + i), value);
      }
      blocks.add(writer.seal(op, BUCKET, compressor));
    }
    return blocks;
  }

  /** Half of the keys are of one family. */
  private static byte[] key(int number) {
    char family = number % 2 == 0 ? 'a' : (char) ('b' + Math.abs(number) % 20);
    return ("\2\1a\1" + family + "r" + number).getBytes(UTF_8);
  }
}
