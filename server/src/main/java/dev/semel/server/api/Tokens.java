package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.LogLimiter;
import dev.semel.server.security.Credentials;
import dev.semel.server.security.Credentials.BadTokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bearer tokens that a node accepts and shows. Not a record, so that it never prints them. */
public final class Tokens {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final String SCHEME = "Bearer ";

  /** For a node that trusts every caller. */
  public static final Tokens NONE = new Tokens();

  private interface Source {
    List<String> read() throws IOException;
  }

  /** The tokens of one kind, which are several while one replaces another. */
  private static final class Kind {
    private final Source source;
    private final LogLimiter logLimiter = LogLimiter.onChange();
    private volatile List<String> tokens;
    private volatile List<String> lastGood;
    private int badReadings;

    Kind(Source source) throws IOException {
      this.source = source;
      this.tokens = source.read();
      this.lastGood = tokens;
    }

    /** A bad file adds no token. Once it has stayed bad, those that it has lost are withdrawn. */
    boolean reload() {
      List<String> before = tokens;
      try {
        List<String> read = source.read();
        // A kind that is optional reads as empty while its file is missing.
        if (read.isEmpty() && !tokens.isEmpty() && ++badReadings < Credentials.BAD_READINGS) {
          return false;
        }
        lastGood = read;
        tokens = read;
        badReadings = 0;
        logLimiter.reset();
      } catch (IOException e) {
        if (logLimiter.allows(String.valueOf(e.getMessage()), System.nanoTime())) {
          LOG.warn("taking no new tokens: {}", e.getMessage());
        }
        if (e instanceof BadTokenFile bad && ++badReadings >= Credentials.BAD_READINGS) {
          tokens = tokens.stream().filter(it -> holds(bad, it)).toList();
        }
      }
      return !tokens.equals(before);
    }

    private static boolean holds(BadTokenFile file, String token) {
      return file.lines.stream()
          .anyMatch(it -> it.equals(token) || Credentials.nodeTokenOf(it).equals(token));
    }

    boolean has(String shown) {
      byte[] bytes = shown.getBytes(UTF_8);
      for (String token : tokens) {
        if (MessageDigest.isEqual(bytes, token.getBytes(UTF_8))) {
          return true;
        }
      }
      return false;
    }
  }

  private record Kinds(Kind client, Kind monitor, Kind feed, Kind node, Kind forPeers) {}

  private final @Nullable Kinds kinds;

  private Tokens() {
    kinds = null;
  }

  /** {@code history} is the file in which the node remembers the withdrawn operator tokens. */
  public Tokens(Credentials files, Path history) throws IOException {
    TokenHistory digests = new TokenHistory(files, history);
    kinds =
        new Kinds(
            new Kind(files::clientTokens),
            new Kind(files::monitorTokens),
            new Kind(files::feedTokens),
            new Kind(digests::read),
            new Kind(() -> digests.unlessWithdrawn(List.of(files.tokenToShow()))));
  }

  /** Reads the files again. It waits for the disk, and only one thread may call it. */
  public void reload() {
    if (kinds == null) {
      return;
    }
    boolean changed = false;
    for (Kind kind : List.of(kinds.client, kinds.monitor, kinds.feed, kinds.node, kinds.forPeers)) {
      changed |= kind.reload();
    }
    if (changed) {
      LOG.warn("an operator has changed the tokens");
    }
  }

  /** What this node shows when it calls another, or null if nodes ask for no token. */
  public @Nullable String forPeers() {
    return kinds == null ? null : kinds.forPeers.lastGood.getFirst();
  }

  /** The most that a caller with this Authorization header may do. */
  Access grant(@Nullable String authorization) {
    if (kinds == null) {
      return Access.OPERATOR;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return Access.OPEN;
    }
    String shown = authorization.substring(SCHEME.length()).strip();
    if (kinds.client.has(shown)) {
      return Access.CLIENT;
    } else if (kinds.node.has(shown)) {
      return Access.NODE;
    } else if (kinds.node.has(Credentials.nodeTokenOf(shown))) {
      return Access.OPERATOR;
    } else if (kinds.feed.has(shown)) {
      return Access.FEED;
    }
    return kinds.monitor.has(shown) ? Access.MONITOR : Access.OPEN;
  }
}
