package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.base.LogLimiter;
import dev.semel.server.security.Credentials;
import dev.semel.server.security.Credentials.BadTokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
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
      this(source, source.read());
    }

    Kind(Source source, List<String> tokens) {
      this.source = source;
      this.tokens = tokens;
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

  /** Gives the named tokens' holders, as the cluster file has them just now. */
  public interface Names {
    List<Caller> read() throws IOException;
  }

  private record Kinds(
      Kind client, Kind monitor, Kind feed, Kind node, Kind forPeers, Credentials files) {}

  private final @Nullable Kinds kinds;
  private final Names names;
  private final LogLimiter badNames = LogLimiter.onChange();

  /** By name, the tokens of each of {@link #holders}. */
  private final Map<String, Kind> named = new HashMap<>();

  private List<Caller> holders = List.of();
  private volatile TokenTable table = new TokenTable(List.of());
  private volatile @Nullable String warning;

  private Tokens() {
    kinds = null;
    names = List::of;
  }

  /** {@code history} is the file in which the node remembers the withdrawn operator tokens. */
  public Tokens(Credentials files, Path history, Names names) throws IOException {
    this.names = names;
    TokenHistory digests = new TokenHistory(files, history);
    kinds =
        new Kinds(
            new Kind(files::clientTokens),
            new Kind(files::monitorTokens),
            new Kind(files::feedTokens),
            new Kind(digests::read),
            new Kind(() -> digests.unlessWithdrawn(List.of(files.tokenToShow()))),
            files);
    var _ = reloadNamed(kinds);
    table = tableOf(kinds);
  }

  /** Reads the files again. It waits for the disk, and only one thread may call it. */
  public void reload() {
    if (kinds == null) {
      return;
    }
    boolean changed = reloadNamed(kinds);
    for (Kind kind : List.of(kinds.client, kinds.monitor, kinds.feed, kinds.node, kinds.forPeers)) {
      changed |= kind.reload();
    }
    if (changed) {
      table = tableOf(kinds);
      LOG.warn("an operator has changed the tokens");
    }
  }

  /** Why the rights in force are not those of the cluster file, if they are not. */
  public @Nullable String warning() {
    return warning;
  }

  private boolean reloadNamed(Kinds kinds) {
    List<Caller> before = holders;
    try {
      holders = names.read();
      warning = null;
      badNames.reset();
    } catch (IOException | IllegalArgumentException e) {
      String why = "it keeps its earlier [access] tables, because " + e.getMessage();
      warning = why;
      if (badNames.allows(why, System.nanoTime())) {
        LOG.warn("{}", why);
      }
    }
    boolean changed = !holders.equals(before);
    named.keySet().retainAll(holders.stream().map(Caller::name).toList());
    for (Caller holder : holders) {
      Source file = () -> kinds.files.namedTokens(holder.name());
      changed |= named.computeIfAbsent(holder.name(), _ -> new Kind(file, List.of())).reload();
    }
    return changed;
  }

  /** A token that lies in a built-in file too keeps that file's rights. */
  private TokenTable tableOf(Kinds kinds) {
    List<Map.Entry<String, Caller>> all = new ArrayList<>();
    BiConsumer<Kind, Caller> add =
        (kind, holder) ->
            kind.tokens.stream()
                .filter(it -> kind == kinds.client || !isOperators(kinds, it))
                .forEach(it -> all.add(Map.entry(it, holder)));
    add.accept(kinds.client, Caller.OF_CLIENT);
    add.accept(kinds.node, Caller.OF_NODE);
    add.accept(kinds.feed, Caller.OF_FEED);
    add.accept(kinds.monitor, Caller.OF_MONITOR);
    holders.forEach(it -> add.accept(requireNonNull(named.get(it.name())), it));
    return new TokenTable(all);
  }

  private static boolean isOperators(Kinds kinds, String token) {
    return kinds.node.has(Credentials.nodeTokenOf(token));
  }

  /** What this node shows when it calls another, or null if nodes ask for no token. */
  public @Nullable String forPeers() {
    return kinds == null ? null : kinds.forPeers.lastGood.getFirst();
  }

  /** Who has sent this Authorization header. */
  Caller callerOf(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return holderOf("");
    }
    Caller known = table.find(authorization, SCHEME.length(), authorization.length());
    return known != null ? known : holderOf(authorization.substring(SCHEME.length()).strip());
  }

  Caller holderOf(String token) {
    if (kinds == null) {
      return Caller.ANYONE;
    }
    Caller known = table.find(token, 0, token.length());
    if (known != null) {
      return known;
    }
    return isOperators(kinds, token) ? Caller.OF_OPERATOR : Caller.STRANGER;
  }
}
