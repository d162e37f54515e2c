package dev.semel.client;

import dev.semel.client.routing.ApiNames;
import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.ClientLoop.Connection;
import dev.semel.client.routing.Routing;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.io.IOException;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the routing from one node after another, at a limited rate. It does not wait for one
 * before it asks the next, so a silent node costs one interval.
 *
 * <p>An address may pass to a node of another cluster, and a restored cluster has a new name too.
 * So another cluster is followed only if most seeds give it, and most of the present one's nodes no
 * longer give that. The first cluster needs most seeds too, which give it or which it lists.
 */
final class RoutingFetcher {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_MILLIS = 5000;

  private final ClientLoop loop;
  private final List<URI> seeds;
  private final Function<URI, Connection> clients;
  private final HttpRequest request;
  private final Consumer<Routing> onRouting;

  /** What each seed last gave before any cluster was followed. */
  private final Map<URI, @Nullable Routing> offers = new HashMap<>();

  /** Why the clusters that have answered are not followed. */
  private @Nullable SemelException shortOfSeeds;

  private List<URI> sources;
  private @Nullable Routing followed;
  private @Nullable Survey survey;
  private int nextSource;
  private long nextFetchNanos;
  private SemelException trouble;

  RoutingFetcher(
      ClientLoop loop,
      List<URI> seeds,
      Function<URI, Connection> clients,
      Headers credentials,
      Consumer<Routing> onRouting) {
    this.loop = loop;
    this.nextFetchNanos = loop.nanos();
    this.seeds = seeds.stream().distinct().toList();
    this.sources = this.seeds;
    this.clients = clients;
    this.request = HttpRequest.get(ApiNames.ROUTING_PATH, credentials);
    this.onRouting = onRouting;
    this.trouble = SemelException.unreachable("no answer from any of " + seeds);
  }

  /** Asks the given node, or else the next one, unless one was asked a moment ago. */
  void fetch(@Nullable URI preferred) {
    long nowNanos = loop.nanos();
    if (nowNanos - nextFetchNanos >= 0) {
      nextFetchNanos = nowNanos + INTERVAL_NANOS;
      URI source = preferred != null ? preferred : sources.get(nextSource % sources.size());
      nextSource = (nextSource + 1) % sources.size();
      ask(source, routing -> onFetched(source, routing));
    }
  }

  /** Why no cluster is followed yet. */
  SemelException trouble() {
    return shortOfSeeds == null || trouble.status() == 401 ? trouble : shortOfSeeds;
  }

  private void onFetched(URI source, @Nullable Routing routing) {
    if (followed == null) {
      offers.put(source, routing);
      chooseFirst();
      return;
    }
    if (routing == null) {
      return;
    }
    if (routing.cluster().equals(followed.cluster())
        || routing.ancestors().contains(followed.cluster())) {
      follow(routing);
    } else if (!followed.ancestors().contains(routing.cluster())
        && (survey == null || survey.open.isEmpty())) {
      survey = new Survey(followed, routing);
      survey.begin();
    }
  }

  private void chooseFirst() {
    List<Routing> offered = offers.values().stream().filter(Objects::nonNull).toList();
    Routing best =
        offered.stream()
            .filter(
                it -> offered.stream().noneMatch(next -> next.ancestors().contains(it.cluster())))
            .max(Comparator.comparingLong(this::seedsOf))
            .orElse(null);
    if (best == null) {
      shortOfSeeds = null;
    } else if (2 * seedsOf(best) > seeds.size()) {
      follow(best);
    } else {
      boolean isFirstOffer = shortOfSeeds == null;
      shortOfSeeds =
          SemelException.unreachable(
              "a cluster must answer at, or list, most of %s, and none has more than %d; give the client current URLs, as the cluster file has them"
                  .formatted(seeds, seedsOf(best)));
      if (isFirstOffer) {
        seeds.stream()
            .filter(seed -> !offers.containsKey(seed))
            .toList()
            .forEach(seed -> ask(seed, routing -> onFetched(seed, routing)));
      }
    }
  }

  /** How many seeds have given this cluster or one that it replaced, or are among its nodes. */
  private long seedsOf(Routing routing) {
    Set<String> own = new HashSet<>();
    routing.nodes().forEach(node -> own.add(originOf(node.url())));
    offers.forEach(
        (seed, offer) -> {
          if (offer != null
              && (offer.cluster().equals(routing.cluster())
                  || routing.ancestors().contains(offer.cluster()))) {
            own.add(originOf(seed));
          }
        });
    return seeds.stream().filter(seed -> own.contains(originOf(seed))).count();
  }

  /** One spelling, whatever the case, a last slash or a port that goes without saying. */
  private static String originOf(URI url) {
    int usualPort = "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
    return (url.getHost() + ":" + (url.getPort() < 0 ? usualPort : url.getPort()))
        .toLowerCase(Locale.ROOT);
  }

  private void follow(Routing routing) {
    if (followed != null
        && routing.cluster().equals(followed.cluster())
        && routing.version() <= followed.version()) {
      return;
    }
    followed = routing;
    Set<URI> known = new LinkedHashSet<>(seeds);
    routing.nodes().forEach(node -> known.add(node.url()));
    sources = List.copyOf(known);
    onRouting.accept(routing);
  }

  /** Gives null if no routing comes. */
  private void ask(URI source, Consumer<@Nullable Routing> then) {
    clients
        .apply(source)
        .send(
            request,
            TIMEOUT_MILLIS,
            new ResponseHandler() {
              @Override
              public void onResponse(HttpResponse response) {
                then.accept(read(response));
              }

              @Override
              public void onFailure(HttpFailure failure) {
                trouble = SemelException.unreachable(String.valueOf(failure.getMessage()));
                then.accept(null);
              }
            });
  }

  private @Nullable Routing read(HttpResponse response) {
    try {
      if (response.status() == 200) {
        return Codec.JSON.readValue(response.body(), Routing.class);
      }
      trouble = Codec.failure(response).applied(false);
    } catch (IOException e) {
      trouble = SemelException.unreachable("the server's routing is not a Semel node's");
    }
    return null;
  }

  /** Asks every source whether another cluster has taken the present one's place. */
  private final class Survey {
    private final Routing present;
    private final Routing other;
    private final Set<URI> open = new LinkedHashSet<>(sources);
    private final Map<URI, String> clusters = new HashMap<>();

    Survey(Routing present, Routing other) {
      this.present = present;
      this.other = other;
    }

    void begin() {
      List.copyOf(open).forEach(source -> ask(source, routing -> onAnswer(source, routing)));
    }

    private void onAnswer(URI source, @Nullable Routing routing) {
      if (!open.remove(source)) {
        return;
      }
      clusters.put(source, routing == null ? "" : routing.cluster());
      if (routing != null && gave(source, present)) {
        follow(routing);
      }
      long mayStay =
          present.nodes().stream()
              .filter(it -> open.contains(it.url()) || gave(it.url(), present))
              .count();
      if (2 * seeds.stream().filter(it -> gave(it, other)).count() > seeds.size()
          && 2 * mayStay <= present.nodes().size()) {
        open.clear();
        follow(other);
      }
    }

    private boolean gave(URI source, Routing routing) {
      return routing.cluster().equals(clusters.get(source));
    }
  }
}
