package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.format.Range;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Outside services. A call arrives in one task of the queue, and its reply in another. */
final class FakeServices implements Sender {
  /** How many answers are in the spool. */
  int spooled;

  boolean spoolIsFull;

  /** Hides the destinations' credentials. */
  UnaryOperator<byte[]> mask = UnaryOperator.identity();

  static final ServiceAnswer OK = new ServiceAnswer(true, 200, "{}".getBytes(UTF_8));
  static final Result.Failed REFUSED = new Result.Failed("connection refused", false, 0);
  static final Result.Failed TIMED_OUT = new Result.Failed("timed out", true, 0);

  /** One destination's service. */
  static final class Service {
    /** The body of every call that arrived, and of every action that was done. */
    final List<String> calls = new ArrayList<>();

    final List<EffectCall> sent = new ArrayList<>();
    final List<String> actions = new ArrayList<>();
    final TreeMap<Long, ServiceAnswer> taken = new TreeMap<>();
    final Set<Long> inProgress = new HashSet<>();
    final Set<Long> closed = new HashSet<>();
    final Map<String, Long> historyOfKey = new TreeMap<>();

    /** Takes the lease that each fence shows, if it shows one. */
    Consumer<ReceiverTime> onLease = _ -> {};

    String store = "first";
    long fence = -1;
    long highest;
    long reservations;
    int closedReports;
    int pageLimit = Integer.MAX_VALUE;
    long controlDelayMillis;

    /** How long a call waits before its first byte. */
    long connectMillis;

    /** How long it then takes to arrive, which no stop can prevent. */
    long travelMillis;

    boolean down;
    Result.Failed whileDown = REFUSED;

    /** If not null, what a report of closed effects gets. */
    Result.Failed insteadOfClosing;

    /** What a fenced receiver answers. */
    ServiceAnswer answer = OK;

    /** Whether it knows neither leases nor the checks for a restore. */
    boolean outdated;

    /** Whether it reserves each ID, and acts once a call shows that reservation's count. */
    boolean reserves;

    /** Whether it acts on a reservation at once, as the library of build 2521bc68 does. */
    boolean ignoresCounts;

    /** Whether a group's latest lease covers a call on any clock, as in build e92b62ad. */
    boolean ignoresClocks;

    long leaseMillis;

    final Map<Long, Long> reservedAt = new TreeMap<>();

    /** The most outcomes that fit in a reply that the sender can receive. */
    int largestPage = Integer.MAX_VALUE;

    boolean withholdsAnswers;

    /** By a call's body: a result to give in place of acting, or null. */
    Function<String, Result.OfSend> instead = _ -> null;

    /** By a call's body: how long its result takes to arrive. */
    ToLongFunction<String> delayMillis = _ -> 0;

    /** By a call's body: whether to act and then lose the reply. */
    Function<String, Boolean> losesReply = _ -> false;
  }

  private final Map<String, Service> services = new TreeMap<>();
  private final Consumer<Runnable> later;

  private final LongSupplier millis;
  private final TreeMap<Long, List<Runnable>> delayedByMillis = new TreeMap<>();

  FakeServices(Consumer<Runnable> later, LongSupplier millis) {
    this.millis = millis;
    this.later = later;
  }

  /** Lets the delayed results arrive that are due. */
  void tick() {
    Map<Long, List<Runnable>> due = delayedByMillis.headMap(millis.getAsLong(), true);
    due.values().forEach(results -> results.forEach(later));
    due.clear();
  }

  /**
   * What a service keeps under the IDs of one history. The first history's is in the service
   * itself.
   */
  private Service memoryOf(DestinationChannel channel) {
    String name = channel.destination().name();
    return get(channel.cluster() == TestGroup.FIRST_HISTORY ? name : name + channel.cluster());
  }

  Service get(String name) {
    return services.computeIfAbsent(name, _ -> new Service());
  }

  /** A third party's response. A body that begins with {@code <} is labelled as HTML. */
  static Result.Response response(int status, String body, String... header) {
    Map<String, String> headers = new TreeMap<>();
    headers.put("content-type", body.startsWith("<") ? "text/html" : "application/json");
    if (header.length > 0) {
      headers.put(header[0], header[1]);
    }
    return new Result.Response(status, headers::get, body.getBytes(UTF_8), false, 0);
  }

  @Override
  public UnaryOperator<byte[]> secretMask() {
    return mask;
  }

  @Override
  public void send(DestinationChannel channel, EffectCall call, CallListener listener) {
    Consumer<Result.OfSend> then = result -> listener.accept(call.sequence(), result);
    Service service = get(channel.destination().name());
    String text = new String(call.body(), UTF_8);
    service.sent.add(call);
    after(
        service.connectMillis,
        () -> {
          if (call.stop().stops(call.sequence())) {
            later.accept(() -> then.accept(CallStop.STOPPED));
            return;
          }
          Runnable arrive =
              () -> {
                service.calls.add(text);
                Result.OfSend failure = admit(service, channel, true);
                Result.OfSend scripted = failure == null ? service.instead.apply(text) : failure;
                Result.OfSend result =
                    scripted == null ? act(service, channel, call, text) : scripted;
                long delayMillis = service.delayMillis.applyAsLong(text);
                if (delayMillis > 0 || !(service.withholdsAnswers && scripted == null)) {
                  after(delayMillis, () -> then.accept(result));
                }
              };
          if (service.travelMillis == 0) {
            arrive.run();
          } else {
            after(service.travelMillis, arrive);
          }
        });
  }

  private void after(long delayMillis, Runnable task) {
    if (delayMillis == 0) {
      later.accept(task);
    } else {
      delayedByMillis
          .computeIfAbsent(millis.getAsLong() + delayMillis, _ -> new ArrayList<>())
          .add(task);
    }
  }

