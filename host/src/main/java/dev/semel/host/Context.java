package dev.semel.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.Mark;
import dev.semel.host.wire.Envelope;
import dev.semel.storage.log.SharedLog;
import dev.semel.vsr.ByteWriter;
import dev.semel.vsr.Member;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;

/** What all of a host's threads share. Each part is immutable or thread-safe. */
final class Context {
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  final long cluster;
  final Identity identity;
  final Member self;
  final Engine engine;
  final HostSettings settings;
  final HostPorts ports;
  final Life life;
  final SharedLog log;
  final Executor readers;
  final TimedTasks primariesReads;
  final Writers writers;
  final SnapshotIntake snapshotIntake;
  final SpareMemory spareMemory;
  final LongAdder viewChanges = new LongAdder();
  final LongAdder handOvers = new LongAdder();

  /** For each group, the node that is believed to lead it, or -1. */
  final AtomicIntegerArray primaries;

  final AtomicIntegerArray recentCallsByLoop;

  volatile Assignment assignment;

  /** Written by the control loop alone. */
  volatile Outlook outlook;

  Context(
      long cluster,
      Identity identity,
      Assignment assignment,
      Engine engine,
      HostSettings settings,
      HostPorts ports,
      Life life,
      SharedLog log) {
    this.cluster = cluster;
    this.identity = identity;
    this.assignment = assignment;
    this.engine = engine;
    this.settings = settings;
    this.ports = ports;
    this.life = life;
    this.log = log;
    self = new Member(identity.node(), identity.disk());
    readers = life.bind(ports.readers());
    primariesReads = new TimedTasks(readers, ports.log().nanoTime());
    writers = new Writers(life.bind(ports.writers()), life.bind(ports.hurried()), settings);
    snapshotIntake = new SnapshotIntake(settings.snapshotBytesPerSecond(), ports.log().nanoTime());
    spareMemory = new SpareMemory(settings.spareBytes(), assignment.groups().size());
    outlook = Outlook.initial(self);
    int[] unknown = new int[assignment.groups().size()];
    Arrays.fill(unknown, -1);
    primaries = new AtomicIntegerArray(unknown);
    recentCallsByLoop = new AtomicIntegerArray(ports.loops().size());
  }

  /** Snapshots yield to customers, unless those of their group are waiting for them. */
  Executor copiers(boolean urgent) {
    return life.bind(urgent ? ports.hurried() : ports.copiers());
  }

  long nanoTime() {
    return ports.log().nanoTime().getAsLong();
  }

  /** Writes records as one chunk, which a crash keeps whole or not at all. Returns its end. */
  long append(Iterable<? extends LogRecord> records) {
    ByteWriter chunk = new ByteWriter();
    records.forEach(record -> record.writeTo(chunk));
    return log.append(chunk.array(), chunk.size());
  }

  Mark mark() {
    return new Mark(identity.disk(), identity.boot(), log.durable());
  }

  void send(Member to, int track, Envelope.Kind kind, ByteWriter body) {
    ports
        .network()
        .send(to.node(), track, new Envelope(kind, self.node(), mark(), to.disk()).around(body));
  }
}
