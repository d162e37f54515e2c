package dev.semel.vsr;

import dev.semel.vsr.Message.Abstain;
import dev.semel.vsr.Message.Announce;
import dev.semel.vsr.Message.CommitPoint;
import dev.semel.vsr.Message.Committed;
import dev.semel.vsr.Message.Diverged;
import dev.semel.vsr.Message.DoViewChange;
import dev.semel.vsr.Message.Entries;
import dev.semel.vsr.Message.Gap;
import dev.semel.vsr.Message.GetCommitted;
import dev.semel.vsr.Message.GetEntries;
import dev.semel.vsr.Message.LogEnd;
import dev.semel.vsr.Message.Prepare;
import dev.semel.vsr.Message.PrepareOk;
import dev.semel.vsr.Message.Probe;
import dev.semel.vsr.Message.Standing;
import dev.semel.vsr.Message.StartViewChange;
import dev.semel.vsr.Message.TakeSnapshot;
import dev.semel.vsr.Message.ViewRose;
import java.util.List;

/** A message as bytes: its view, its tag, its fields. The frame around it carries the version. */
public final class MessageCodec {
  /** The order is part of the wire format. */
  private enum Tag {
    PREPARE,
    EMPTY_PREPARE,
    PREPARE_OK,
    GAP,
    START_VIEW_CHANGE,
    ANNOUNCE,
    DO_VIEW_CHANGE,
    GET_ENTRIES,
    ENTRIES,
    VIEW_ROSE,
    PROBE,
    STANDING,
    GET_COMMITTED,
    COMMITTED,
    TAKE_SNAPSHOT,
    ABSTAIN,
    COMMIT_POINT,
    DIVERGED;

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
              .varint(m.previousStamp())
              .varint(m.commit())
              .varint(m.round());
      case Prepare m ->
          Tag.PREPARE
              .start(out)
              .list(m.entries(), Entry::writeTo)
              .varint(m.commit())
              .varint(m.round());
      case PrepareOk m -> Tag.PREPARE_OK.start(out).varint(m.op()).varint(m.round());
      case Gap m -> writeEnd(m.end(), Tag.GAP.start(out)).varint(m.round());
      case StartViewChange m -> Tag.START_VIEW_CHANGE.start(out).varint(m.wanted());
      case Announce m -> Tag.ANNOUNCE.start(out).varint(m.slots());
      case DoViewChange m ->
          Tag.DO_VIEW_CHANGE
              .start(out)
              .varint(m.op())
              .varint(m.stamp())
              .bool(m.flagged())
              .bool(m.vouches())
              .varint(m.restoreView());
      case Abstain _ -> Tag.ABSTAIN.start(out);
      case CommitPoint m -> Tag.COMMIT_POINT.start(out).varint(m.op()).varint(m.stamp());
      case Diverged m -> m.proof().writeTo(Tag.DIVERGED.start(out));
      case GetEntries m -> writeEnd(m.end(), Tag.GET_ENTRIES.start(out));
      case Entries m -> Tag.ENTRIES.start(out).list(m.entries(), Entry::writeTo);
      case ViewRose _ -> Tag.VIEW_ROSE.start(out);
      case Probe m -> Tag.PROBE.start(out).int64(m.nonce());
      case Standing m ->
          m.members()
              .writeTo(Tag.STANDING.start(out).int64(m.nonce()).bool(m.settled()).bool(m.copy()));
      case GetCommitted m -> Tag.GET_COMMITTED.start(out).varint(m.op());
      case Committed m -> Tag.COMMITTED.start(out).list(m.entries(), Entry::writeTo);
      case TakeSnapshot m -> Tag.TAKE_SNAPSHOT.start(out).bool(m.urgent());
    }
  }

  public static Message read(ByteReader in) {
    long view = in.varint();
    return switch (in.oneOf(TAGS)) {
      case PREPARE -> readPrepare(view, in);
      case EMPTY_PREPARE ->
          new Prepare(view, in.varint(), in.varint(), List.of(), in.varint(), in.varint());
      case PREPARE_OK -> new PrepareOk(view, in.varint(), in.varint());
      case GAP -> new Gap(view, readEnd(in), in.varint());
      case START_VIEW_CHANGE -> new StartViewChange(view, in.varint());
      case ANNOUNCE -> new Announce(view, in.varint32());
      case DO_VIEW_CHANGE ->
          new DoViewChange(view, in.varint(), in.varint(), in.bool(), in.bool(), in.varint());
      case ABSTAIN -> new Abstain(view);
      case COMMIT_POINT -> new CommitPoint(view, in.varint(), in.varint());
      case DIVERGED -> new Diverged(view, Divergence.readFrom(in));
      case GET_ENTRIES -> new GetEntries(view, readEnd(in));
      case ENTRIES -> new Entries(view, in.list(Entry::readFrom));
      case VIEW_ROSE -> new ViewRose(view);
      case PROBE -> new Probe(view, in.int64());
      case STANDING -> readStanding(view, in);
      case GET_COMMITTED -> new GetCommitted(view, in.varint());
      case COMMITTED -> new Committed(view, in.list(Entry::readFrom));
      case TAKE_SNAPSHOT -> new TakeSnapshot(view, in.bool());
    };
  }

  private static Prepare readPrepare(long view, ByteReader in) {
    List<Entry> entries = in.list(Entry::readFrom);
    if (entries.isEmpty()) {
      throw new ByteReader.Malformed("a prepare lacks its entries");
    }
    Entry first = entries.getFirst();
    return new Prepare(
        view, first.op() - 1, first.previousStamp(), entries, in.varint(), in.varint());
  }

  private static Standing readStanding(long view, ByteReader in) {
    long nonce = in.int64();
    boolean settled = in.bool();
    boolean copy = in.bool();
    return new Standing(view, nonce, Members.readFrom(in), settled, copy);
  }

  private static ByteWriter writeEnd(LogEnd end, ByteWriter out) {
    return out.varint(end.agreedOp()).varint(end.op()).varint(end.stamp());
  }

  private static LogEnd readEnd(ByteReader in) {
    return new LogEnd(in.varint(), in.varint(), in.varint());
  }
}
