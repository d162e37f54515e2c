package dev.semel.simulator.cluster;

import dev.semel.client.routing.ClientLoop;
import dev.semel.host.Host;
import dev.semel.host.port.WorkerLoop;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.HostSupervisor;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.api.Api;
import dev.semel.server.api.ClusterAccess;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.map.ClusterMap;
import dev.semel.simulator.world.FakeProcess;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process's HTTP API: the shipped routes for commands, queries, routing and the cluster map. */
final class NodeApi implements ClusterAccess {
  /** A simulated thread as a request's responder names it. It never starts a real one. */
  private static final class FakeEventLoop extends DefaultEventLoop {
    private final ClientLoop thread;

    FakeEventLoop(ClientLoop thread) {
      super(thread);
      this.thread = thread;
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(task);
    }

    @Override
    public boolean inEventLoop(Thread unused) {
      return thread.isCurrent();
    }
  }

  private final Cluster cluster;
  private final int node;
  private final HostSupervisor supervisor;
  private final MapKeeper maps;
  private final List<FakeEventLoop> loops;
  final Router router = new Router(Tokens.NONE);
  private final Set<FakeHttp.Exchange> unanswered = new LinkedHashSet<>();

  NodeApi(
      Machine machine,
      FakeProcess process,
      List<WorkerLoop> workers,
      HostSupervisor supervisor,
      MapKeeper maps) {
    this.cluster = machine.cluster;
    this.node = machine.node();
    this.supervisor = supervisor;
    this.maps = maps;
    loops =
        workers.stream()
            .map(worker -> new FakeEventLoop(cluster.http().loopOf(node, process, worker)))
            .toList();
    new Api(this, "http", loop -> ((FakeEventLoop) loop).thread).addTo(router);
    new AdminRoutes(maps, NodeApi::noStatus, Runnable::run).addTo(router);
  }

  void serve(HttpRequest request, int serverLoop, FakeHttp.Exchange exchange) {
    EventLoop loop =
        serverLoop == ClientLoop.ANY_SERVER_LOOP
            ? cluster.world.prng().pick(loops)
            : loops.get(serverLoop % loops.size());
    Responder responder =
        new Responder() {
          @Override
          public void respond(HttpResponse response) {
            if (unanswered.remove(exchange)) {
              exchange.respond(response);
            }
          }

          @Override
          public EventLoop loop() {
            return loop;
          }
        };
    unanswered.add(exchange);
    loop.execute(() -> router.handle(request, responder));
  }

  /** The process has ended, which its callers notice after so long. */
  void breakConnections(long delayNanos) {
    unanswered.forEach(exchange -> exchange.breakAfter(delayNanos));
    unanswered.clear();
  }

  @Override
  public int self() {
    return node;
  }

  @Override
  public @Nullable ClusterMap map() {
    return maps.map();
  }

  @Override
  public int primary(int group) {
    return supervisor.primary(group);
  }

  @Override
  public boolean hears(int other) {
    return supervisor.hears(other);
  }

  @Override
  public int otherLoop(int group) {
    Host host = supervisor.host();
    int index = host == null ? -1 : host.loopOf(group);
    return index < 0 || loops.get(index).inEventLoop() ? -1 : index;
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    cluster.recorder().recording(node, supervisor::submit).submit(group, request, onReply);
  }

  private static NodeStatus noStatus() {
    throw new UnsupportedOperationException("the simulator reads a host's status directly");
  }
}
