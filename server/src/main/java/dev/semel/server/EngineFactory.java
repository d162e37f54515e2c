package dev.semel.server;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.semel.api.Application;
import dev.semel.engine.Engine;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Sender;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.apps.Applications;
import dev.semel.server.apps.bars.Bars;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.Destinations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The engine with the node's applications, and the senders that call outside services. None of them
 * depends on the disk, so they are kept when the node takes a new disk identity.
 *
 * @param senders one for each worker loop
 * @param unreachable the names of the destinations that do not answer probes
 */
record EngineFactory(Engine engine, List<Sender> senders, Supplier<Set<String>> unreachable) {
  static EngineFactory open(
      NodeOptions options, Budget budget, Threads threads, Ports ports, Bars bars, Runnable halt) {
    ClusterFile file = options.file();
    Destinations destinations =
        new Destinations(file.destinations(), file.folder(), System.getenv());
    options.checkExposures(destinations.exposures());
    Applications applications = new Applications(file.applications(), file.settings(), bars, halt);
    List<Application> all = new ArrayList<>(applications.all());
    all.add(new MapAuthority());
    Engine engine =
        new Engine(
            all, applications.settings(), destinations.declared(), budget.fit(file.limits()));
    destinations.watch(threads.bulk());
    List<String> names = destinations.declared().stream().map(Destination::name).toList();
    return new EngineFactory(
        engine,
        threads.loops().stream()
            .map(loop -> ports.sender(destinations.sender(loop), loop))
            .toList(),
        () -> {
          Set<String> reachable = destinations.reachable();
          return names.stream()
              .filter(name -> !ports.reaches(name, reachable.contains(name)))
              .collect(toUnmodifiableSet());
        });
  }
}
