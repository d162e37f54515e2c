package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import java.util.List;

/**
 * What a node tells each peer, many times a second, whatever the number of their groups.
 *
 * @param wallMillis the sender's clock
 * @param remembered the latest durable position that the sender knows of the recipient's disk
 * @param vouched the recipient's {@code remembered}, echoed once the sender has checked that its
 *     own disk still holds that position
 * @param restoredMillis the time in the sender's {@code LogRecord.Restored}, or 0
 * @param heardBoot the recipient's boot, if the sender hears it and takes its messages; else 0
 * @param wantsReplies whether the sender needs the recipient's heartbeats
 * @param assignmentVersion the version of the assignment that the sender follows
 * @param checkedOffset how far the sender's log was durable when the recipient last checked it
 * @param rememberedCheck the latest {@code checkedOffset} that the recipient has sent, or 0
 * @param sentNanos the time by the sender's own clock
 * @param echoNanos the recipient's latest {@code sentNanos}, plus the time since that arrived
 * @param ledGroups see {@code KnownCluster.ledGroups}. An earlier release neither sends nor reads
 *     it.
 * @param steppedMillis see {@code MemberLeads.ownStepsMillis}. It is 0 unless both nodes support
 *     level 13.
 */
public record Heartbeat(
    long wallMillis,
    DurablePosition remembered,
    DurablePosition vouched,
    long restoredMillis,
    long heardBoot,
    boolean wantsReplies,
    long assignmentVersion,
    NodeHealth nodeHealth,
    long checkedOffset,
    long rememberedCheck,
    long sentNanos,
    long echoNanos,
    List<Integer> ledGroups,
    long steppedMillis) {
  public void writeTo(ByteWriter out) {
    remembered.writeTo(out.varint(wallMillis));
    vouched.writeTo(out);
    nodeHealth.writeTo(
        out.varint(restoredMillis).int64(heardBoot).bool(wantsReplies).varint(assignmentVersion));
    out.varint(checkedOffset).varint(rememberedCheck).int64(sentNanos).int64(echoNanos);
    out.list(ledGroups, (group, item) -> item.varint(group));
    if (nodeHealth.buildsKeyMaps() || steppedMillis != 0) {
      out.bool(nodeHealth.buildsKeyMaps());
    }
    if (steppedMillis != 0) {
      out.int64(steppedMillis);
    }
  }

  public static Heartbeat readFrom(ByteReader in) {
    Heartbeat read =
        new Heartbeat(
            in.varint(),
            DurablePosition.readFrom(in),
            DurablePosition.readFrom(in),
            in.varint(),
            in.int64(),
            in.bool(),
            in.varint(),
            NodeHealth.readFrom(in),
            in.varint(),
            in.varint(),
            in.int64(),
            in.int64(),
            in.hasMore() ? in.list(ByteReader::varint32) : List.of(),
            0);
    if (!in.hasMore()) {
      return read;
    }
    NodeHealth health = in.bool() ? read.nodeHealth.buildingKeyMaps() : read.nodeHealth;
    return read.with(health, in.hasMore() ? in.int64() : 0);
  }

  private Heartbeat with(NodeHealth health, long stepped) {
    return new Heartbeat(
        wallMillis,
        remembered,
        vouched,
        restoredMillis,
        heardBoot,
        wantsReplies,
        assignmentVersion,
        health,
        checkedOffset,
        rememberedCheck,
        sentNanos,
        echoNanos,
        ledGroups,
        stepped);
  }
}
