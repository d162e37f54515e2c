package dev.semel.http.client;

import dev.semel.http.Beat;
import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Settings of an {@link HttpClient}. Do not change them once a client has them. */
public final class ClientOptions implements Cloneable {
  boolean http2 = true;

  /** Copies share it, so that no client that is made later needs the files. */
  private LiveTls tls = new LiveTls(new Tls(null, null, null));

  int maxConnections = 256;
  boolean mayExceedMaxConnections = true;
  int maxQueued = 100_000;
  int maxBodyBytes = 4 << 20;
  boolean truncateBodies;
  Duration deliveryTimeout = Duration.ZERO;
  @Nullable Duration silenceTimeout;
  Duration linger = Duration.ZERO;
  boolean sharesWrites;
  boolean followsBeat;
  int serverLoop = -1;

  /** How often a name with open connections is looked up again. The JDK caches the answers. */
  Duration addressReview = Duration.ofSeconds(2);

  /** Replaced by the tests of names whose addresses change. */
  Function<Origin, List<InetSocketAddress>> resolver = Origin::resolve;

  /** Raised by the test that runs a connection out of stream IDs. */
  int firstStreamId = 1;

  /** HTTP/2 (the default; by prior knowledge without TLS), or a pool of HTTP/1.1 connections. */
  public ClientOptions http2(boolean http2) {
    this.http2 = http2;
    return this;
  }

  /** Certificates for an https origin. By default the JDK's authorities are trusted. */
  public ClientOptions tls(Tls tls) {
    return tls(new LiveTls(tls));
  }

  /** The same, for certificates that may be replaced. */
  public ClientOptions tls(LiveTls tls) {
    this.tls = tls;
    return this;
  }

  /** Reads the certificates now. Otherwise the first client of an https origin does. */
  public ClientOptions loadTls() {
    var unused = tlsContext();
    return this;
  }

  Supplier<SslContext> tlsContext() {
    String protocol = http2 ? ApplicationProtocolNames.HTTP_2 : ApplicationProtocolNames.HTTP_1_1;
    return tls.context(protocol, contents -> contents.clientContext(protocol));
  }

  /**
   * A further connection is opened only when those that exist are full, and never beyond this many
   * that take requests. By default a request that finds 256 full connections waits a moment and
   * then gets another, so that requests that hang cannot keep it from the server.
   */
  public ClientOptions maxConnections(int maxConnections) {
    this.maxConnections = maxConnections;
    this.mayExceedMaxConnections = false;
    return this;
  }

  /** How many requests may wait for room on a connection. Default 100,000. */
  public ClientOptions maxQueued(int maxQueued) {
    this.maxQueued = maxQueued;
    return this;
  }

  /** The largest response body. Default 4 MiB. */
  public ClientOptions maxBodyBytes(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    return this;
  }

  /** Whether a longer response is cut and flagged as truncated. By default its request fails. */
  public ClientOptions truncateBodies(boolean truncateBodies) {
    this.truncateBodies = truncateBodies;
    return this;
  }

  /**
   * How long Linux may go on trying to deliver what was written, even if this process is paused or
   * dead. The connection then breaks. By default it tries for about a quarter of an hour.
   */
  public ClientOptions deliveryTimeout(Duration deliveryTimeout) {
    this.deliveryTimeout = deliveryTimeout;
    return this;
  }

  /**
   * For a caller that has another server to turn to. Requests fail if their connection takes this
   * long to open. Over HTTP/2, a connection is dropped if it says nothing for this long although
   * pinged. By default each request keeps its whole timeout.
   */
  public ClientOptions silenceTimeout(Duration silenceTimeout) {
    this.silenceTimeout = silenceTimeout;
    return this;
  }

  /**
   * The least time between two writes to an HTTP/2 connection, so that a busy one makes fewer
   * system calls. A quiet connection is not delayed. Default none.
   */
  public ClientOptions linger(Duration linger) {
    this.linger = linger;
    return this;
  }

  /**
   * Lets HTTP/2 requests with deadlines share a write, which saves a system call and a TLS record
   * for each. It is off by default, because a pause just before a write then makes up to 64
   * requests late, and not one. Turn it on where a late request does no harm. See
   * journal/decisions/network/one-write-a-turn.md.
   */
  public ClientOptions sharesWrites(boolean sharesWrites) {
    this.sharesWrites = sharesWrites;
    return this;
  }

  /**
   * Lets HTTP/2 requests and responses wait for the {@link Beat} of a busy loop, which saves a node
   * about a twentieth of its loops' time. It is off by default, because each then waits for up to
   * eight turns. Turn it on where nobody waits for them. See
   * journal/decisions/network/calls-on-a-beat.md.
   */
  public ClientOptions followsBeat(boolean followsBeat) {
    this.followsBeat = followsBeat;
    return this;
  }

  /**
   * A copy that asks a Semel server, over HTTP/2, to serve the connections on the event loop with
   * this index. By default the server chooses.
   */
  public ClientOptions forServerLoop(int index) {
    try {
      ClientOptions copy = (ClientOptions) clone();
      copy.serverLoop = index;
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
