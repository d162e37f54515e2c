package dev.semel.host.wire;

import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.port.Network;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message;
import java.util.function.Supplier;

/**
 * Sends a node's frames, each with the durable position that its log has then reached. Thread-safe.
 */
public final class FrameSender {
  private final int node;
  private final Supplier<DurablePosition> position;
  private final Network network;

  private volatile boolean idleCopy;

  public FrameSender(int node, Supplier<DurablePosition> position, Network network) {
    this.node = node;
    this.position = position;
    this.network = network;
  }

  /**
   * The node has booted on copied files. Until it promises something, the original files lack
   * nothing that matters, so its frames must give peers no proof that those are old.
   */
  public void beginAsIdleCopy() {
    idleCopy = true;
  }

  /** To be called before a message is put in a frame. */
  public void onMessage(Message message) {
    if (idleCopy && message.isPromise()) {
      idleCopy = false;
    }
  }

  /** See {@link Network#retransmissions}. */
  public long retransmissions(int toNode) {
    return network.retransmissions(toNode);
  }

  /** Sends a frame that {@link Envelope#newFrame} started. The caller may then reuse it. */
  public void send(Member to, int channel, Envelope.Kind kind, ByteWriter frame) {
    DurablePosition reached = idleCopy ? position.get().withheld() : position.get();
    new Envelope(kind, node, reached, to.disk()).writeInto(frame);
    network.send(to.node(), channel, frame.array(), frame.size());
  }
}
