package dev.semel.server.admin;

import static java.util.Objects.requireNonNull;

import dev.semel.client.routing.ApiNames;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.api.Access;
import dev.semel.server.api.Api;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.StatusJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Ends holds. A fenced receiver that has seen more of any group than a restored archive shows that
 * every group may lack calls, those to third parties too. So each release first looks at what all
 * groups were told, even if it concerns only one.
 */
public final class ReleaseRoutes {
  public static final String PATH = "/v1/release";
  private static final String ADDRESSES_CHECKED = "addresses-checked";
  private static final String RETRIES_OVER = "retries-over";
  private static final String WITHOUT_RECEIVERS = "without-receivers";

  /**
   * What a release of several groups has done.
   *
   * @param failures why each other group may still be held
   * @param stillStopped the destinations that a pause or an alarm stops all the same
   */
  public record Released(
      SortedSet<Integer> groups, Map<Integer, String> failures, List<String> stillStopped) {}

  private record Release(
      @Nullable String destination,
      boolean addressesChecked,
      boolean retriesOver,
      boolean withoutReceivers) {
    Release(@Nullable String destination, Map<String, String> parameters) {
      this(
          destination,
          RouteRequest.flag(parameters, ADDRESSES_CHECKED),
          RouteRequest.flag(parameters, RETRIES_OVER),
          RouteRequest.flag(parameters, WITHOUT_RECEIVERS));
    }

    boolean covers(DestinationReport report) {
      return destination == null || destination.equals(report.name());
    }
  }

  private final Api api;
  private final ClusterSurvey survey;

  public ReleaseRoutes(Api api, ClusterSurvey survey) {
    this.api = api;
    this.survey = survey;
  }

  public void addTo(Router router) {
    router.add("POST", PATH, Access.OPERATOR, this::inCluster);
    router.add(
        "POST",
        "/v1/groups/{group}/release",
        Access.OPERATOR,
        (request, out) -> inGroup(request, null, out));
    router.add(
        "POST",
        "/v1/groups/{group}/destinations/{name}/release",
        Access.OPERATOR,
        (request, out) -> inGroup(request, request.variable(1), out));
  }

  private void inCluster(RouteRequest request, Responder out) {
    Map<String, String> parameters =
        request.parametersAmong(
            List.of("destination", "groups", ADDRESSES_CHECKED, RETRIES_OVER, WITHOUT_RECEIVERS));
    Release release = new Release(parameters.get("destination"), parameters);
    List<Integer> groups = api.groups(parameters.get("groups"));
    survey
        .settled()
        .thenComposeAsync(
            status ->
                checkAndSend(release, groups, status, request, out)
                    .thenApply(answers -> summary(release, status, answers)),
            out.loop())
        .whenComplete(Problem.answering(out));
  }

  private void inGroup(RouteRequest request, @Nullable String destination, Responder out) {
    int group = api.group(request.variable(0));
    Release release =
        new Release(
            destination,
            request.parametersAmong(List.of(ADDRESSES_CHECKED, RETRIES_OVER, WITHOUT_RECEIVERS)));
    CompletableFuture<HttpResponse> answer =
        request.http().headers().contains(Api.CHECKED)
            ? send(release, group, request, out)
            : survey
                .settled()
                .thenComposeAsync(
                    status -> checkAndSend(release, List.of(group), status, request, out),
                    out.loop())
                .thenApply(answers -> requireNonNull(answers.get(group)));
    answer.whenComplete(Problem.answering(out));
  }

