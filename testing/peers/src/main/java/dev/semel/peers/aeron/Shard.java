package dev.semel.peers.aeron;

import dev.semel.peers.app.Front;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.service.ClusteredServiceContainer;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpLock;

/**
 * One node's member of one Aeron cluster: an archive, a consensus module and a service. A node's
 * shards share its media driver, so each has a range of stream IDs to itself.
 *
 * @param members Aeron's list of the members' endpoints
 */
record Shard(
    int number,
    int member,
    int leader,
    String members,
    String driver,
    Path folder,
    Supplier<IdleStrategy> idle) {
  private static final String IPC = "aeron:ipc?term-length=64k";
  private static final String ANY_PORT = "aeron:udp?endpoint=127.0.0.1:0";

  /** The archive calls fdatasync before it reports a position, and commits rest on that. */
  private static final int SYNC_DATA = 1;

  private enum Stream {
    ARCHIVE_CONTROL,
    ARCHIVE_RESPONSE,
    INGRESS,
    EGRESS,
    LOG,
    SERVICE,
    MODULE,
    SNAPSHOT,
    REPLAY,
    CONSENSUS
  }

  void launch(OrderService service) {
    String[] endpoints = members.split("\\|", -1)[member].split(",", -1);
    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(driver)
            .archiveId(100L * number + member)
            .archiveDir(folder.resolve("archive").toFile())
            .controlChannel("aeron:udp?endpoint=" + endpoints[endpoints.length - 1])
            .controlStreamId(id(Stream.ARCHIVE_CONTROL))
            .localControlChannel(IPC)
            .localControlStreamId(id(Stream.ARCHIVE_CONTROL))
            .replicationChannel(ANY_PORT)
            .recordingEventsEnabled(false)
            .fileSyncLevel(SYNC_DATA)
            .catalogFileSyncLevel(SYNC_DATA)
            .threadingMode(ArchiveThreadingMode.SHARED)
            .idleStrategySupplier(idle));
    ConsensusModule.launch(
        new ConsensusModule.Context()
            .aeronDirectoryName(driver)
            .clusterId(number)
            .clusterMemberId(member)
            .clusterMembers(members)
            .appointedLeaderId(leader)
            .clusterDir(folder.resolve("cluster").toFile())
            .archiveContext(archiveClient())
            .ingressChannel("aeron:udp?term-length=64k")
            .isIpcIngressAllowed(true)
            .ingressStreamId(id(Stream.INGRESS))
            .logChannel("aeron:udp?term-length=16m|mtu=32k")
            .logStreamId(id(Stream.LOG))
            .serviceStreamId(id(Stream.SERVICE))
            .consensusModuleStreamId(id(Stream.MODULE))
            .snapshotStreamId(id(Stream.SNAPSHOT))
            .replayStreamId(id(Stream.REPLAY))
            .consensusStreamId(id(Stream.CONSENSUS))
            .replicationChannel(ANY_PORT)
            .maxConcurrentSessions(64)
            .idleStrategySupplier(idle));
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(driver)
            .clusterId(number)
            .clusterDir(folder.resolve("cluster").toFile())
            .archiveContext(archiveClient())
            .serviceStreamId(id(Stream.SERVICE))
            .consensusModuleStreamId(id(Stream.MODULE))
            .snapshotStreamId(id(Stream.SNAPSHOT))
            .replayStreamId(id(Stream.REPLAY))
            .clusteredService(service)
            .errorHandler(Front::haltOn)
            .idleStrategySupplier(idle));
  }

  /** A session with the leader, which must be this member, through shared memory. */
  AeronCluster connect() {
    return AeronCluster.connect(
        new AeronCluster.Context()
            .aeronDirectoryName(driver)
            .ingressChannel("aeron:ipc?term-length=4m|mtu=32k")
            .ingressStreamId(id(Stream.INGRESS))
            .egressChannel(IPC)
            .egressStreamId(id(Stream.EGRESS))
            .messageTimeoutNs(60_000_000_000L));
  }

  private AeronArchive.Context archiveClient() {
    return new AeronArchive.Context()
        .aeronDirectoryName(driver)
        .lock(NoOpLock.INSTANCE)
        .controlRequestChannel(IPC)
        .controlRequestStreamId(id(Stream.ARCHIVE_CONTROL))
        .controlResponseChannel(IPC)
        .controlResponseStreamId(id(Stream.ARCHIVE_RESPONSE));
  }

  private int id(Stream stream) {
    return 1000 * (number + 1) + stream.ordinal();
  }
}
