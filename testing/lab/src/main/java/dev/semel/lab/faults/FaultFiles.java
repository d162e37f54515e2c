package dev.semel.lab.faults;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Two files beside a node's data folder: the {@link Faults} that a script sets, and the {@link
 * FaultCounts} that the node reports. Files outlast a restart, and can be changed while the node is
 * frozen.
 */
public final class FaultFiles {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path data;
  private final Path faults;
  private final Path countsFile;

  public FaultFiles(Path data) {
    this.data = data;
    faults = data.resolveSibling(data.getFileName() + ".faults");
    countsFile = data.resolveSibling(data.getFileName() + ".toll");
  }

  /** The node sees it within a few tens of milliseconds. One thread at a time may change them. */
  public void change(Consumer<Faults> change) throws IOException {
    Faults next = faults();
    change.accept(next);
    next.changes++;
    replace(faults, next);
  }

  public void heal() throws IOException {
    Faults none = new Faults();
    none.changes = faults().changes + 1;
    replace(faults, none);
  }

  /** Whether the node has seen the last change. */
  public boolean isInForce() throws IOException {
    return faultCount(FaultCounts.CHANGES_SEEN) == faults().changes;
  }

  public long faultCount(FaultCounts kind) throws IOException {
    return Files.exists(countsFile)
        ? JSON.readValue(countsFile.toFile(), new TypeReference<Map<FaultCounts, Long>>() {})
            .getOrDefault(kind, 0L)
        : 0;
  }

  Faults faults() throws IOException {
    return Files.exists(faults) ? JSON.readValue(faults.toFile(), Faults.class) : new Faults();
  }

  void report(Map<FaultCounts, Long> counts) throws IOException {
    replace(countsFile, counts);
  }

  void report(List<SlowSyncs.Sync> syncs) throws IOException {
    SlowSyncs.append(data, syncs);
  }

  private static void replace(Path file, Object value) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    JSON.writeValue(next.toFile(), value);
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
