package dev.semel.peers.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Lets partitions commit asynchronously and go on, while their results wait for the quorum. The log
 * is one sequence, so a synchronous commit that starts after theirs proves them just as durable.
 */
final class QuorumBarrier {
  private final BlockingQueue<CompletableFuture<Void>> waiting = new LinkedBlockingQueue<>();

  /** Completes when all that has committed so far is on the primary and a quorum of standbys. */
  CompletableFuture<Void> passed() {
    CompletableFuture<Void> passed = new CompletableFuture<>();
    waiting.add(passed);
    return passed;
  }

  /** Several threads run this, so that a round can start while others are under way. */
  void commitForEver(Connection synchronous) throws SQLException, InterruptedException {
    try (PreparedStatement commit =
        synchronous.prepareStatement("SELECT pg_logical_emit_message(true, 'barrier', '')")) {
      while (true) {
        List<CompletableFuture<Void>> round = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(round);
        commit.execute();
        round.forEach(passed -> passed.complete(null));
      }
    }
  }
}
