package dev.semel.server.admin;

import static java.util.Objects.requireNonNull;

import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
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
    ReleaseOrder release = orderOf(parameters.get("destination"), parameters);
    List<Integer> groups = api.groups(parameters.get("groups"));
    Api.payForParts(groups.size(), partOf(release, 0, headersOf(request)), out);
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
    ReleaseOrder release =
        orderOf(
            destination,
            request.parametersAmong(List.of(ADDRESSES_CHECKED, RETRIES_OVER, WITHOUT_RECEIVERS)));
    Api.payForParts(1, partOf(release, group, headersOf(request)), out);
    CompletableFuture<HttpResponse> answer =
        request.http().headers().contains(Api.CHECKED)
            ? send(release, group, headersOf(request), out)
            : survey
                .settled()
                .thenComposeAsync(
                    status -> checkAndSend(release, List.of(group), status, request, out),
                    out.loop())
                .thenApply(answers -> requireNonNull(answers.get(group)));
    answer.whenComplete(Problem.answering(out));
  }

  private static ReleaseOrder orderOf(
      @Nullable String destination, Map<String, String> parameters) {
    RouteRequest.checkName("destination", destination);
    return new ReleaseOrder(
        destination,
        RouteRequest.flag(parameters, ADDRESSES_CHECKED),
        RouteRequest.flag(parameters, RETRIES_OVER),
        RouteRequest.flag(parameters, WITHOUT_RECEIVERS));
  }

  /** A group whose primary was not seen is left alone, since its holds have not been checked. */
  private CompletableFuture<Map<Integer, HttpResponse>> checkAndSend(
      ReleaseOrder release,
      List<Integer> groups,
      ClusterStatus status,
      RouteRequest request,
      Responder out) {
    release.check(status.primaries(), status.serving());
    List<ClusterStatus.Group> seen = status.groups();
    Map<Integer, HttpResponse> answers = new ConcurrentSkipListMap<>();
    List<CompletableFuture<?>> sent = new ArrayList<>();
    Headers headers = headersOf(request);
    for (int group : groups) {
      if (seen.get(group).primary() == null) {
        answers.put(
            group, Problem.NO_MAJORITY.response("it has no primary: " + seen.get(group).trouble()));
      } else {
        sent.add(send(release, group, headers, out).thenAccept(it -> answers.put(group, it)));
      }
    }
    return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  private CompletableFuture<HttpResponse> send(
      ReleaseOrder release, int group, Headers headers, Responder out) {
    GroupRequest change = new GroupRequest.Release(release.destination());
    return api.ask(group, change, partOf(release, group, headers), out.loop());
  }

  private static Headers headersOf(RouteRequest request) {
    return Headers.of(Api.CHECKED, ApiNames.TRUE).addAll(request.http().headers());
  }

  private static HttpRequest partOf(ReleaseOrder release, int group, Headers headers) {
    String name = release.destination();
    String target =
        "/v1/groups/"
            + group
            + (name == null ? "" : "/destinations/" + RouteRequest.encode(name))
            + "/release";
    return HttpRequest.post(target, headers, new byte[0]);
  }

  private static HttpResponse summary(
      ReleaseOrder release, ClusterStatus status, Map<Integer, HttpResponse> answers) {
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
