package dev.semel.server;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.engine.Engine;
import dev.semel.primary.port.Sender;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.apps.Applications;
import dev.semel.server.apps.remote.RemoteApplication;
import dev.semel.server.apps.remote.RemoteSettings;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.server.destinations.Destinations;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.destinations.Spool;
import dev.semel.server.settings.BadSetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The engine with the node's applications, and the senders that call outside services. None of them
 * depends on the disk, so they are kept when the node takes a new disk identity.
 *
 * @param senders one for each worker loop
 * @param startProbes begins to probe the destinations. It may be run again.
 */
record EngineFactory(
    Engine engine,
    Applications applications,
    Destinations destinations,
    List<Sender> senders,
    Runnable startProbes) {
  static EngineFactory open(NodeOptions options, Budget budget, Threads threads, Ports ports) {
    ClusterFile file = options.file();
    Destinations destinations =
        new Destinations(file.destinations(), file.folder(), System.getenv());
    options.checkExposures(destinations.exposures());
    options.checkExposures(file.remotes().stream().flatMap(RemoteSettings::exposure).toList());
    Applications applications = new Applications(threads::replace);
    List<Application> all = new ArrayList<>(applications.builtIn(ports::applications));
    Map<String, Settings> settings = new TreeMap<>();
    for (Application app : all) {
      settings.put(app.name(), file.settingsOf(app.name()));
    }
    all.add(new MapAuthority());
    Secrets secrets = new Secrets(file.folder(), System.getenv());
    file.remotes().forEach(it -> all.add(new RemoteApplication(it, secrets, threads.loops())));
    Engine engine = new Engine(all, settings, destinations.declared(), budget.fit(file.limits()));
    settings.forEach(
        (app, its) -> {
          if (!its.unread().isEmpty()) {
            throw new BadSetting(
                Applications.notASetting(app, its.unread().getFirst(), Set.of(app)));
          }
        });
    Spool spool = new Spool(DataFolder.spoolOf(options.data()));
    List<Sender> senders =
        threads.loops().stream()
            .map(loop -> ports.sender(destinations.sender(loop, spool), loop))
            .toList();
    AtomicBoolean probing = new AtomicBoolean();
    Runnable startProbes =
        () -> {
          if (!probing.getAndSet(true)) {
            destinations.watch(
                threads.bulk(),
                (name, address) -> engine.needsProbe(name, address, System.nanoTime()),
                (name, address, served) ->
                    engine.onProbe(name, address, ports.reaches(name, served), System.nanoTime()));
          }
        };
    return new EngineFactory(engine, applications, destinations, senders, startProbes);
  }
}
