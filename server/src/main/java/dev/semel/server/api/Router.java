package dev.semel.server.api;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Finds a request's route, checks the caller's token, and turns errors into problem documents. */
public final class Router implements HttpHandler {
  /** Runs on an event loop, so it must not block. It may throw {@link Problem.Raised}. */
  @FunctionalInterface
  public interface Handler {
    void handle(RouteRequest request, Responder responder);
  }

  private record Route(String method, PathTemplate path, Access access, Handler handler) {}

  private final Tokens tokens;
  private final HostNames hostNames;
  private final List<Route> routes = new CopyOnWriteArrayList<>();

  public Router(Tokens tokens) {
    this(tokens, List.of());
  }

  /** With no tokens, a request may use only these names, beside addresses and local names. */
  public Router(Tokens tokens, List<String> hostNames) {
    this.hostNames = new HostNames(hostNames);
    this.tokens = tokens;
  }

  /**
   * Adds a route. A segment of its path in braces, as in {@code /v1/effects/{id}}, is a variable.
   */
  public void add(String method, String path, Access access, Handler handler) {
    routes.add(new Route(method, new PathTemplate(path), access, handler));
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
          Access granted = admit(route, request);
          for (int i = 0; i < variables.length; i++) {
            variables[i] = RouteRequest.decode(variables[i]);
          }
          route.handler.handle(
              new RouteRequest(request, Arrays.asList(variables), granted), responder);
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

  private Access admit(Route route, HttpRequest request) {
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
    Access granted = tokens.grant(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    if (!granted.includes(route.access)) {
      throw granted == Access.OPEN
          ? Problem.UNAUTHORIZED.raise("send a valid token as 'Authorization: Bearer TOKEN'")
          : Problem.FORBIDDEN.raise(
              "this needs the "
                  + name(route.access)
                  + " token, not the "
                  + name(granted)
                  + " token");
    }
    return granted;
  }

  private static String name(Access access) {
    return access.name().toLowerCase(Locale.ROOT);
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
