package dev.semel.server.security;

import dev.semel.http.LiveTls;
import dev.semel.http.TlsContents;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a node's TLS files again and again, takes new contents that are sound, and warns of those
 * that are not, or that will soon expire. It compares contents, so links may be swapped and times
 * may stay. For one thread at a time, except {@link #report}.
 */
public final class TlsWatch {
  private static final Logger LOG = LoggerFactory.getLogger(TlsWatch.class);

  public static final Duration PERIOD = Duration.ofSeconds(1);

  private static final Duration LONGEST_NOTICE = Duration.ofDays(30);

  /** Programs renew a certificate while a third of its life is left, which needs no warning. */
  private static final int NOTICES_A_LIFETIME = 4;

  /** A further condition on new contents. */
  public interface Rule {
    Rule ANY = (_, _) -> null;

    /** A node that its own authority does not certify would shut itself out of the cluster. */
    Rule SIGNED_BY_ITS_AUTHORITY =
        (_, next) ->
            TlsChecks.isSignedByItsAuthority(next)
                ? null
                : "no authority in %s has signed %s"
                    .formatted(next.files().authority(), next.files().certificate());

    /** Why the next contents may not replace the present ones, or null. */
    @Nullable String objectionTo(TlsContents present, TlsContents next);
  }

  /** When each file in use stops working, and sentences for the operator. */
  public record Report(Map<Path, Instant> ends, List<String> warnings) {}

  private final List<Watched> all = new ArrayList<>();
  private volatile Report report = new Report(Map.of(), List.of());

  /** Lets only the authorities change. */
  public static Rule sameCertificate(String why) {
    return (present, next) ->
        next.chain().equals(present.chain())
            ? null
            : next.files().certificate() + " has changed, but " + why;
  }

  /** Files that the node never uses are never read. */
  public void add(@Nullable LiveTls tls, Rule rule) {
    if (tls != null) {
      all.add(new Watched(tls, rule));
    }
  }

  /** From any thread. */
  public Report report() {
    return report;
  }

  /** Call it every {@link #PERIOD}. It waits for the disk. */
  public void look(Instant now) {
    Map<Path, Instant> ends = new TreeMap<>();
    Set<String> warnings = new TreeSet<>();
    for (Watched each : all) {
      each.look(now, warnings);
      each.limits.forEach(
          (file, limit) -> {
            Instant end = limit.getNotAfter().toInstant();
            ends.merge(file, end, (one, other) -> Collections.min(List.of(one, other)));
            if (now.plus(noticeOf(limit)).isAfter(end)) {
              warnings.add(
                  "its certificate %s %s %s; renew it"
                      .formatted(
                          file, now.isAfter(end) ? "expired at" : "is valid only until", end));
            }
          });
    }
    warnings.stream().filter(it -> !report.warnings().contains(it)).forEach(LOG::warn);
    report = new Report(ends, List.copyOf(warnings));
  }

  private static Duration noticeOf(X509Certificate certificate) {
    Duration lifetime =
        Duration.between(
            certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
    return Collections.min(List.of(LONGEST_NOTICE, lifetime.dividedBy(NOTICES_A_LIFETIME)));
  }

  private static final class Watched {
    private final LiveTls tls;
    private final Rule rule;

    /** The contents in use, when {@link #limits} and {@link #flaw} were taken from them. */
    private @Nullable TlsContents examined;

    private Map<Path, X509Certificate> limits = Map.of();
    private @Nullable String flaw;

    /** The last look's contents, or why it had none. */
    private Object lastSeen = "";

    Watched(LiveTls tls, Rule rule) {
      this.tls = tls;
      this.rule = rule;
    }

    void look(Instant now, Set<String> warnings) {
      TlsContents present = tls.contents();
      if (present == null) {
        return;
      }
      Object seen = read();
      // A file that is being written may end after any certificate, so it must first stand still.
      boolean isSteady = seen.equals(lastSeen);
      lastSeen = seen;
      if (isSteady && !seen.equals(present)) {
        String refusal =
            seen instanceof TlsContents next ? offer(present, next, now) : seen.toString();
        if (refusal != null) {
          warnings.add("it keeps using its earlier TLS files, because " + refusal);
        } else {
          present = (TlsContents) seen;
        }
      }
      if (!present.equals(examined)) {
        examined = present;
        limits = TlsChecks.limits(present);
        flaw = TlsChecks.flawOf(present);
      }
      if (flaw != null) {
        warnings.add("its TLS may fail, because " + flaw);
      }
    }

    private Object read() {
      try {
        return TlsContents.read(tls.files());
      } catch (IllegalArgumentException unreadable) {
        return String.valueOf(unreadable.getMessage());
      }
    }

    /** Returns why the contents were not taken, or null. */
    private @Nullable String offer(TlsContents present, TlsContents next, Instant now) {
      try {
        String refusal = TlsChecks.flawOf(next);
        refusal = refusal == null ? TlsChecks.untimelinessOf(next, now) : refusal;
        refusal = refusal == null ? rule.objectionTo(present, next) : refusal;
        if (refusal == null) {
          Set<Path> files = TlsChecks.limits(next).keySet();
          tls.replace(next);
          LOG.info("new connections use the new contents of {}", files);
        }
        return refusal;
      } catch (IllegalArgumentException malformed) {
        return String.valueOf(malformed.getMessage());
      }
    }
  }
}
