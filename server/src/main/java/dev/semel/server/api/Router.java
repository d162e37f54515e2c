package dev.semel.server.api;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, checks the caller's rights, and turns errors into problem documents. */
public final class Router implements HttpHandler {
  /** Runs on an event loop, so it must not block. It may throw {@link Problem.Raised}. */
  @FunctionalInterface
  public interface Handler {
    void handle(RouteRequest request, Responder responder);
  }

  /**
   * @param appAt the place of the variable {@code app}, or -1
   * @param filters whether it shows only what the parameters {@code app} and {@code key} name
   */
  private record Route(
      String method,
      PathTemplate path,
      Access access,
      int appAt,
      boolean filters,
      Handler handler) {
    /** The only application that the request can concern, if there is one. */
    @Nullable String appOf(RouteRequest request) {
      return appAt >= 0 ? request.variable(appAt) : filter(request, "app");
    }

    @Nullable String keyOf(RouteRequest request) {
      int keyAt = path.placeOf("key");
      return keyAt >= 0 ? request.variable(keyAt) : filter(request, "key");
    }

    private @Nullable String filter(RouteRequest request, String parameter) {
      String value = filters ? request.parameters().get(parameter) : null;
      return value == null || value.isEmpty() ? null : value;
    }
  }

  private final Tokens tokens;
  private final AuditTrail audit;
  private final HostNames hostNames;
  private final List<Route> routes = new CopyOnWriteArrayList<>();

  public Router(Tokens tokens) {
    this(tokens, List.of());
  }

  /** With no tokens, a request may use only these names, beside addresses and local names. */
  public Router(Tokens tokens, List<String> hostNames) {
    this(tokens, hostNames, Runnable::run);
  }

  /** {@code auditWriter} writes the audit lines, and may have to wait for the log's reader. */
  public Router(Tokens tokens, List<String> hostNames, Executor auditWriter) {
    this.hostNames = new HostNames(hostNames);
    this.tokens = tokens;
    this.audit = new AuditTrail(tokens, new AuditLog(auditWriter, System::nanoTime));
  }

  /**
   * Adds a route. A segment of its path in braces, as in {@code /v1/effects/{id}}, is a variable. A
   * token whose right is limited to some applications may use it only if it has {@code {app}}.
   */
  public void add(String method, String path, Access access, Handler handler) {
    add(method, path, access, false, handler);
  }

  /** Adds a read that shows only the application which its parameter {@code app} names, if any. */
  void addFiltering(String path, Access access, Handler handler) {
    add("GET", path, access, true, handler);
  }

  private void add(String method, String path, Access access, boolean filters, Handler handler) {
    PathTemplate template = new PathTemplate(path);
    Objects.requireNonNull(access, () -> method + " " + path + " declares no right");
    routes.add(new Route(method, template, access, template.placeOf("app"), filters, handler));
  }

  /** Each route's method and path, and who may use it. */
  Map<String, Access> routes() {
    Map<String, Access> all = new TreeMap<>();
    routes.forEach(it -> all.put(it.method + " " + it.path, it.access));
    return all;
  }

  @Override
  public void handle(HttpRequest request, Responder responder) {
    try {
      String path = request.path();
      String method = request.method().equals("HEAD") ? "GET" : request.method();
      for (Route route : routes) {
        String[] variables = route.method.equals(method) ? route.path.match(path) : null;
        if (variables != null) {
          Caller caller = identify(route, request);
          for (int i = 0; i < variables.length; i++) {
            variables[i] = RouteRequest.decode(variables[i]);
          }
          RouteRequest routed = new RouteRequest(request, Arrays.asList(variables), caller);
          if (audit.covers(route.access, caller, request)) {
            serveAudited(route, routed, responder);
          } else {
            serve(route, routed, responder);
          }
          return;
        }
      }
      responder.respond(noRoute(path));
    } catch (Problem.Raised problem) {
      responder.respond(problem.response());
    }
  }