  private Result.OfSend act(
      Service service, DestinationChannel channel, EffectCall call, String body) {
    long sequence = call.sequence();
    Service memory = memoryOf(channel);
    if (memory.closed.contains(sequence)) {
      return new Result.Closed();
    }
    if (call instanceof EffectCall.Fenced fenced && !service.outdated) {
      memory.leaseMillis = Math.max(memory.leaseMillis, fenced.lease().millis());
      long leaseMillis = service.ignoresClocks ? memory.leaseMillis : fenced.lease().millis();
      if (fenced.acknowledged() > memory.highest
          || (!service.ignoresCounts && fenced.reservations() > service.reservations)) {
        return Result.Alarm.RESTORED;
      } else if (leaseMillis <= millis.getAsLong()) {
        return new Result.LeaseExpired();
      } else if (service.reserves) {
        long count = service.reservedAt.computeIfAbsent(sequence, _ -> ++service.reservations);
        if (fenced.reservations() < count && !service.ignoresCounts) {
          return new Result.Reserved(count);
        }
      }
    }
    boolean duplicate =
        channel.destination().kind() != DestinationKind.AT_MOST_ONCE
            && (memory.taken.putIfAbsent(sequence, service.answer) != null
                || (call instanceof EffectCall.ThirdParty keyed
                    && service.historyOfKey.computeIfAbsent(
                            keyed.idempotencyKey(), _ -> channel.cluster())
                        != channel.cluster()));
    if (!duplicate) {
      service.actions.add(body);
      memory.highest = Math.max(memory.highest, sequence);
    }
    if (service.losesReply.apply(body)) {
      return TIMED_OUT;
    }
    return call instanceof EffectCall.Fenced
        ? new Result.Accepted(service.answer, duplicate)
        : response(200, "{}");
  }

  private Result.Fenced position(Service service) {
    ReceiverTime time = service.outdated ? null : new ReceiverTime("clock", millis.getAsLong());
    return new Result.Fenced(service.store, service.highest, service.reservations, time);
  }

  @Override
  public void fence(DestinationChannel channel, ReceiverTime lease, Consumer<Result.OfFence> then) {
    control(
        channel,
        false,
        then::accept,
        service -> {
          if (lease != null) {
            service.onLease.accept(lease);
            memoryOf(channel).leaseMillis = Math.max(memoryOf(channel).leaseMillis, lease.millis());
          }
          Result.Fenced reply = position(service);
          return () -> then.accept(reply);
        });
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    control(
        channel,
        true,
        then::accept,
        service -> {
          Map<Long, ServiceAnswer> all = service.taken.subMap(after, false, upTo, true);
          List<Result.Taken> page =
              all.entrySet().stream()
                  .limit(Math.min(limit, service.pageLimit))
                  .map(
                      e ->
                          new Result.Taken(
                              e.getKey(),
                              service.inProgress.contains(e.getKey()) ? null : e.getValue()))
                  .toList();
          Result.OfTaken reply =
              page.size() > service.largestPage
                  ? new Result.Failed("too large", true, 0)
                  : new Result.Page(page, page.size() < all.size());
          return () -> then.accept(reply);
        });
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    control(
        channel,
        true,
        then::accept,
        service -> {
          service.closedReports++;
          Result.Failed failed = service.insteadOfClosing;
          if (failed != null) {
            return () -> then.accept(failed);
          } else if (!service.outdated && lacksAny(service, ranges, acceptedAbove)) {
            return () -> then.accept(Result.Alarm.RESTORED);
          }
          for (Range range : ranges) {
            LongStream.rangeClosed(range.first(), range.last()).forEach(service.closed::add);
            service.taken.subMap(range.first(), true, range.last(), true).clear();
          }
          Result.Fenced reply = position(service);
          return () -> then.accept(reply);
        });
  }

  private static boolean lacksAny(Service service, List<Range> ranges, long above) {
    return ranges.stream()
        .flatMapToLong(
            range -> LongStream.rangeClosed(Math.max(range.first(), above + 1), range.last()))
        .anyMatch(each -> !service.closed.contains(each) && !service.taken.containsKey(each));
  }

  private void control(
      DestinationChannel channel,
      boolean namesStore,
      Consumer<Result.Failure> failed,
      Function<Service, Runnable> serve) {
    Service service = get(channel.destination().name());
    later.accept(
        () -> {
          Result.Failure failure = admit(service, channel, namesStore);
          after(
              service.controlDelayMillis,
              failure == null ? serve.apply(memoryOf(channel)) : () -> failed.accept(failure));
        });
  }

  private Result.Failure admit(Service service, DestinationChannel channel, boolean namesStore) {
    if (service.down) {
      return service.whileDown;
    } else if (channel.destination().kind() != DestinationKind.FENCED) {
      return null;
    } else if (namesStore && !channel.store().equals(memoryOf(channel).store)) {
      return new Result.Alarm("wrong store");
    } else if (channel.view() < memoryOf(channel).fence) {
      return new Result.StaleView(memoryOf(channel).fence);
    }
    memoryOf(channel).fence = channel.view();
    return null;
  }

  @Override
  public SpoolFile newSpoolFile() {
    return new SpoolFile() {
      private byte[] held;

      @Override
      public boolean append(byte[] bytes) {
        held = bytes;
        spooled += spoolIsFull ? 0 : 1;
        return !spoolIsFull;
      }

      @Override
      public byte[] take() {
        discard();
        return held;
      }

      @Override
      public void discard() {
        spooled--;
      }
    };
  }
}
