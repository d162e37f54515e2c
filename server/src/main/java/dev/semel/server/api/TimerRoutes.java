package dev.semel.server.api;

import dev.semel.base.KeyGroups;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes to a group's timers. */
record TimerRoutes(Gateway gateway) {
  private static final String PATH = "/v1/groups/{group}/timers";
  private static final int MAX_PAGE = 1000;

  void addTo(Router router) {
    router.addFiltering(PATH, Access.SHOW, asking(this::list));
    router.add("POST", PATH + "/pause", Access.REPAIR, asking(request -> setPaused(request, true)));
    router.add(
        "POST", PATH + "/resume", Access.REPAIR, asking(request -> setPaused(request, false)));
    router.add("POST", PATH + "/unschedule", Access.REPAIR, asking(this::unschedule));
  }

  private Router.Handler asking(Function<RouteRequest, GroupRequest> what) {
    return (request, responder) ->
        gateway.ask(
            gateway.group(request.variable(0)), what.apply(request), request.http(), responder);
  }

  private GroupRequest unschedule(RouteRequest request) {
    Map<String, String> parameters = request.parametersAmong(List.of("app", "key", "name"));
    AppKey key = keyIn(request, gateway);
    String name = parameters.get("name");
    if (key == null || name == null) {
      throw Problem.MALFORMED.raise("give the timer's app, key and name");
    }
    return new GroupRequest.UnscheduleTimer(key, name);
  }

  /** The key that a request to a group names, if any. */
  static @Nullable AppKey keyIn(RouteRequest request, Gateway gateway) {
    String app = request.parameters().get("app");
    String key = request.parameters().get("key");
    if (app == null && key == null) {
      return null;
    } else if (app == null || key == null) {
      throw Problem.MALFORMED.raise("app and key go together");
    }
    int home = KeyGroups.groupOf(key, gateway.groups());
    if (home != gateway.group(request.variable(0))) {
      throw Problem.MALFORMED.raise("that key is in group " + home);
    }
    return AppKey.of(app, key);
  }

  private static GroupRequest setPaused(RouteRequest request, boolean paused) {
    if (!request.parameters().isEmpty()) {
      throw Problem.MALFORMED.raise(
          "this concerns all of a group's timers, and takes no parameters");
    }
    return new GroupRequest.SetTimersPaused(paused);
  }

  private GroupRequest list(RouteRequest request) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("app", "key", "stuck", "cursor", "limit"));

    String stuck = parameters.getOrDefault("stuck", "false");
    String cursor = parameters.get("cursor");
    if (!stuck.matches("true|false")) {
      throw Problem.MALFORMED.raise("stuck must be true or false");
    } else if (cursor != null && (cursor.length() % 2 != 0 || !cursor.matches("[0-9a-f]+"))) {
      throw Problem.MALFORMED.raise("cursor must be the `next` of an earlier page");
    }
    return new GroupRequest.ListTimers(
        keyIn(request, gateway),
        Boolean.parseBoolean(stuck),
        cursor == null ? null : HexFormat.of().parseHex(cursor),
        RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
  }
}
