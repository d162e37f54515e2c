package dev.semel.host.wire;

import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.port.Network;
import dev.semel.vsr.log.Member;
import java.util.function.Supplier;

/**
 * Sends a node's frames, each with the durable position that its log has then reached. Thread-safe.
 */
public record FrameSender(int node, Supplier<DurablePosition> position, Network network) {
  /** Sends a frame that {@link Envelope#newFrame} started. The caller may then reuse it. */
  public void send(Member to, int channel, Envelope.Kind kind, ByteWriter frame) {
    new Envelope(kind, node, position.get(), to.disk()).writeInto(frame);
    network.send(to.node(), channel, frame.array(), frame.size());
  }
}
