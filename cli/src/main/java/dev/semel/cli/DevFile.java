package dev.semel.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code semel dev}, and the cluster file that it writes from them. */
final class DevFile {
  private static final int MAX_NODES = 100;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = "semel-data",
      description = "The folder for the cluster file, and the nodes' data and logs.")
  private Path folder;

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes: 5 unless told.")
  private @Nullable Integer nodes;

  @Option(names = "--groups", paramLabel = "N", description = "How many groups: 64 unless told.")
  private @Nullable Integer groups;

  @Option(
      names = "--port",
      description =
          "The first node's HTTP port. The others follow it, and peer ports are 100 higher."
              + " Free ports unless told.")
  private @Nullable Integer port;

  @Option(names = "--app", paramLabel = "JAR", description = "An application's jar. Repeatable.")
  private @Nullable List<Path> jars;

  @Option(
      names = "--fenced",
      paramLabel = "NAME=URL",
      description =
          "A fenced destination, which the outbox may call if there is no jar. Repeatable. For other kinds, edit the cluster file.")
  private @Nullable Map<String, String> fenced;

  Path folder() {
    return folder;
  }

  /**
   * Writes the file on the first run. Later runs leave it alone, unless they are given other
   * applications or destinations; then it loses its layout and comments.
   */
  void write(Path config) throws IOException {
    if (Files.exists(config)) {
      checkSameShape(ClusterFile.read(config));
    } else {
      writeChecked(config, firstText());
    }
    if (jars == null && fenced == null) {
      return;
    }
    TomlMapper toml = new TomlMapper();
    ObjectNode file = (ObjectNode) ClusterFile.parse(config);
    ObjectNode before = file.deepCopy();
    if (jars != null) {
      file.set("applications", jarList(jars));
    }
    if (fenced != null) {
      ObjectNode all = file.withObjectProperty("destinations");
      fenced.forEach(
          (name, url) -> all.withObjectProperty(name).put("kind", "fenced").put("url", url));
      if (file.path("applications").isEmpty()) {
        fenced.keySet().stream()
            .filter(name -> !before.path("destinations").has(name))
            .forEach(name -> letOutboxCall(file, name));
      }
    }
    if (!file.equals(before)) {
      writeChecked(config, toml.writeValueAsString(file));
    }
  }

  private static void letOutboxCall(ObjectNode file, String name) {
    ObjectNode outbox = file.withObject("/settings/outbox");
    String listed = outbox.path("destinations").asText();
    outbox.put("destinations", listed.isBlank() ? name : listed + ", " + name);
  }

  private String firstText() throws IOException {
    int count = nodes == null ? 5 : nodes;
    if (count < 1 || count > MAX_NODES) {
      throw new BadSetting("--nodes must be from 1 to " + MAX_NODES);
    }
    StringBuilder text = new StringBuilder();
    text.append("groups = ").append(groups == null ? ClusterFile.DEFAULT_GROUPS : groups);
    text.append("\nloops = 2\n");
    if (jars != null) {
      text.append("applications = ").append(jarList(jars)).append('\n');
    } else if (fenced != null) {
      String names = quoted(String.join(", ", fenced.keySet()));
      text.append("settings.outbox.destinations = ").append(names).append('\n');
    }
    for (int index = 0; index < count; index++) {
      int http = port == null ? FreePorts.next() : port + index;
      int peer = port == null ? FreePorts.next() : http + MAX_NODES;
      text.append(
          "\n[[nodes]]\nid = %s\nhttp = \"127.0.0.1:%s\"\npeer = \"127.0.0.1:%s\"\n"
              .formatted(index + 1, http, peer));
    }
    if (fenced != null) {
      fenced.forEach(
          (name, url) ->
              text.append(
                  "\n[destinations.%s]\nkind = \"fenced\"\nurl = %s\n"
                      .formatted(quoted(name), quoted(url))));
    }
    return text.toString();
  }

  private static ArrayNode jarList(List<Path> jars) {
    ArrayNode list = JsonNodeFactory.instance.arrayNode();
    jars.forEach(jar -> list.add(jar.toAbsolutePath().toString()));
    return list;
  }

  /** A JSON string is a TOML string too. */
  private static String quoted(String text) {
    return TextNode.valueOf(text).toString();
  }

  /** A mistake in the options must not leave a file behind that stops the next run. */
  private static void writeChecked(Path config, String text) throws IOException {
    Path pending = Files.writeString(config.resolveSibling("draft.toml"), text);
    try {
      ClusterFile.read(pending);
      Files.move(pending, config, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(pending);
    }
  }

  private void checkSameShape(ClusterFile kept) {
    NodeEntry first = kept.nodes().getFirst();
    if ((nodes != null && nodes != kept.nodes().size())
        || (groups != null && groups != kept.groups())
        || (port != null && port != first.http().port())) {
      throw new BadSetting(
          "%s holds a cluster of %d nodes and %d groups from port %d; for another, use another --data"
              .formatted(folder, kept.nodes().size(), kept.groups(), first.http().port()));
    }
  }
}
