package dev.semel.cli.export;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.http.HttpResponse;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One run of an export, with a thread for each group. A group's next page is asked for only once
 * its last has been written, so a slow consumer costs no memory.
 */
public final class Export {
  /** With the time that a page takes, this bounds how far a reader lags. */
  private static final Duration POLL = Duration.ofMillis(250);

  /** How long a group may fail before the export gives up, or warns if it follows. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A cursor grows old even while no record changes, so it is written this often all the same. */
  private static final Duration CURSOR_INTERVAL = Duration.ofSeconds(30);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A reader must leave a frozen primary before a busy group's log has passed its cursor. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final String STATUS = "/v1/status";
  private static final int MOST_RESTARTS = 5;
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404);

  /** Takes whole pages, one at a time. */
  public interface Sink {
    void write(byte[] page) throws IOException;
  }

  private final OperatorClient client;
  private final List<NodeEntry> nodes;
  private final String app;
  private final boolean follows;
  private final Sink sink;
  private final Consumer<String> warnings;

  /** Groups that are not current take turns, so that their full pages pass a slow link in time. */
  private final Semaphore fullPages = new Semaphore(6, true);

  private volatile boolean hasRecords;

  /** An empty {@code app} stands for all. */
  public Export(
      OperatorClient client,
      List<NodeEntry> nodes,
      String app,
      boolean follows,
      Sink sink,
      Consumer<String> warnings) {
    this.client = client;
    this.nodes = nodes;
    this.app = app;
    this.follows = follows;
    this.sink = sink;
    this.warnings = warnings;
  }

  /** Returns once every group has been current, which is never if it follows. */
  public void run(Cursors from) throws IOException, InterruptedException {
    int groups = groupCount();
    if (from.byGroup().keySet().stream().anyMatch(group -> group >= groups)) {
      throw new IllegalArgumentException(
          "the cursors are of a cluster with more groups than this one's " + groups);
    }
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var ended = new ExecutorCompletionService<Integer>(threads);
      IntStream.range(0, groups)
          .forEach(
              group ->
                  ended.submit(
                      () -> {
                        read(group, from.byGroup().getOrDefault(group, ""));
                        return group;
                      }));
      for (int i = 0; i < groups; i++) {
        ended.take().get();
      }
      if (!hasRecords && !app.isEmpty() && from.byGroup().isEmpty()) {
        warnings.accept("No application named " + app + " has any record.");
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException refused) {
        throw refused;
      }
      throw new IOException(OperatorClient.reason(requireNonNull(e.getCause())), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private int groupCount() throws IOException, InterruptedException {
    return groupsIn(ask("the cluster", STATUS, nodes.getFirst().id(), POLL_TIMEOUT));
  }

  private static int groupsIn(HttpResponse status) {
    return StatusJson.read(status.body(), JsonNode.class).path("groupCount").asInt();
  }

  private void read(int group, String cursor) throws IOException, InterruptedException {
    for (GroupReader reader = new GroupReader(group, cursor); follows || !reader.isCurrent(); ) {
      if (reader.isCurrent() || reader.state.equals("waiting")) {
        Thread.sleep(POLL);
      }
      // A busy group that waited for its turn would lose the log that it is following.
      if (reader.isCurrent() || reader.followsLog) {
        reader.readPage();
      } else {
        fullPages.acquire();
        reader.readPage();
        fullPages.release();
      }
    }
  }

  private final class GroupReader {
    private final int group;
    private String cursor;
    private String state = "";
    private int node;
    private int restarts;
    private long op = Long.MAX_VALUE;
    private boolean followsLog;
    private long writtenNanos;

    GroupReader(int group, String cursor) {
      this.group = group;
      this.cursor = cursor;
      node = nodes.get(group % nodes.size()).id();
    }

    boolean isCurrent() {
      return state.equals("current");
    }

    void readPage() throws IOException, InterruptedException {
      String target =
          "/v1/groups/"
              + group
              + "/changes?app="
              + RouteRequest.encode(app)
              + "&after="
              + RouteRequest.encode(cursor);
      HttpResponse page = ask("group " + group, target, node, isCurrent() ? POLL_TIMEOUT : TIMEOUT);
      if (page.status() == 200) {
        take(page.body());
      } else if (++restarts <= MOST_RESTARTS) {
        warnings.accept(
            "Copying group "
                + group
                + " afresh: "
                + OperatorClient.detail(page).replaceFirst(";.*", "."));
        cursor = "";
        state = "";
      } else {
        throw new IOException(
            "group "
                + group
                + " changes faster than this export is written; give it a faster consumer, or narrow it with --app");
      }
    }

    private void take(byte[] page) throws IOException {
      int lastLine = lineBefore(page.length, page);
      JsonNode mark =
          StatusJson.read(Arrays.copyOfRange(page, lastLine, page.length), JsonNode.class);
      // The first page starts with the line that resets the group.
      if ((cursor.isEmpty() ? lineBefore(lastLine, page) : lastLine) > 0) {
        hasRecords = true;
      }
      boolean isDue = !isCurrent() || System.nanoTime() - writtenNanos > CURSOR_INTERVAL.toNanos();
      state = mark.path("state").asText();
      cursor = mark.path("cursor").asText();
      node = mark.path("node").asInt();
      followsLog = mark.path("op").asLong() > op;
      op = cursor.isEmpty() ? Long.MAX_VALUE : mark.path("op").asLong();
      restarts = isCurrent() ? 0 : restarts;
      if (lastLine > 0 || (isDue && isCurrent())) {
        write(page);
        writtenNanos = System.nanoTime();
      }
    }
  }

  private synchronized void write(byte[] page) throws IOException {
    sink.write(page);
  }

  /** Where the line starts that ends at an offset. */
  private static int lineBefore(int end, byte[] page) {
    int start = Math.max(0, end - 1);
    while (start > 0 && page[start - 1] != '\n') {
      start--;
    }
    return start;
  }

  /** Tries one node and then the others in turn, until a member answers with 200 or 410. */
  private HttpResponse ask(String whom, String target, int node, Duration firstTimeout)
      throws IOException, InterruptedException {
    Duration timeout = firstTimeout;
    long sinceNanos = System.nanoTime();
    for (int turn = Math.max(0, nodes.stream().map(NodeEntry::id).toList().indexOf(node));
        ;
        turn++) {
      String trouble;
      try {
        HttpResponse response = client.get(nodes.get(turn % nodes.size()), target, timeout).get();
        boolean isBlank =
            response.status() == 200 && target.equals(STATUS) && groupsIn(response) == 0;
        if ((response.status() == 200 && !isBlank) || response.status() == 410) {
          return response;
        }
        trouble =
            isBlank
                ? "a node is in no cluster yet; see `semel status`"
                : OperatorClient.detail(response);
        if (REFUSALS.contains(response.status())) {
          throw new IllegalArgumentException(trouble);
        }
      } catch (ExecutionException e) {
        trouble = OperatorClient.reason(requireNonNull(e.getCause()));
      }
      timeout = TIMEOUT;
      if (System.nanoTime() - sinceNanos > PATIENCE.toNanos()) {
        if (!follows) {
          throw new IOException(whom + " does not answer: " + trouble);
        }
        warnings.accept("Still waiting for " + whom + ": " + trouble);
        sinceNanos = System.nanoTime();
      }
      Thread.sleep(POLL);
    }
  }
}
