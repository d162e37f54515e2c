package dev.semel.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.Replay;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeLoad;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.host.wire.TransferTarget;
import dev.semel.primary.port.DiskRoom;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.message.MessageCodec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What was written reads back whole, and any other input reads as something or as malformed. */
class DecoderFuzzTest {
  private static final int MUTANTS = 5_000;

  private static final long VIEW = 3L << 32 | 7;
  private static final Members MEMBERS =
      new Members(3, List.of(new Member(1, -5), new Member(300, 6), new Member(65_535, 7)));
  private static final Checkpoint CHECKPOINT = new Checkpoint(40, VIEW - 1, -7, MEMBERS);
  private static final DurablePosition POSITION = new DurablePosition(-5, 99, 1L << 40);
  private static final List<Entry> ENTRIES =
      List.of(
          new Entry(41, VIEW, VIEW - 1, Entry.Kind.VIEW_START, new byte[0]),
          new Entry(42, VIEW, VIEW, Entry.Kind.DECISIONS, new byte[] {1, 2, 3}).chainedTo(0));
  private static final List<LogRecord> RECORDS =
      List.of(
          new LogRecord.Identity(1, -5, 100, List.of(POSITION)),
          new LogRecord.Entered(2, VIEW, 40, VIEW),
          new LogRecord.Appended(2, ENTRIES.get(0), 40),
          new LogRecord.Appended(2, ENTRIES.get(1), 41),
          new LogRecord.PeerPositions(List.of(POSITION, DurablePosition.NONE)),
          new LogRecord.CheckedOffsets(Map.of(3, 900L), List.of(POSITION)),
          new LogRecord.Copied(),
          new LogRecord.Restored(1_800_000_000_000L),
          new LogRecord.Trust(2, Provenance.ORIGINAL.asCopy()),
          new LogRecord.Trust(
              3,
              new Provenance(
                  false,
                  VIEW,
                  new Divergence(40, 1, 300),
                  List.of(new Provenance.ViewStart(7, VIEW)))),
          new LogRecord.Left(63, MEMBERS));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void replicaMessages() {
    Message.LogEnd end = new Message.LogEnd(40, 42, VIEW, -1);
    Message.DoViewChange report =
        new Message.DoViewChange(VIEW, 42, VIEW - 1, List.of(-7L, 8L), true, false);
    List<Message> messages =
        List.of(
            new Message.Prepare(VIEW, 40, VIEW - 1, -7, ENTRIES, 39, 1000),
            new Message.Prepare(VIEW, 42, VIEW, -1, List.of(), 42, 1001),
            new Message.PrepareOk(VIEW, 42, 1001),
            new Message.PrepareOk(VIEW, 42, 1001, 1_800_000_000_000L),
            new Message.PrepareNack(VIEW, end, 1001),
            new Message.StartViewChange(VIEW, VIEW + 2),
            new Message.Announce(VIEW, 0b10110),
            report,
            new Message.Abstain(VIEW),
            new Message.CopyReport(report),
            new Message.Forked(VIEW),
            new Message.CommitPoint(VIEW, 40, VIEW - 1, -7),
            new Message.Diverged(VIEW, new Divergence(40, 1, 300)),
            new Message.GetEntries(VIEW, end),
            new Message.Entries(VIEW, ENTRIES),
            new Message.HigherView(VIEW),
            new Message.RecoveryRequest(VIEW, -1),
            new Message.RecoveryResponse(VIEW, -1, MEMBERS, true, false),
            new Message.GetCommitted(VIEW, 40),
            new Message.Committed(VIEW, ENTRIES),
            new Message.FetchSnapshot(VIEW, true));

    fuzz(messages, MessageCodec::write, MessageCodec::read);
  }

  @Test
  void envelopes() {
    fuzz(
        List.of(new Envelope(Envelope.Kind.REPLICATION, 300, POSITION, -7)),
        (envelope, out) -> {
          ByteWriter frame = Envelope.newFrame();
          envelope.writeInto(frame);
          out.raw(frame.array(), 0, frame.size());
        },
        Envelope::readFrom);
  }

