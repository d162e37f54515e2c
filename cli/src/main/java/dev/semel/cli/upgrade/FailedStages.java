package dev.semel.cli.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.Handlers;
import dev.semel.cli.export.Cursors;
import dev.semel.cli.export.Export;
import dev.semel.http.Transport;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds, in an application's feed, the keys whose workflow has a failed stage. Feature level 12
 * stored only the places of its refused items, and a retry does not guess which those were.
 */
public final class FailedStages implements Export.Sink {
  private static final Pattern FAILURE = Pattern.compile("~workflow/([^/]*)");
  private static final Pattern STAGE = Pattern.compile("~(?:saga-)?join/([^/]*)/");
  private static final int MOST_NAMED_KEYS = 1000;

  private record Place(int group, String key, String workflow) {}

  private final String app;
  private final Map<Place, String> stages = new HashMap<>();

  private FailedStages(String app) {
    this.app = app;
  }

  /** Whether it declares a stage with items, which is a join named after its workflow's saga. */
  static boolean canOccurIn(Handlers app) {
    Set<String> names = app.outcomeNames();
    return names.stream()
        .map(STAGE::matcher)
        .anyMatch(it -> it.lookingAt() && names.contains("~saga/" + it.group(1)));
  }

  /** Reads all the records of these applications. */
  public static void check(
      ClusterFile file, Set<String> apps, UpgradeReport report, Consumer<String> progress)
      throws IOException, InterruptedException {
    Credentials credentials = file.credentials();
    String token = credentials == null ? null : credentials.tokenForFeeds();
    EventLoopGroup loops = Transport.loops("failed-stages", 1);
    try {
      OperatorClient client = new OperatorClient(loops.next(), credentials, () -> token);
      for (String app : apps) {
        progress.accept("Reading the records of " + app + " for failed stages");
        FailedStages found = new FailedStages(app);
        try {
          new Export(client, file.nodes(), app, false, found, progress).run(Cursors.NONE);
          report.review().addAll(found.points());
        } catch (IOException | IllegalArgumentException e) {
          report.unchecked().add("the failed stages of %s: %s".formatted(app, e.getMessage()));
        }
        report
            .beyondReach()
            .add(
                "whether an each of %s can list its items in another order, as a Set.copyOf does. If so, let its open stages end first, or an undo may get the wrong item"
                    .formatted(app));
      }
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Override
  public void write(byte[] page) {
    new String(page, UTF_8)
        .lines()
        .filter(it -> it.contains("~workflow/") || it.contains("\"reset\""))
        .forEach(it -> take(StatusJson.read(it.getBytes(UTF_8), JsonNode.class)));
  }

  private void take(JsonNode line) {
    int group = line.path("group").asInt();
    Matcher name = FAILURE.matcher(line.path("name").asText());
    if (line.has("reset")) {
      stages.keySet().removeIf(it -> it.group == group);
    } else if (name.matches()) {
      stages.compute(
          new Place(group, line.path("key").asText(), name.group(1)),
          (_, _) -> line.at("/value/stage").textValue());
    }
  }

  private List<String> points() {
    Map<String, TreeSet<String>> keys = new TreeMap<>();
    stages.forEach(
        (place, stage) ->
            keys.computeIfAbsent(place.workflow + "'s stage " + stage, _ -> new TreeSet<>())
                .add(place.key));
    return keys.entrySet().stream().map(it -> point(it.getKey(), it.getValue())).toList();
  }

  private String point(String stage, Set<String> keys) {
    return "in %s, the %s has failed on %d keys. Retry them first, unless it is a step or its items are a list of the input itself; otherwise a retry gets 409. They are %s%s"
        .formatted(
            app,
            stage,
            keys.size(),
            keys.stream().limit(MOST_NAMED_KEYS).toList(),
            keys.size() > MOST_NAMED_KEYS ? " and more" : "");
  }
}
