package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.Shortfall;
import dev.semel.host.archive.Drain;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.TakeOverRoutes;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends the service of the old nodes that a take-over reaches, and warns of the others. */
public record OldCluster(SurvivingNodes witnesses, Consumer<String> warn)
    implements Planner.Survivors {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(200);

  /** A drain in which nothing is uploaded for this long has failed. It outlasts a view change. */
  private static final long STANDSTILL_NANOS = SECONDS.toNanos(10);

  private static final long LONGEST_DRAIN_NANOS = SECONDS.toNanos(120);

  @Override
  public List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException {
    return witnesses.ask(history, addresses);
  }

  @Override
  public Map<Integer, String> withAdded(String history, Map<Integer, String> addresses)
      throws IOException {
    return witnesses.withAdded(history, addresses);
  }

  @Override
  public Planner.Draining drain(String history, Map<Integer, String> addresses) throws IOException {
    RenewedDrain drain = new RenewedDrain(new ClusterAdmin(witnesses.file()), history, addresses);
    drain.begin();
    return drain;
  }

  /** A thread of its own renews it, however long the archive keeps the command waiting. */
  private final class RenewedDrain implements Planner.Draining {
    private final ClusterAdmin admin;
    private final String history;
    private final Map<Integer, String> addresses;
    private final DrainProof proof = new DrainProof();

    /** It is held for a whole round, and guards the proof. */
    private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);

    /** Whether the proof has stood in every round since {@link #begin} ended. */
    private boolean hasStood;

    private boolean isClosed;

    RenewedDrain(ClusterAdmin admin, String history, Map<Integer, String> addresses) {
      this.admin = admin;
      this.history = history;
      this.addresses = addresses;
    }

    /** Returns once the drain is proved, or stands still, or at once if no node answers. */
    void begin() {
      long startNanos = System.nanoTime();
      long movedNanos = startNanos;
      var _ = renew();
      while (proof.hasHeardANode()
          && !proof.isProved()
          && System.nanoTime() - movedNanos < STANDSTILL_NANOS
          && movedNanos - startNanos < LONGEST_DRAIN_NANOS) {
        LockSupport.parkNanos(POLL_NANOS);
        movedNanos = renew() ? System.nanoTime() : movedNanos;
      }
      hasStood = proof.isProved();
      Thread.ofPlatform().name("drain").daemon().start(this::keepRenewing);
    }

    private void keepRenewing() {
      for (boolean isOpen = true; isOpen; ) {
        LockSupport.parkNanos(POLL_NANOS);
        lock.lock();
        try {
          isOpen = !isClosed;
          if (isOpen) {
            var _ = renew();
          }
        } finally {
          lock.unlock();
        }
      }
    }

    /** Makes one round, and returns whether any node is uploading. */
    private boolean renew() {
      long beganNanos = System.nanoTime();
      Map<Integer, Drain.Progress> answers = new TreeMap<>();
      tell(TakeOverRoutes.DRAIN)
          .forEach((node, json) -> answers.put(node, StatusJson.read(json, Drain.Progress.class)));
      if (!answers.isEmpty() && !proof.hasHeardANode()) {
        warn.accept(
            "The old cluster now refuses commands and queries. If this command ends before it has shut that out, it serves again within 30 s.");
      }
      proof.onRound(answers, beganNanos, System.nanoTime());
      hasStood &= proof.isProved();
      return answers.values().stream().anyMatch(Drain.Progress::uploading);
    }

    @Override
    public @Nullable String doubt() {
      lock.lock();
      try {
        checkThatItStands();
        return hasStood || !proof.hasHeardANode() ? null : unconfirmed();
      } finally {
        lock.unlock();
      }
    }

    @Override
    public @Nullable String shutOut() {
      lock.lock();
      try {
        Map<Integer, String> untold = new TreeMap<>(addresses);
        untold.keySet().removeAll(tell(TakeOverRoutes.SHUT_OUT).keySet());
        checkThatItStands();
        List<String> doubts = new ArrayList<>();
        if (!hasStood) {
          doubts.add(unconfirmed());
        }
        if (!untold.isEmpty()) {
          doubts.add("the old nodes " + untold + " could not be told of the take-over");
          warn.accept(
              "Stop any of the old nodes %s that still run: without the archive, they go on acknowledging commands."
                  .formatted(untold));
        }
        String doubt = doubts.isEmpty() ? null : String.join(", and ", doubts);
        if (doubt != null) {
          warn.accept("The history is sealed, but " + doubt + ".");
        }
        return doubt;
      } finally {
        lock.unlock();
      }
    }

    /** The last round may be old, as after a pause of this process. */
    private void checkThatItStands() {
      if (hasStood) {
        var _ = renew();
      }
    }

    private String unconfirmed() {
      return proof.unproved() + " did not confirm that they have uploaded all";
    }

    @Override
    public void close() {
      lock.lock();
      try {
        isClosed = true;
        admin.close();
      } finally {
        lock.unlock();
      }
    }

    /** The answers of the nodes that have done as they were told. */
    private Map<Integer, byte[]> tell(String verb) {
      Map<Integer, byte[]> answers = new ConcurrentHashMap<>();
      List<CompletableFuture<?>> calls = new ArrayList<>();
      addresses.forEach(
          (id, text) -> {
            NodeEntry node = SurvivingNodes.nodeAt(id, text);
            calls.add(
                admin
                    .client()
                    .post(node, TakeOverRoutes.path(history, verb), new byte[0])
                    .thenAccept(answer -> answers.put(id, answer))
                    .exceptionally(_ -> null));
          });
      calls.forEach(CompletableFuture::join);
      return answers;
    }
  }
}