  @Test
  void heartbeats() {
    NodeHealth nodeHealth =
        new NodeHealth(
            500_000_000,
            90_000,
            70_000_000,
            false,
            true,
            true,
            true,
            false,
            true,
            2,
            new NodeLoad(13, 5000, 75),
            List.of(new TransferTarget(7, 2, 900)),
            List.of("payment", "café"),
            new DiskRoom(0, 70_000, 5_000_000_000L),
            true);

    fuzz(
        List.of(
            new Heartbeat(
                1_800_000_000_000L,
                POSITION,
                DurablePosition.NONE,
                1_800_000_000_000L,
                -3,
                true,
                12,
                nodeHealth,
                900,
                70,
                5_000,
                -4_000,
                List.of(0, 200),
                -86_400_000)),
        Heartbeat::writeTo,
        Heartbeat::readFrom);
  }

  @Test
  void snapshotMessages() {
    fuzz(
        List.<SnapshotMessage>of(
            new SnapshotMessage.GetChunk(-1, 3, 7, true, false, new byte[] {4, 5}),
            new SnapshotMessage.Refused(-1),
            new SnapshotMessage.Chunk(-1, 3, CHECKPOINT, new byte[] {1, 2, 3})),
        SnapshotMessage::writeTo,
        SnapshotMessage::readFrom);
  }

  @Test
  void logRecords() {
    fuzz(RECORDS, LogRecord::writeTo, LogRecord::readFrom);
  }

  @Test
  void aWholeChunkOfTheLogOnTopOfACheckpoint() throws DamagedDisk {
    byte[] chunk = encode(RECORDS, (all, out) -> all.forEach(record -> record.writeTo(out)));
    assertThat(replay(chunk).replicas().get(2).entries())
        .usingRecursiveComparison()
        .isEqualTo(ENTRIES);

    survivesMutantsOf(
        chunk,
        bytes -> {
          try {
            replay(bytes).replicas();
          } catch (DamagedDisk expected) {
            throw new ByteReader.Malformed("damaged");
          }
        });
  }

  private static Replay replay(byte[] chunk) {
    Replay replay = new Replay(Map.of(2, CHECKPOINT));
    replay.addChunk(chunk);
    return replay;
  }

  private <T> void fuzz(
      List<T> samples, BiConsumer<T, ByteWriter> write, Function<ByteReader, T> read) {
    for (T sample : samples) {
      byte[] bytes = encode(sample, write);
      ByteReader in = new ByteReader(bytes);
      assertThat(read.apply(in)).usingRecursiveComparison().isEqualTo(sample);
      assertThat(in.hasMore()).isFalse();
      survivesMutantsOf(
          bytes, mutant -> assertThat(read.apply(new ByteReader(mutant))).isNotNull());
    }
  }

  private void survivesMutantsOf(byte[] valid, Consumer<byte[]> decode) {
    int refused = 0;
    for (int i = 0; i < MUTANTS; i++) {
      byte[] mutant = valid;
      for (int edits = random.nextInt(1, 4); edits > 0 && mutant.length > 0; edits--) {
        mutant = mutate(mutant);
      }
      try {
        decode.accept(mutant);
      } catch (ByteReader.Malformed expected) {
        refused++;
      } catch (RuntimeException | Error crash) {
        throw new AssertionError("decoding " + HexFormat.of().formatHex(mutant), crash);
      }
    }
    assertThat(refused).as("mutants refused").isPositive();
  }

  private byte[] mutate(byte[] bytes) {
    int at = random.nextInt(bytes.length);
    ByteWriter out = new ByteWriter().raw(bytes, 0, at);
    switch (random.nextInt(5)) {
      case 0 -> {
        return Arrays.copyOf(bytes, at);
      }
      case 1 -> out.int8(bytes[at] ^ 1 << random.nextInt(Byte.SIZE));
      case 2 -> out.int8(random.nextInt(256));
      case 3 -> out.varint(random.nextBoolean() ? Integer.MAX_VALUE : random.nextLong());
      default -> {} // The byte is left out.
    }
    return out.raw(bytes, at + 1, bytes.length - at - 1).toArray();
  }

  private static <T> byte[] encode(T value, BiConsumer<T, ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(value, out);
    return out.toArray();
  }
}
