package dev.semel.outbox.withdraw;

import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.entry.EntryWriter;
import dev.semel.outbox.effect.NamedEffects;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.withdraw.EffectPass.Target;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's cancellations whose effects have yet to be found. Each commits with its handler's
 * decision, and from then on keeps those effects from being sent, in this view and later ones. It
 * is deleted once each of their own rows says that it is cancelled.
 */
public final class Cancellations {
  /** Commands are refused while this many wait, since a new primary must load them all. */
  private static final int MOST_WAITING = 10_000;

  private static final class Request {
    final EffectName name;

    /** The last sequence of each destination when it was made. Later effects are not cancelled. */
    final List<Long> issued;

    final ArrayDeque<Target> targets = new ArrayDeque<>(1);

    /** Where the stored names are to be read on, or null if they need not be. */
    byte @Nullable [] cursor;

    int underWay;

    Request(EffectName name, List<Long> issued) {
      this.name = name;
      this.issued = issued;
    }

    boolean covers(int destination, long sequence) {
      return destination <= issued.size() && sequence <= issued.get(destination - 1);
    }
  }

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final NamedEffects named;
  private final CancellableEffects queues;
  private final Map<EffectName, Request> latest = new HashMap<>();
  private final SequencedSet<EffectName> unstarted = new LinkedHashSet<>();
  private final List<Request> started = new ArrayList<>();
  private int cancelling;

  /** The requests for whole keys that wait for the next pass, and those of the present one. */
  private final Map<EffectName, Request> nextKeys = new LinkedHashMap<>();

  private Map<EffectName, Request> keysOfPass = Map.of();
  private @Nullable EffectPass pass;
  private long passOp;

  public Cancellations(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      NamedEffects named,
      CancellableEffects queues,
      List<Row> inherited) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.named = named;
    this.queues = queues;
    for (Row row : inherited) {
      keep(
          EffectName.ofCancellation(row.key()),
          new ByteReader(row.value()).list(ByteReader::varint));
    }
  }

  /**
   * Cancels the effects that have been emitted under a name so far. It never ends the open entry.
   */
  public void add(EffectName name) {
    if (!name.isWholeKey() && named.get(name).isEmpty() && !queues.anyStored()) {
      return;
    }
    EntryWriter entry = log.entry();
    List<Long> issued =
        IntStream.rangeClosed(1, entry.destinations()).mapToObj(entry::issued).toList();
    byte[] value = new ByteWriter().list(issued, (each, out) -> out.varint(each)).toArray();
    entry.put(name.cancellationKey(), value, Row.PERMANENT, Row.PERMANENT);
    keep(name, issued);
    if (name.isWholeKey()) {
      callOffAtSeal();
    } else {
      named.get(name).forEach(OpenEffect::callOff);
    }
  }

  /** No index finds a key's calls, so all of an entry's purges share one pass. */
  private void callOffAtSeal() {
    if (passOp != log.tipOp()) {
      passOp = log.tipOp();
      log.addAtSeal(
          _ ->
              queues
                  .inMemory(it -> covers(it.destination(), it.sequence(), it.row()))
                  .filter(it -> it.stage() == Stage.IN_FLIGHT && covers(it))
                  .forEach(OpenEffect::callOff));
    }
  }

  private void keep(EffectName name, List<Long> issued) {
    Request request = new Request(name, issued);
    latest.put(name, request);
    if (name.isWholeKey()) {
      nextKeys.put(name, request);
    } else {
      unstarted.add(name);
    }
  }

  public EffectPass.Factory passes() {
    return new EffectPass.Factory(rows, ports, log, queues);
  }

  public boolean isEmpty() {
    return latest.isEmpty();
  }

  public boolean isFull() {
    return latest.size() >= MOST_WAITING;
  }

  public boolean covers(OpenEffect effect) {
    return !isEmpty() && covers(effect.destination(), effect.sequence, effect.row());
  }

  private boolean covers(int destination, long sequence, EffectRow row) {
    return covers(EffectName.of(row), destination, sequence)
        || covers(EffectName.ofWholeKey(row.appKey()), destination, sequence);
  }

  private boolean covers(@Nullable EffectName name, int destination, long sequence) {
    Request request = latest.get(name);
    return request != null && request.covers(destination, sequence);
  }

  /** Goes on as far as the log has room. Call it only between two decisions. */
  public void advance() {
    while (!isEmpty() && log.hasRoom()) {
      advancePass();
      while (started.size() < CancellableEffects.AT_ONCE && !unstarted.isEmpty()) {
        start(requireNonNull(latest.get(unstarted.removeFirst())));
      }
      if (!started.removeIf(this::finish)) {
        return;
      }
    }
  }

  private void advancePass() {
    if (pass == null && !nextKeys.isEmpty()) {
      Map<EffectName, Request> keys = new LinkedHashMap<>(nextKeys);
      nextKeys.clear();
      keysOfPass = keys;
      EffectPass.Test isCovered =
          (destination, sequence, row) -> {
            Request request = keys.get(EffectName.ofWholeKey(row.appKey()));
            return request != null && request.covers(destination, sequence);
          };
      pass = passes().start(isCovered, queues::cancel, log::requestFlush);
    }
    if (pass != null && pass.advance()) {
      started.addAll(keysOfPass.values()); // All that is left is to delete their rows.
      keysOfPass = Map.of();
      pass = null;
    }
  }

  /**
   * An effect that is not in memory now has been checkpointed, together with the row of its name.
   */
  private void start(Request request) {
    for (OpenEffect effect : named.get(request.name)) {
      request.targets.add(new Target(effect.destination(), effect.sequence));
    }
    if (queues.anyStored()) {
      request.cursor = request.name.prefix();
    }
    started.add(request);
  }

  /** Takes a request's next steps, and returns whether it needs no more. */
  private boolean finish(Request request) {
    if (!request.equals(latest.get(request.name))) {
      return true; // A later request covers all of its effects.
    }
    while (!request.targets.isEmpty() && cancelling < CancellableEffects.AT_ONCE && log.hasRoom()) {
      Target target = request.targets.remove();
      if (request.covers(target.destination(), target.sequence())) {
        cancelling++;
        request.underWay++;
        queues.cancel(
            target.destination(),
            target.sequence(),
            () -> {
              cancelling--;
              request.underWay--;
            });
      }
    }
    if (!request.targets.isEmpty() || request.underWay > 0) {
      return false;
    } else if (request.cursor != null) {
      readNames(request, request.cursor);
      return false;
    }
    latest.remove(request.name);
    log.entry().delete(request.name.cancellationKey(), Row.PERMANENT);
    log.sealIfFull();
    return true;
  }

  private void readNames(Request request, byte[] from) {
    byte[] prefix = request.name.prefix();
    request.underWay++;
    ports.background(
        () -> rows.scan(from, RowKey.afterAll(prefix), CancellableEffects.AT_ONCE),
        found -> {
          for (Row row : found) {
            ByteReader in = new ByteReader(row.key());
            in.skip(prefix.length);
            request.targets.add(new Target(in.varint32(), in.varint()));
          }
          request.cursor = found.isEmpty() ? null : RowKey.after(found.getLast().key());
          request.underWay--;
          log.requestFlush();
        });
  }
}
