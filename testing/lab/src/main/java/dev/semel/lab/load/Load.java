package dev.semel.lab.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.lab.record.RecordFile;
import dev.semel.lab.record.RecordServer;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.record.RunDescription.Phase;
import dev.semel.lab.record.WallClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** One load process: its part of a run's shoppers, and the server from which the audit reads. */
public final class Load implements AutoCloseable {
  private final Workload workload;
  private final LoadControls controls;
  private final int allShoppers;
  private final List<Shopper> shoppers = new ArrayList<>();
  private final Map<String, RecordFile> histories = new HashMap<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("history").daemon().factory());
  private final RecordServer server;
  private final CompletableFuture<Long> startMicros = new CompletableFuture<>();
  private final CompletableFuture<Void> audited = new CompletableFuture<>();
  private volatile Phase phase = Phase.PREPARING;

  /** Sets up part {@code part} (from 0) of {@code parts}, with its records in {@code folder}. */
  public Load(
      Workload workload, int part, int parts, Target target, Path folder, InetSocketAddress address)
      throws IOException {
    this.workload = workload;
    controls = new LoadControls(workload);
    allShoppers = workload.shoppersAmong(parts);
    for (int number = part; number < allShoppers; number += parts) {
      String name = RunDescription.HISTORY_PREFIX + number;
      RecordFile file = new RecordFile(folder.resolve(name), 0);
      histories.put(name, file);
      shoppers.add(new Shopper(workload, number, allShoppers, target, file, writer));
    }
    server = new RecordServer(address, histories);
    ObjectMapper json = new ObjectMapper();
    server.serve(RunDescription.PATH, _ -> json.writeValueAsBytes(describe()));
    server.serve(
        RunDescription.START_PATH,
        request -> {
          startMicros.complete(Long.parseLong(request.getRequestURI().getQuery()));
          return new byte[0];
        });
    server.serve(
        RunDescription.PACE_PATH,
        request -> {
          controls.setPace(
              Double.parseDouble(request.getRequestURI().getQuery()), WallClock.micros());
          return new byte[0];
        });
    server.serve(
        RunDescription.RESTORE_PATH,
        request -> {
          RestoreStep step = RestoreStep.valueOf(request.getRequestURI().getQuery());
          controls.restoreStep = step;
          return json.writeValueAsBytes(shoppers.stream().allMatch(it -> it.restoreStep() == step));
        });
    server.serve(
        RunDescription.END_PATH,
        request -> {
          controls.durationSeconds = Integer.parseInt(request.getRequestURI().getQuery());
          return new byte[0];
        });
    server.serve(
        RunDescription.AUDITED_PATH,
        _ -> {
          audited.complete(null);
          return new byte[0];
        });
  }

  /**
   * Runs the workload, and returns once the audit has read its records.
   *
   * @param awaitStart whether the audit gives the start, so that several parts begin together
   */
  public void run(boolean awaitStart, Consumer<Phase> onPhase) {
    Consumer<Phase> enter = onPhase.andThen(next -> phase = next);
    enter.accept(Phase.PREPARING);
    all(Shopper::prepare);
    if (!awaitStart) {
      startMicros.complete(WallClock.micros());
    }
    enter.accept(Phase.READY);
    long start = startMicros.join();
    enter.accept(Phase.OFFERING);
    all(shopper -> shopper.offer(start, controls));
    enter.accept(Phase.READING_BACK);
    all(Shopper::readBack);
    enter.accept(Phase.DONE);
    audited.join();
  }

  @Override
  public void close() throws IOException {
    shoppers.forEach(Shopper::close);
    writer.close();
    server.close();
    for (RecordFile file : histories.values()) {
      file.close();
    }
  }

  private void all(Function<Shopper, CompletableFuture<Void>> job) {
    shoppers.stream().map(job).toList().forEach(CompletableFuture::join);
  }

  private RunDescription describe() {
    return new RunDescription(
        phase,
        workload.seed,
        workload.rate,
        workload.warmUp,
        controls.durationSeconds,
        workload.customers,
        allShoppers,
        workload.preload,
        startMicros.getNow(0L),
        workload.arguments());
  }
}