  /** A group whose primary was not seen is left alone, since its holds have not been checked. */
  private CompletableFuture<Map<Integer, HttpResponse>> checkAndSend(
      Release release,
      List<Integer> groups,
      ClusterStatus status,
      RouteRequest request,
      Responder out) {
    check(release, status);
    List<ClusterStatus.Group> seen = status.groups();
    Map<Integer, HttpResponse> answers = new ConcurrentSkipListMap<>();
    List<CompletableFuture<?>> sent = new ArrayList<>();
    for (int group : groups) {
      if (seen.get(group).primary() == null) {
        answers.put(
            group, Problem.NO_MAJORITY.response("it has no primary: " + seen.get(group).trouble()));
      } else {
        sent.add(send(release, group, request, out).thenAccept(it -> answers.put(group, it)));
      }
    }
    return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  private static void check(Release release, ClusterStatus status) {
    List<String> unchecked =
        status.destinationsWhere(
            it ->
                release.covers(it)
                    && String.valueOf(it.hold()).startsWith(Hold.ADDRESS_UNCHECKED)
                    && it.kind() == DestinationKind.IDEMPOTENCY_KEY);
    if (!unchecked.isEmpty() && !release.addressesChecked) {
      throw Problem.CONFLICT.raise(
          "the archive was incomplete, and a key protects an effect only at one address. Give "
              + unchecked
              + " the url and account that the old cluster used last, and then add --addresses-checked (over HTTP, addresses-checked=true)");
    }
    if (!release.retriesOver
        && !status
            .destinationsWhere(
                it -> release.covers(it) && String.valueOf(it.hold()).startsWith(Hold.INCOMPLETE))
            .isEmpty()) {
      throw Problem.CONFLICT.raise(
          "the archive was incomplete, and after a release the retry of a lost command counts as new and can act again. Wait until clients and webhooks' senders have finished their retries, and then add --retries-over (over HTTP, retries-over=true)");
    }
    List<String> ahead =
        status.destinationsWhere(
            it ->
                Hold.RECEIVER_CONFIRMS.equals(it.hold())
                    && String.valueOf(it.alarm()).contains("--incomplete"));
    if (!ahead.isEmpty()) {
      throw Problem.CONFLICT.raise(
          "the receivers "
              + ahead
              + " have taken effects that the archive lacked, so other calls could act twice; stop this cluster, and restore again with --incomplete");
    }
    boolean allSeen = status.serving();
    List<String> silent =
        status.destinationsWhere(
            it ->
                Hold.RECEIVER_CONFIRMS.equals(it.hold())
                    && !it.undeclared()
                    && (it.fencedView() < 0 || !allSeen));
    if (!silent.isEmpty() && !release.withoutReceivers) {
      throw Problem.NOT_READY.raise(
          "the receivers "
              + silent
              + " have not told every group whether the archive was complete; try again when they and all groups are up, or add --without-receivers (over HTTP, without-receivers=true)");
    }
  }

  private CompletableFuture<HttpResponse> send(
      Release release, int group, RouteRequest request, Responder out) {
    String name = release.destination;
    String target =
        "/v1/groups/"
            + group
            + (name == null ? "" : "/destinations/" + RouteRequest.encode(name))
            + "/release";
    Headers headers = Headers.of(Api.CHECKED, ApiNames.TRUE);
    headers.addAll(request.http().headers());
    return api.ask(
        group,
        new GroupRequest.Release(name),
        HttpRequest.post(target, headers, new byte[0]),
        out.loop());
  }

  private static HttpResponse summary(
      Release release, ClusterStatus status, Map<Integer, HttpResponse> answers) {
    if (answers.values().stream().allMatch(it -> it.status() / 100 == 4)) {
      return answers.values().iterator().next();
    }
    Released released =
        new Released(
            new TreeSet<>(),
            new TreeMap<>(),
            status.destinationsWhere(
                it -> release.covers(it) && (it.paused() || it.alarm() != null)));
    answers.forEach(
        (group, answer) -> {
          if (answer.status() == 200) {
            released.groups.add(group);
          } else if (answer.status() != 404) { // Only some groups know an undeclared destination.
            released.failures.put(group, OperatorClient.detail(answer));
          }
        });
    return HttpResponse.json(200, StatusJson.write(released));
  }
}
