package dev.semel.server.api;

import dev.semel.base.ByteReader;
import dev.semel.server.security.Credentials;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the digests of the operator's tokens. A {@code node.token} beside {@code operator.token} is
 * unused and may be stale, and {@code operator.token} may go at any time. So a token that was taken
 * out of the one file never returns through the other, even after a restart.
 */
final class TokenHistory {
  private static final Logger LOG = LoggerFactory.getLogger(TokenHistory.class);
  private static final int FORMAT = 1;

  /** A digest is itself a node's token, so these are digests of digests, which admit nobody. */
  private record Seen(List<String> current, List<String> withdrawn) {
    static final Seen NONE = new Seen(List.of(), List.of());
  }

  private final Credentials files;
  private final Path file;
  private Seen seen;
  private Seen stored;

  TokenHistory(Credentials files, Path file) throws IOException {
    this.files = files;
    this.file = file;
    seen = load(file);
    stored = seen;
  }

  List<String> read() throws IOException {
    if (files.hasOnlyNodeTokens()) {
      return unlessWithdrawn(files.nodeTokens());
    }
    List<String> digests = digestsOf(files.operatorTokens());
    List<String> current = digestsOf(digests);
    Seen before = seen;
    seen =
        new Seen(
            current,
            Stream.concat(seen.withdrawn.stream(), seen.current.stream())
                .filter(it -> !current.contains(it))
                .toList());
    try {
      store();
    } catch (IOException e) {
      // A full disk must not keep a leaked token alive. The next reading tries again.
      if (!seen.equals(before)) {
        LOG.warn("cannot record which tokens are withdrawn: {}", e.toString());
      }
    }
    return digests;
  }

  List<String> unlessWithdrawn(List<String> tokens) throws IOException {
    if (digestsOf(tokens).stream().anyMatch(seen.withdrawn::contains)) {
      throw new IOException(
          "node.token admits a token that was taken out of operator.token; `semel certs` renews it");
    }
    return tokens;
  }

  private void store() throws IOException {
    if (!seen.equals(stored)) {
      Folders.replace(
          file,
          ChecksummedFile.wrap(
              FORMAT,
              out -> {
                out.list(seen.current, (digest, item) -> item.text(digest));
                out.list(seen.withdrawn, (digest, item) -> item.text(digest));
              }));
      stored = seen;
    }
  }

  private static Seen load(Path file) throws IOException {
    try {
      return ChecksummedFile.read(
              file, FORMAT, in -> new Seen(in.list(ByteReader::text), in.list(ByteReader::text)))
          .orElse(Seen.NONE);
    } catch (DamagedDisk damage) {
      LOG.warn("{}; the token files alone now say which tokens are valid", damage.getMessage());
      return Seen.NONE;
    }
  }

  private static List<String> digestsOf(List<String> tokens) {
    return tokens.stream().map(Credentials::nodeTokenOf).toList();
  }
}
