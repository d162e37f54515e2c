package dev.semel.server.api;

import dev.semel.base.KeyGroups;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The routes to a group's timers. */
record TimerRoutes(Gateway gateway) {
  private static final String PATH = "/v1/groups/{group}/timers";
  private static final int MAX_PAGE = 1000;

  void addTo(Router router) {
    router.add("GET", PATH, Access.OPERATOR, asking(TimerRoutes::list));
    router.add(
        "POST", PATH + "/pause", Access.OPERATOR, asking(request -> setPaused(request, true)));
    router.add(
        "POST", PATH + "/resume", Access.OPERATOR, asking(request -> setPaused(request, false)));
  }

  private Router.Handler asking(Function<RouteRequest, GroupRequest> what) {
    return (request, responder) -> {
      int group = gateway.group(request.variable(0));
      GroupRequest asked = what.apply(request);
      if (asked instanceof GroupRequest.ListTimers list && list.key() != null) {
        int home = KeyGroups.groupOf(list.key().key(), gateway.groups());
        if (home != group) {
          throw Problem.MALFORMED.raise("that key is in group " + home);
        }
      }
      gateway.ask(group, asked, request.http(), responder);
    };
  }

  private static GroupRequest setPaused(RouteRequest request, boolean paused) {
    if (!request.parameters().isEmpty()) {
      throw Problem.MALFORMED.raise(
          "this concerns all of a group's timers, and takes no parameters");
    }
    return new GroupRequest.SetTimersPaused(paused);
  }

  private static GroupRequest list(RouteRequest request) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("app", "key", "stuck", "cursor", "limit"));
    String app = parameters.get("app");
    String key = parameters.get("key");
    String stuck = parameters.getOrDefault("stuck", "false");
    String cursor = parameters.get("cursor");
    if ((app == null) != (key == null)) {
      throw Problem.MALFORMED.raise("give both app and key, or neither");
    } else if (!stuck.matches("true|false")) {
      throw Problem.MALFORMED.raise("stuck must be true or false");
    } else if (cursor != null && (cursor.length() % 2 != 0 || !cursor.matches("[0-9a-f]+"))) {
      throw Problem.MALFORMED.raise("cursor must be the `next` of an earlier page");
    }
    return new GroupRequest.ListTimers(
        app == null || key == null ? null : AppKey.of(app, key),
        Boolean.parseBoolean(stuck),
        cursor == null ? null : HexFormat.of().parseHex(cursor),
        RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
  }
}
