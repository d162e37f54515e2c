package dev.semel.host.loop;

import dev.semel.base.ByteWriter;
import dev.semel.host.port.Network;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.host.wire.Parcel;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.message.MessageCodec;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gathers what all of a node's groups send into one frame for each peer. The replication loop alone
 * uses it.
 */
final class PeerFrames {
  /** A frame this large goes out at once. */
  private static final int FULL_BYTES = 512 << 10;

  private final FrameSender sender;
  private final Map<Member, ByteWriter> frames = new LinkedHashMap<>();

  /** The frames of parcels. They go to nodes, so each member here has the disk 0. */
  private final Map<Member, ByteWriter> parcels = new LinkedHashMap<>();

  PeerFrames(FrameSender sender) {
    this.sender = sender;
  }

  void send(Member to, int group, Message message) {
    sender.onMessage(message);
    ByteWriter frame = frames.computeIfAbsent(to, _ -> Envelope.newFrame());
    MessageCodec.write(message, frame.varint(group));
    if (frame.size() >= FULL_BYTES) {
      flush(to, Envelope.Kind.REPLICATION, frame);
    }
  }

  void post(int node, int group, Parcel parcel) {
    Member to = new Member(node, 0);
    ByteWriter frame = parcels.computeIfAbsent(to, _ -> Envelope.newFrame());
    parcel.writeTo(frame.varint(group));
    if (frame.size() >= FULL_BYTES) {
      flush(to, Envelope.Kind.PARCELS, frame);
    }
  }

  void sendEmptyFrame(Member to) {
    sender.send(to, Network.GROUPS_CHANNEL, Envelope.Kind.REPLICATION, Envelope.newFrame());
  }

  void flush() {
    frames.forEach((to, frame) -> flush(to, Envelope.Kind.REPLICATION, frame));
    parcels.forEach((to, frame) -> flush(to, Envelope.Kind.PARCELS, frame));
  }

  /** Frees the buffers, so that none is kept for a peer that has gone. */
  void shrink() {
    flush();
    frames.clear();
    parcels.clear();
  }

  private void flush(Member to, Envelope.Kind kind, ByteWriter frame) {
    if (frame.size() > Envelope.BYTES) {
      sender.send(to, Network.GROUPS_CHANNEL, kind, frame);
      frame.truncate(Envelope.BYTES);
    }
  }
}
