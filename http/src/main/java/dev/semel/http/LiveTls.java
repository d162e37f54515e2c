package dev.semel.http;

import io.netty.handler.ssl.SslContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@link Tls} files that are read at their first use, and whose contents can be replaced later. A
 * connection takes its context when it opens, and keeps it. Thread-safe.
 */
public final class LiveTls {
  private static final class Context implements Supplier<SslContext> {
    final Function<TlsContents, SslContext> maker;
    volatile SslContext present;

    Context(Function<TlsContents, SslContext> maker, TlsContents contents) {
      this.maker = maker;
      present = maker.apply(contents);
    }

    @Override
    public SslContext get() {
      return present;
    }
  }

  private final Tls files;
  private final Map<String, Context> contexts = new HashMap<>();
  private volatile @Nullable TlsContents contents;

  public LiveTls(Tls files) {
    this.files = files;
  }

  public Tls files() {
    return files;
  }

  /** What new connections use, or null if nothing has needed the files yet. */
  public @Nullable TlsContents contents() {
    return contents;
  }

  /**
   * Gives the present context without blocking. Callers that name one purpose share it.
   *
   * @throws IllegalArgumentException if the files cannot be used
   */
  public synchronized Supplier<SslContext> context(
      String purpose, Function<TlsContents, SslContext> maker) {
    TlsContents known = contents;
    TlsContents used = known == null ? TlsContents.read(files) : known;
    Context context = contexts.computeIfAbsent(purpose, unused -> new Context(maker, used));
    contents = used;
    return context;
  }

  /** Replaces every context, or throws an {@link IllegalArgumentException} and replaces none. */
  public synchronized void replace(TlsContents next) {
    Map<Context, SslContext> made = new HashMap<>();
    contexts.values().forEach(context -> made.put(context, context.maker.apply(next)));
    made.forEach((context, fresh) -> context.present = fresh);
    contents = next;
  }
}
