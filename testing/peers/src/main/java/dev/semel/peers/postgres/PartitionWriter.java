package dev.semel.peers.postgres;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.semel.peers.app.Partition;
import dev.semel.peers.app.PeerIntent;
import dev.semel.peers.app.PeerStateMachine;
import dev.semel.peers.app.RecordStore;
import dev.semel.peers.app.Results;
import dev.semel.peers.app.Work;
import dev.semel.primary.request.GroupRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Turns all the work that has gathered in a partition into one transaction, again and again.
 * Effects go out from memory once it has committed, so nothing polls the outbox.
 */
final class PartitionWriter implements Partition.Backend {
  private static final int MAX_BATCH = 8192;
  private static final JsonFactory JSON = new JsonFactory();

  // Larkfield's records: a customer's, and the prefixes of an order's two.
  private static final String CUSTOMER = "c";
  private static final String ORDER = "o";
  private static final String PROGRESS = "p";

  private final BlockingQueue<Work> queue = new LinkedBlockingQueue<>();
  private final List<String> toFetch = new ArrayList<>();
  private final PartitionTables tables;
  private final PostgresRowCache cache;
  private final PeerStateMachine machine;

  PartitionWriter(PartitionTables tables, PostgresRowCache cache, PeerStateMachine machine) {
    this.tables = tables;
    this.cache = cache;
    this.machine = machine;
  }

  @Override
  public void accept(Work work) {
    queue.add(work);
  }

  /** Transactions start at least {@code paceNanos} apart. */
  void writeForEver(long paceNanos, Consumer<Results> onCommitted)
      throws InterruptedException, SQLException {
    List<Work> batch = new ArrayList<>();
    while (true) {
      batch.add(queue.take());
      long nextNanos = System.nanoTime() + paceNanos;
      queue.drainTo(batch, MAX_BATCH);
      batch.forEach(this::wantRowsOf);
      tables.fetch(toFetch, cache);
      Results results = new Results();
      batch.forEach(work -> machine.apply(work, results));
      tables.commit(cache, results);
      onCommitted.accept(results);
      cache.onWritten();
      toFetch.clear();
      batch.clear();
      LockSupport.parkNanos(nextNanos - System.nanoTime());
    }
  }

  /** Knowing what each handler reads lets one query serve the whole batch. */
  private void wantRowsOf(Work work) {
    switch (work) {
      case Work.Ask(GroupRequest.Command command) -> {
        want(RecordStore.idempotencyRow(command.key(), command.idempotencyKey()));
        want(RecordStore.row(command.key(), CUSTOMER));
        wantOrder(command.key(), orderId(command.body()));
      }
      case Work.Ask(GroupRequest.Query query) -> {
        want(RecordStore.row(query.key(), CUSTOMER));
        wantOrder(query.key(), query.parameters().getOrDefault("id", ""));
      }
      case Work.Ask _ -> {}
      case Work.Acknowledge acknowledge -> {
        PeerIntent intent = machine.openEffect(acknowledge.effect());
        if (intent != null && intent.effect().handler() != null) {
          wantOrder(intent.key(), intent.effect().context());
        }
      }
    }
  }

  private void wantOrder(String key, String id) {
    if (!id.isEmpty()) {
      want(RecordStore.row(key, ORDER + id));
      want(RecordStore.row(key, PROGRESS + id));
    }
  }

  private void want(String row) {
    if (cache.admit(row)) {
      toFetch.add(row);
    }
  }

  /** Empty if there is none, and the handler will then refuse the command unread. */
  private static String orderId(byte[] body) {
    try (JsonParser in = JSON.createParser(body)) {
      in.nextToken();
      for (String field; (field = in.nextFieldName()) != null; in.skipChildren()) {
        String text = in.nextTextValue();
        if (field.equals("id")) {
          return Objects.toString(text, "");
        }
      }
      return "";
    } catch (IOException e) {
      return "";
    }
  }
}
