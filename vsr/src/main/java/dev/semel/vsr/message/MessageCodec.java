package dev.semel.vsr.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Abstain;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.CommitPoint;
import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.CopyReport;
import dev.semel.vsr.message.Message.Diverged;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.FetchSnapshot;
import dev.semel.vsr.message.Message.Forked;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.message.Message.HigherView;
import dev.semel.vsr.message.Message.LogEnd;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.message.Message.Sleep;
import dev.semel.vsr.message.Message.StartViewChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message as bytes: its view, its tag, its fields. The frame around it carries the version. */
public final class MessageCodec {
  /** The order is part of the wire format. */
  private enum Tag {
    PREPARE,
    EMPTY_PREPARE,
    PREPARE_OK,
    PREPARE_NACK,
    START_VIEW_CHANGE,
    ANNOUNCE,
    DO_VIEW_CHANGE,
    GET_ENTRIES,
    ENTRIES,
    HIGHER_VIEW,
    RECOVERY_REQUEST,
    RECOVERY_RESPONSE,
    GET_COMMITTED,
    COMMITTED,
    FETCH_SNAPSHOT,
    ABSTAIN,
    COMMIT_POINT,
    DIVERGED,
    COPY_REPORT,
    FORKED,
    SLEEP,
    TIMED_PREPARE_OK;

    ByteWriter start(ByteWriter out) {
      return out.int8(ordinal());
    }
  }

  private static final Tag[] TAGS = Tag.values();

  private MessageCodec() {}

  public static void write(Message message, ByteWriter out) {
    out.varint(message.view());
    switch (message) {
      case Prepare m when m.entries().isEmpty() ->
          Tag.EMPTY_PREPARE
              .start(out)
              .varint(m.previousOp())
              .varint(m.previousView())
              .int64(m.previousHash())
              .varint(m.commit())
              .varint(m.round());
      case Prepare m ->
          Tag.PREPARE
              .start(out)
              .list(m.entries(), Entry::writeTo)
              .int64(m.previousHash())
              .varint(m.commit())
              .varint(m.round());
      case PrepareOk m when m.wallMillis() != PrepareOk.NO_CLOCK ->
          Tag.TIMED_PREPARE_OK.start(out).varint(m.op()).varint(m.round()).varint(m.wallMillis());
      case PrepareOk m -> Tag.PREPARE_OK.start(out).varint(m.op()).varint(m.round());
      case PrepareNack m -> writeEnd(m.end(), Tag.PREPARE_NACK.start(out)).varint(m.round());
      case StartViewChange m -> Tag.START_VIEW_CHANGE.start(out).varint(m.wanted());
      case Announce m -> Tag.ANNOUNCE.start(out).varint(m.slots());
      case DoViewChange m -> writeReport(m, Tag.DO_VIEW_CHANGE.start(out));
      case Abstain _ -> Tag.ABSTAIN.start(out);
      case CopyReport m -> writeReport(m.log(), Tag.COPY_REPORT.start(out));
      case Forked _ -> Tag.FORKED.start(out);
      case Sleep m -> Tag.SLEEP.start(out).varint(m.op()).varint(m.round());

      case CommitPoint m ->
          Tag.COMMIT_POINT.start(out).varint(m.op()).varint(m.entryView()).int64(m.hash());

      case Diverged m -> m.proof().writeTo(Tag.DIVERGED.start(out));
      case GetEntries m -> writeEnd(m.end(), Tag.GET_ENTRIES.start(out));
      case Entries m -> Tag.ENTRIES.start(out).list(m.entries(), Entry::writeTo);
      case HigherView _ -> Tag.HIGHER_VIEW.start(out);
      case RecoveryRequest m -> Tag.RECOVERY_REQUEST.start(out).int64(m.nonce());
      case RecoveryResponse m ->
          m.members()
              .writeTo(
                  Tag.RECOVERY_RESPONSE
                      .start(out)
                      .int64(m.nonce())
                      .bool(m.settled())
                      .bool(m.copy()));
      case GetCommitted m -> Tag.GET_COMMITTED.start(out).varint(m.op());
      case Committed m -> Tag.COMMITTED.start(out).list(m.entries(), Entry::writeTo);
      case FetchSnapshot m -> Tag.FETCH_SNAPSHOT.start(out).bool(m.urgent());
    }
  }

  public static Message read(ByteReader in) {
    return read(in, null);
  }

