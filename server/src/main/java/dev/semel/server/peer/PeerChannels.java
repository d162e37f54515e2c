package dev.semel.server.peer;

import dev.semel.host.port.Network;
import io.netty.channel.EventLoop;

/**
 * Which thread serves each channel, at both ends of a connection.
 *
 * @param replication carries the groups' messages. A node below level 12 sends those on a channel
 *     for each of its loops.
 * @param control carries heartbeats and accepts connections
 * @param bulk carries snapshots, so that copying and encrypting them does not delay replication
 */
public record PeerChannels(EventLoop replication, EventLoop control, EventLoop bulk) {
  EventLoop loopOf(int channelId) {
    return switch (channelId) {
      case Network.HEARTBEAT_CHANNEL -> control;
      case Network.SNAPSHOT_CHANNEL -> bulk;
      default -> replication;
    };
  }
}
