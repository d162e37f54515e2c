package dev.semel.lab.cost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.format.destination.DestinationKind;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.server.destinations.DestinationSettings;
import dev.semel.server.destinations.Destinations;
import dev.semel.server.destinations.Spool;
import dev.semel.server.settings.SettingsTable;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's calls at the peak, through the real sender and sockets, to services that answer
 * after 30 to 300 ms. Other work spoils the loop's caches in each turn. It prints the µs of the
 * loop for one call, less those of the same turns with no calls, which take turns with them.
 *
 * <pre>
 * java -cp 'testing/lab/target/*:testing/lab/target/lib/*' dev.semel.lab.cost.CallCost fenced 20
 * </pre>
 *
 * <p>The arguments are the kind of destination and the seconds to measure, after as many to warm
 * up.
 */
final class CallCost implements CallListener {
  private static final Duration TURN = Duration.ofNanos(1_500_000);
  private static final int SERVICES = 5;
  private static final int GROUPS = 4;
  private static final int CALLS_A_COMMIT = 5;
  private static final int SPOILT_BYTES_A_TURN = 1 << 20;
  private static final AsciiString EFFECT = AsciiString.cached("semel-effect");
  private static final AsciiString RESULT = AsciiString.cached("semel-result");
  private static final AsciiString ACCEPTED = AsciiString.cached("accepted");
  private static final byte[] ANSWER = "{\"status\":\"approved\"}".getBytes(UTF_8);
  private static final ReceiverTime LEASE = new ReceiverTime("7c21e4b09a5d3f68", 1_234_567_890);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final byte[] otherWork = new byte[64 << 20];
  private final List<DestinationChannel> channels = new ArrayList<>();
  private final ArrayDeque<byte[]> bodies = new ArrayDeque<>();
  private final Sender sender;
  private long turn;
  private long sequence = 1_000_000;
  private long answered;
  private long failed;
  private long otherNanos;
  private volatile boolean calling = true;

  private CallCost(Destinations destinations, EventLoop loop) {
    sender = destinations.sender(loop, new Spool(Path.of(".")));
    for (int group = 0; group < GROUPS; group++) {
      int number = 0;
      for (Destination each : destinations.declared()) {
        channels.add(new DestinationChannel(each, 0xc0ffee1234L, group, ++number, 7, "9d3c51e07a"));
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    String lifetime =
        arguments[0].equals("fenced")
            ? ""
            : "provider = 'http-status'\nkey-lifetime = '1h'\nhttp = '2'\n";
    StringBuilder toml = new StringBuilder();
    EventLoop services = Transport.loops("services", 1, Duration.ofMillis(5)).next();
    for (int number = 0; number < SERVICES; number++) {
      toml.append(
          "[destinations.d%d]\nurl = 'http://127.0.0.1:%d'\nkind = '%s'\n%s"
              .formatted(number, serve(services, number < 2 ? 300 : 30), arguments[0], lifetime));
    }
    SettingsTable file =
        new SettingsTable(new TomlMapper().readTree(toml.toString()), Path.of("."));
    List<DestinationSettings> settings = DestinationSettings.readAll(file.table("destinations"));
    EventLoop loop = Transport.loops("calls", 1, TURN).next();
    CallCost cost = new CallCost(new Destinations(settings, Path.of("."), Map.of()), loop);
    loop.scheduleWithFixedDelay(cost::runTurn, 0, TURN.toNanos(), TimeUnit.NANOSECONDS);

    int seconds = Integer.parseInt(arguments[1]);
    Thread.sleep(1000L * seconds);
    double busyNanos = 0;
    double idleNanos = 0;
    long calls = 0;
    for (int second = 0; second < seconds; second += 3) {
      long[] busy = cost.measure(loop, true);
      long[] idle = cost.measure(loop, false);
      busyNanos += busy[0];
      idleNanos += (double) idle[0] * busy[1] / idle[1];
      calls += busy[2];
    }
    System.out.printf(
        "%.2f µs a call, from %d calls; %d failed%n",
        (busyNanos - idleNanos) / 1e3 / calls, calls, loop.submit(() -> cost.failed).get());
    System.exit(0);
  }

  /** The loop's processor time, turns and answered calls in a stretch with or without calls. */
  private long[] measure(EventLoop loop, boolean withCalls) throws Exception {
    calling = withCalls;
    Thread.sleep(700);
    long[] before = loop.submit(this::totals).get();
    Thread.sleep(withCalls ? 1300 : 300);
    long[] after = loop.submit(this::totals).get();
    Arrays.setAll(after, i -> after[i] - before[i]);
    return after;
  }

  private long[] totals() {
    return new long[] {threads.getCurrentThreadCpuTime() - otherNanos, turn, answered};
  }

  /** Half of the groups commit in each turn. A body is made two turns before its call. */
  private void runTurn() {
    otherNanos -= threads.getCurrentThreadCpuTime();
    int start = (int) (turn++ * SPOILT_BYTES_A_TURN % otherWork.length);
    for (int line = 0; line < SPOILT_BYTES_A_TURN; line += 64) {
      otherWork[start + line]++;
    }
    while (bodies.size() < channels.size() * CALLS_A_COMMIT) {
      bodies.add(new byte[300]);
    }
    otherNanos += threads.getCurrentThreadCpuTime();
    for (DestinationChannel channel : channels) {
      if (calling && channel.group() % 2 == turn % 2) {
        sendRun(channel);
      }
    }
  }

  private void sendRun(DestinationChannel channel) {
    boolean isFenced = channel.destination().kind() == DestinationKind.FENCED;
    CallRun run = new CallRun(sequence, CALLS_A_COMMIT);
    for (int i = 0; i < CALLS_A_COMMIT; i++) {
      run.add("/charges", bodies.remove(), null, isFenced ? null : "key-" + run.sequence(i));
    }
    EffectCall first =
        isFenced
            ? new EffectCall.Fenced(sequence, run.path(0), run.body(0), LEASE, sequence - 9)
            : new EffectCall.ThirdParty(
                sequence, run.path(0), run.body(0), "key-" + sequence, () -> false);
    sender.sendRun(channel, first, run, this);
    sequence += CALLS_A_COMMIT;
  }

  @Override
  public void accept(long sequence, Result.OfSend result) {
    answered++;
    failed += result instanceof Result.Failure ? 1 : 0;
  }

  private static int serve(EventLoop loop, int meanMillis) throws Exception {
    Random random = new Random(1);
    HttpHandler handler =
        (request, out) -> {
          Headers headers =
              Headers.of(RESULT, ACCEPTED, EFFECT, String.valueOf(request.headers().get(EFFECT)));
          loop.schedule(
              () -> out.respond(new HttpResponse(200, headers, ANSWER)),
              random.nextInt(2 * meanMillis),
              TimeUnit.MILLISECONDS);
        };
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ServerOptions options = new ServerOptions().linger(Duration.ofMillis(5));
    return HttpServer.start(loop.parent(), anyPort, options, handler).address().getPort();
  }
}
