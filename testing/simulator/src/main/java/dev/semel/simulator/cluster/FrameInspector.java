package dev.semel.simulator.cluster;

import dev.semel.base.ByteReader;
import dev.semel.host.wire.ArchiveNews;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.Parcel;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.vsr.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;

/** Looks inside hosts' frames, for the trace and for faults that wait for a certain message. */
public final class FrameInspector {
  /** A heartbeat, a replica's message or a snapshot message. A heartbeat's group is -1. */
  public record Part(int group, Object message) {
    @Override
    public String toString() {
      // An array prints its address, which differs from run to run.
      return "g" + group + " " + message.toString().replaceAll(", \\w+=\\[B@\\w+", "");
    }
  }

  private FrameInspector() {}

  public static List<Part> read(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    Envelope.Kind kind = Envelope.readFrom(in).kind();
    List<Part> parts = new ArrayList<>();
    while (in.hasMore()) {
      parts.add(
          switch (kind) {
            case ARCHIVE -> new Part(-1, ArchiveNews.readFrom(in));
            case HEARTBEAT -> new Part(-1, Heartbeat.readFrom(in));
            case REPLICATION -> new Part(in.varint32(), MessageCodec.read(in));
            case PARCELS -> new Part(in.varint32(), Parcel.readFrom(in));
            case SNAPSHOT -> new Part(in.varint32(), SnapshotMessage.readFrom(in));
          });
    }
    return parts;
  }
}