  /**
   * Like {@link #read}, but a prepare's entries stay in the frame, which the reader is over. A
   * replica copies those that it takes. To keep the message longer than the frame, {@link #detach}
   * it.
   */
  public static Message readInPlace(ByteReader in, byte[] frame) {
    return read(in, frame);
  }

  /** The same message, which no longer needs its frame. */
  public static Message detach(Message message) {
    if (!(message instanceof Prepare m)) {
      return message;
    }
    List<Entry> copies = m.entries().stream().map(it -> it.lyingIn(it.body(), 0)).toList();
    return new Prepare(
        m.view(),
        m.previousOp(),
        m.previousView(),
        m.previousHash(),
        copies,
        m.commit(),
        m.round());
  }

  private static Message read(ByteReader in, byte @Nullable [] frame) {
    long view = in.varint();
    return switch (in.oneOf(TAGS)) {
      case PREPARE -> readPrepare(view, in, frame);
      case EMPTY_PREPARE ->
          new Prepare(
              view, in.varint(), in.varint(), in.int64(), List.of(), in.varint(), in.varint());
      case PREPARE_OK -> new PrepareOk(view, in.varint(), in.varint());
      case TIMED_PREPARE_OK -> new PrepareOk(view, in.varint(), in.varint(), in.varint());
      case PREPARE_NACK -> new PrepareNack(view, readEnd(in), in.varint());
      case START_VIEW_CHANGE -> new StartViewChange(view, in.varint());
      case ANNOUNCE -> new Announce(view, in.varint32());
      case DO_VIEW_CHANGE -> readReport(view, in);
      case ABSTAIN -> new Abstain(view);
      case COPY_REPORT -> new CopyReport(readReport(view, in));
      case FORKED -> new Forked(view);
      case SLEEP -> new Sleep(view, in.varint(), in.varint());

      case COMMIT_POINT -> new CommitPoint(view, in.varint(), in.varint(), in.int64());

      case DIVERGED -> new Diverged(view, Divergence.readFrom(in));
      case GET_ENTRIES -> new GetEntries(view, readEnd(in));
      case ENTRIES -> new Entries(view, in.list(Entry::readFrom));
      case HIGHER_VIEW -> new HigherView(view);
      case RECOVERY_REQUEST -> new RecoveryRequest(view, in.int64());
      case RECOVERY_RESPONSE -> readRecoveryResponse(view, in);
      case GET_COMMITTED -> new GetCommitted(view, in.varint());
      case COMMITTED -> new Committed(view, in.list(Entry::readFrom));
      case FETCH_SNAPSHOT -> new FetchSnapshot(view, in.bool());
    };
  }

  private static void writeReport(DoViewChange report, ByteWriter out) {
    out.varint(report.op())
        .varint(report.lastNormalView())
        .list(report.hashes(), (hash, item) -> item.int64(hash))
        .bool(report.restarted())
        .bool(report.vouches());
  }

  private static DoViewChange readReport(long view, ByteReader in) {
    DoViewChange report =
        new DoViewChange(
            view, in.varint(), in.varint(), in.list(ByteReader::int64), in.bool(), in.bool());
    if (report.hashes().isEmpty()) {
      throw new ByteReader.Malformed("a report lacks its hashes");
    }
    return report;
  }

  private static Prepare readPrepare(long view, ByteReader in, byte @Nullable [] frame) {
    List<Entry> entries = in.list(item -> Entry.readFrom(item, frame));
    if (entries.isEmpty()) {
      throw new ByteReader.Malformed("a prepare lacks its entries");
    }
    Entry first = entries.getFirst();
    return new Prepare(
        view, first.op() - 1, first.previousView(), in.int64(), entries, in.varint(), in.varint());
  }

  private static RecoveryResponse readRecoveryResponse(long view, ByteReader in) {
    long nonce = in.int64();
    boolean settled = in.bool();
    boolean copy = in.bool();
    return new RecoveryResponse(view, nonce, Members.readFrom(in), settled, copy);
  }

  private static ByteWriter writeEnd(LogEnd end, ByteWriter out) {
    return out.varint(end.agreedOp()).varint(end.op()).varint(end.view()).int64(end.hash());
  }

  private static LogEnd readEnd(ByteReader in) {
    return new LogEnd(in.varint(), in.varint(), in.varint(), in.int64());
  }
}
