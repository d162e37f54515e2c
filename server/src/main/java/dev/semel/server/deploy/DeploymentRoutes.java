package dev.semel.server.deploy;

import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.api.Access;
import dev.semel.server.api.AuditTrail;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The HTTP routes for jars and deployments. Nodes only read them, so a node's token deploys
 * nothing.
 */
public final class DeploymentRoutes {
  private interface Blocking {
    void handle(RouteRequest request, Responder out) throws IOException;
  }

  /**
   * The keeper's loop may wait long for a disk or the archive. The server stops counting a request
   * some time after its caller has left, so only this many may wait for that loop.
   */
  static final int MOST_WAITING = 64;

  private final Semaphore places = new Semaphore(MOST_WAITING);
  private final DeploymentKeeper keeper;
  private final JarStore store;
  private final MapKeeper maps;
  private boolean archives;

  public DeploymentRoutes(DeploymentKeeper keeper, JarStore store, MapKeeper maps) {
    this.keeper = keeper;
    this.store = store;
    this.maps = maps;
  }

  /** A node with an archive takes no jar that it could not store there. */
  public DeploymentRoutes archiving(boolean hasArchive) {
    archives = hasArchive;
    return this;
  }

  public void addTo(Router router) {
    router.add("GET", DeploymentCalls.DEPLOYMENT, Access.MONITOR, this::newest);
    router.add("POST", DeploymentCalls.DEPLOYMENT, Access.DEPLOY, onLoop(this::propose));
    router.add("POST", DeploymentCalls.CHECK, Access.DEPLOY, onLoop(this::check));
    router.add("GET", DeploymentCalls.JARS + "{sha256}", Access.DOWNLOAD, onLoop(this::download));
    router.add("PUT", DeploymentCalls.JARS + "{sha256}", Access.UPLOAD, onLoop(this::upload));
  }

  private void newest(RouteRequest request, Responder out) {
    out.respond(ok(keeper.known().shown(request.caller().may(Access.DOWNLOAD))));
  }

  private void propose(RouteRequest request, Responder out) throws IOException {
    Deployment next = StatusJson.read(request.body(), Deployment.class);
    AuditTrail.note(out, next.toString());
    keeper.propose(next, map(), reply -> out.respond(AdminRoutes.verdict(reply, "the deployment")));
  }

  private void check(RouteRequest request, Responder out) throws IOException {
    var candidate = StatusJson.read(request.body(), DeploymentCalls.Candidate.class);
    AuditTrail.note(out, candidate.jars().toString());
    out.respond(ok(keeper.check(candidate.jars(), candidate.settings())));
  }

  private void download(RouteRequest request, Responder out) throws IOException {
    String sha256 = new Jar("", request.variable(0), 0).sha256();
    if (!store.has(sha256)) {
      throw Problem.NOT_FOUND.raise("this node has no such jar");
    }
    Headers headers = Headers.of("content-type", "application/octet-stream");
    out.respond(new HttpResponse(200, headers, store.read(sha256, size(request, "offset"))));
  }

  private void upload(RouteRequest request, Responder out) throws IOException {
    Jar jar = new Jar("the jar", request.variable(0), size(request, "bytes"));
    if (archives) {
      JarFiles.checkArchivable(jar.bytes());
    }
    out.respond(ok(Map.of("stored", store.write(jar, size(request, "offset"), request.body()))));
  }

  private Router.Handler onLoop(Blocking handler) {
    return (request, out) -> {
      if (!places.tryAcquire()) {
        throw Problem.OVERLOADED.raise("too many requests for deployments wait at this node");
      }
      keeper.execute(
          () -> {
            places.release();
            try {
              handler.handle(request, out);
            } catch (Problem.Raised problem) {
              out.respond(problem.response());
            } catch (IllegalArgumentException e) {
              out.respond(Problem.MALFORMED.response(String.valueOf(e.getMessage())));
            } catch (IOException e) {
              out.respond(Problem.INTERNAL.response(String.valueOf(e.getMessage())));
            }
          });
    };
  }

  private ClusterMap map() {
    ClusterMap map = maps.map();
    if (map == null) {
      throw Problem.NOT_READY.raise("this node is in no cluster yet; run `semel init`");
    }
    return map;
  }

  private static int size(RouteRequest request, String name) {
    return RouteRequest.number(
        name, request.parameters().getOrDefault(name, ""), 0, JarStore.MOST_BYTES);
  }

  private static HttpResponse ok(Object document) {
    return HttpResponse.json(200, StatusJson.write(document));
  }
}
