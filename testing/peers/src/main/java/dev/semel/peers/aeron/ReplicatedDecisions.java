package dev.semel.peers.aeron;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.peers.app.Front;
import dev.semel.peers.app.PeerIntent;
import dev.semel.peers.app.PeerStateMachine;
import dev.semel.peers.app.RecordStore;
import dev.semel.peers.app.Results;
import dev.semel.peers.app.Work;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Semel's way, on Aeron: the leader's loop runs the handlers ahead of the log, which holds what
 * they wrote and emitted. Results, even a read's, wait until their message is committed.
 */
final class ReplicatedDecisions implements Replication, RecordStore {
  private static final int PUT = 1;
  private static final int OPEN = 2;
  private static final int CLOSE = 3;

  private final SlabStore store = new SlabStore();
  private final PeerStateMachine machine;
  private final Queue<Results> uncommitted = new ConcurrentLinkedQueue<>();
  private final ByteWriter scratch = new ByteWriter();

  /** A follower's copy of the outbox. The leader's is in its machine. */
  private final Long2ObjectOpenHashMap<byte[]> open = new Long2ObjectOpenHashMap<>();

  private Results results = new Results();
  private ByteWriter out = new ByteWriter();

  ReplicatedDecisions(Front front, int group) {
    machine = front.machine(group, this);
  }

  @Override
  public void beginMessage() {
    results = new Results();
    uncommitted.add(results);
  }

  @Override
  public void write(Work work, ByteWriter message) {
    out = message;
    int opened = results.opened().size();
    int closed = results.closed().size();
    machine.apply(work, results);
    from(opened, results.opened()).forEach(this::writeOpened);
    from(closed, results.closed()).forEach(intent -> out.int8(CLOSE).varint(intent.id()));
  }

  @Override
  public byte @Nullable [] get(String row) {
    return store.get(row);
  }

  @Override
  public void put(String row, byte[] value) {
    store.put(row, value);
    out.int8(PUT).text(row).bytes(value);
  }

  @Override
  public Results lead(Supplier<ByteReader> message) {
    return uncommitted.remove();
  }

  @Override
  public void follow(ByteReader message) {
    while (message.hasMore()) {
      switch (message.int8()) {
        case PUT -> store.put(message.text(), message.bytes());
        case OPEN -> open.put(message.varint(), message.bytes());
        case CLOSE -> Objects.requireNonNull(open.remove(message.varint()), "effect not open");
        default -> throw new IllegalStateException("an unknown step in the log");
      }
    }
  }

  private void writeOpened(PeerIntent intent) {
    scratch.truncate(0);
    scratch.text(intent.key()).text(intent.effect().path());
    scratch.text(Objects.toString(intent.effect().handler(), ""));
    scratch.text(intent.effect().context()).bytes(intent.body());
    out.int8(OPEN).varint(intent.id());
    out.varint(scratch.size()).raw(scratch.array(), 0, scratch.size());
  }

  private static List<PeerIntent> from(int first, List<PeerIntent> intents) {
    return intents.subList(first, intents.size());
  }
}