  @Override
  public HttpResponse error(int status, String detail) {
    return switch (status) {
      case 413, 414, 431 -> Problem.TOO_LARGE.response(detail);
      case 429 -> Problem.OVERLOADED.response(detail);
      case 503 -> Problem.NOT_READY.response(detail, true);
      case 500 -> Problem.INTERNAL.response(detail, true);
      default -> Problem.MALFORMED.response(detail);
    };
  }

  private Caller identify(Route route, HttpRequest request) {
    // Browsers add Origin. Without this, any page could post to a tokenless node on loopback.
    if (!route.method.equals("GET")
        && route.access != Access.OPEN
        && request.headers().contains(HttpHeaderNames.ORIGIN)) {
      throw Problem.FORBIDDEN.raise("changes from a web page (with an Origin header) are refused");
    }
    // A node without tokens has no TLS, so browsers reach it by HTTP/1.1, which has this header.
    String host = tokens == Tokens.NONE ? request.headers().get(HttpHeaderNames.HOST) : null;
    if (host != null && route.access != Access.OPEN && !hostNames.allow(host)) {
      throw Problem.FORBIDDEN.raise(
          "this node has no tokens, so it does not answer for "
              + host
              + "; add that name to host-names in the cluster file");
    }
    Caller caller = tokens.callerOf(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    if (!caller.may(Access.MONITOR) && route.access != Access.OPEN) {
      throw Problem.UNAUTHORIZED.raise("send a valid token as 'Authorization: Bearer TOKEN'");
    }
    return caller;
  }

  private void serveAudited(Route route, RouteRequest request, Responder responder) {
    Responder out =
        audit.open(route.access, request, route.appOf(request), route.keyOf(request), responder);
    try {
      serve(
          route,
          new RouteRequest(audit.marked(request.http()), request.variables(), request.caller()),
          out);
    } catch (Problem.Raised problem) {
      out.respond(problem.response());
    } catch (RuntimeException bug) {
      out.respond(Problem.INTERNAL.response("see the node's log", true));
      throw bug;
    }
  }

  private static void serve(Route route, RouteRequest request, Responder responder) {
    Caller caller = request.caller();
    if (!caller.may(route.access)) {
      String app = route.appOf(request);
      String handler = route.access.isByHandler() ? request.variables().getLast() : null;
      if (!caller.may(route.access, app, handler)) {
        boolean isRight = route.access != Access.CLIENT && route.access != Access.NODE;
        throw Problem.FORBIDDEN.raise(
            isRight
                ? "the %s token lacks the right \"%s\"; use one that has it, such as the operator token"
                    .formatted(caller, new Caller.Right(route.access, app, handler))
                : "this needs %s, not the %s token".formatted(route.access.word, caller));
      }
    }
    // Only a long target can hold a name that is too long.
    int parsedBytes = request.parsedBytes();
    if (parsedBytes > 0) {
      RouteRequest.checkName("key", route.keyOf(request));
      RouteRequest.checkName("name", route.appOf(request));
      request.variables().forEach(it -> RouteRequest.checkName("name", it));
      if (!responder.hold(parsedBytes)) {
        throw Problem.OVERLOADED.raise(Gateway.NO_ROOM);
      }
    }
    route.handler.handle(request, responder);
  }

  private HttpResponse noRoute(String path) {
    List<String> methods =
        routes.stream().filter(route -> route.path.match(path) != null).map(Route::method).toList();
    if (methods.isEmpty()) {
      return Problem.NOT_FOUND.response(
          "no such path; commands and queries are at /v1/apps/{app}/{key}/{name},"
              + " and a / within a key is written %2F");
    }
    String allowed = String.join(", ", methods);
    HttpResponse response = Problem.WRONG_METHOD.response("this path takes " + allowed);
    response.headers().add(HttpHeaderNames.ALLOW, allowed);
    return response;
  }
}
