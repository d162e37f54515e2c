package dev.semel.server.peer;

import dev.semel.host.port.Network;
import io.netty.channel.EventLoop;
import java.util.List;

/**
 * Which thread serves each channel, at both ends of a connection. Where two nodes have equally many
 * loops, a frame therefore arrives on the loop that owns its groups.
 *
 * @param control carries heartbeats and accepts connections
 * @param bulk carries snapshots, so that copying and encrypting them does not delay replication
 */
public record PeerChannels(List<EventLoop> loops, EventLoop control, EventLoop bulk) {
  EventLoop loopOf(int channelId) {
    return switch (channelId) {
      case Network.HEARTBEAT_CHANNEL -> control;
      case Network.SNAPSHOT_CHANNEL -> bulk;
      default -> loops.get(Math.floorMod(channelId, loops.size()));
    };
  }
}
