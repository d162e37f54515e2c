package dev.semel.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.record.RecordFile;
import dev.semel.lab.record.RecordServer;
import dev.semel.receiver.file.FileJournal;
import dev.semel.receiver.file.JournalFiles;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One service with its files and its two ports. The port for records also serves these:
 *
 * <pre>
 * POST /v1/conditions   changes the fields of {@link Conditions} that its body has; gives them all
 * GET  /v1/counters     the {@link Counters}
 * </pre>
 */
public final class RunningService implements AutoCloseable {
  /** Calls since this process started, and the replies that it now holds back. */
  public record Counters(
      long accepted,
      long repeats,
      long staleViews,
      long expiredLeases,
      long turnedAway,
      int held,
      Doubt doubt) {}

  /**
   * The effects that were taken and not closed when their group's view rose, by what they are now.
   */
  public record Doubt(long open, long closed) {}

  private static final int SYNC_MILLIS = 10;
  private static final int LONGEST_SYNC_MILLIS = 30;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final RecordFile ledgerFile;
  private final Ledger ledger;
  private final FileJournal journal;
  private final Provider provider;
  private final ServiceHandler handler;
  private final EventLoopGroup loops;
  private final HttpServer server;
  private final RecordServer records;

  public RunningService(ServiceSettings settings) throws IOException {
    String name = settings.service().destination();
    JournalFiles files = JournalFiles.open(settings.data().resolve("journal"));
    ledgerFile = new RecordFile(settings.data().resolve("ledger"), files.participantPosition());
    ledger = new Ledger(ledgerFile);
    journal = FileJournal.start(files, ledger, journalSettings(settings));
    provider =
        settings.thirdParty()
            ? new KeyedProvider(settings.token(), journal, ledger)
            : new FencedProvider(settings.token(), journal, ledger);
    // The store's identity names the ledger, so it must be durable before anybody sees that name.
    CompletableFuture<Void> synced = new CompletableFuture<>();
    journal.whenDurable(() -> synced.complete(null));
    synced.orTimeout(1, TimeUnit.MINUTES).join();
    handler = new ServiceHandler(settings, provider, journal, ledger);
    loops = Transport.loops(name, settings.threads());
    // An HTTP/2 connection must have room for every call in doubt, while replies are held.
    ServerOptions options = new ServerOptions().tls(settings.tls()).maxStreams(1 << 20);
    server = HttpServer.start(loops, settings.listen(), options, handler);
    String stream = name + "-" + provider.storeIdentity();
    records = new RecordServer(settings.records(), Map.of(stream, ledgerFile));
    records.serve("/v1/counters", _ -> JSON.writeValueAsBytes(counters()));
    if (provider instanceof KeyedProvider thirdParty) {
      records.serve(
          "/v1/acted",
          request ->
              JSON.writeValueAsBytes(thirdParty.hasActedOn(request.getRequestURI().getQuery())));
    }
    records.serve(
        "/v1/conditions",
        request -> {
          String changes = new String(request.getRequestBody().readAllBytes(), UTF_8);
          return JSON.writeValueAsBytes(
              handler.changeConditions(changes.isBlank() ? "{}" : changes));
        });
  }

  /**
   * Syncs are spaced, since most replies are delayed far longer anyway, and the nodes may share the
   * disk. No fence waits for a third party's, so those are a tenth of its median delay apart.
   */
  private static FileJournal.Settings journalSettings(ServiceSettings settings) {
    long millis = settings.thirdParty() ? (long) (settings.conditions().medianMillis() / 10) : 0;
    return new FileJournal.Settings(
        Duration.ofMillis(Math.clamp(millis, SYNC_MILLIS, LONGEST_SYNC_MILLIS)), 16 << 20);
  }

  public InetSocketAddress address() {
    return server.address();
  }

  public Counters counters() {
    return new Counters(
        ledger.count(Answer.DONE) + ledger.count(Answer.DECLINED),
        ledger.count(Answer.REPEAT),
        ledger.count(Answer.STALE_VIEW),
        ledger.count(Answer.LEASE_EXPIRED),
        ledger.count(Answer.UNAVAILABLE),
        handler.heldReplies(),
        provider.doubt());
  }

  /** Returns when the service is closed, and throws if its disk fails. */
  public void awaitStop() {
    journal.stopped().toCompletableFuture().join();
  }

  @Override
  public void close() throws IOException {
    server.close();
    records.close();
    try (ledgerFile) {
      journal.close();
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
