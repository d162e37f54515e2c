package dev.semel.server.config;

import dev.semel.server.api.Caller;
import dev.semel.server.api.Tokens;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Follows the cluster file's named tokens, so that a change of rights needs no restart. It takes a
 * text only once it has stood for two readings, since a file that is half written may be valid.
 */
public final class AccessWatch implements Tokens.Names {
  private final Path file;
  private List<Caller> holders;
  private String taken = "";
  private String lastSeen = "";

  public AccessWatch(Path file, ClusterFile atStart) {
    this.file = file;
    holders = atStart.access();
  }

  @Override
  public List<Caller> read() throws IOException {
    String text = TextFile.read(file);
    boolean stands = text.equals(lastSeen);
    lastSeen = text;
    if (stands && !text.equals(taken)) {
      // A cluster with no named tokens hears nothing of other mistakes in its file.
      holders =
          holders.isEmpty() && !text.contains("access") ? holders : ClusterFile.accessIn(file);
      taken = text;
    }
    return holders;
  }
}
