package dev.semel.cli.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

/**
 * Runs the pods of packaging/kubernetes as plain processes. Each gets the arguments, the files and
 * the probes of its manifest, an address of loopback, and a name in a file of hosts.
 */
@Tag("external")
@Timeout(300)
class KubernetesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private int port;
  private final Map<String, JsonNode> resources = new HashMap<>();
  private final Map<String, JsonNode> pods = new TreeMap<>();
  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, JavaProcess> running = new HashMap<>();
  private int lastAddress = 1;

  @AfterEach
  void stop() {
    running.values().forEach(JavaProcess::kill);
  }

  @Test
  void podsAreReadyOnlyOnceFoundedAndComeBackAtNewAddresses() throws Exception {
    port = FreePorts.next();
    render();
    assertThat(pods).hasSize(5);
    for (String pod : pods.keySet()) {
      start(pod);
    }
    awaitAll("startupProbe");
    for (String pod : pods.keySet()) {
      assertThat(probe(pod, "livenessProbe")).isEqualTo("200");
      assertThat(probe(pod, "readinessProbe")).isEqualTo("503");
    }
    assertThat(admin("init", "--timeout=2m")).contains("is founded: 4 groups of 5 on 5 nodes");
    awaitAll("readinessProbe");

    for (String pod : List.of("semel-a-101", "semel-b-201", "semel-c-301")) {
      Process process = running.get(pod).process();
      process.destroy();
      assertThat(process.waitFor()).isZero();
      start(pod);
      awaitAll("readinessProbe");
    }
    admin("status", "--wait");
  }

  private void render() throws Exception {
    Program.run(folder, "cp", "-r", Program.CHECKOUT.resolve("packaging/kubernetes"), "source");
    Path file = folder.resolve("source/config/cluster.toml");
    Files.writeString(
        file,
        "groups = 4\nloops = 1\n"
            + Files.readString(file)
                .replace(":7001", ":" + port)
                .replace(":7101", ":" + FreePorts.next()));
    Program.semel(folder, "certs", "--config=" + file);
    for (Object document :
        new Yaml().loadAll(Program.run(folder, "kubectl", "kustomize", "source"))) {
      JsonNode resource = new ObjectMapper().valueToTree(document);
      String name = resource.at("/metadata/name").asText();
      resources.put(resource.get("kind").asText() + "/" + name, resource);
      for (int i = 0; i < resource.at("/spec/replicas").asInt(); i++) {
        pods.put(
            name + "-" + (resource.at("/spec/ordinals/start").asInt() + i),
            resource.at("/spec/template/spec"));
      }
    }
  }

  private void start(String pod) throws IOException {
    String address = "127.0.0." + ++lastAddress;
    List<String> arguments =
        pods.get(pod)
            .at("/containers/0/args")
            .valueStream()
            .map(
                it ->
                    it.asText()
                        .replace("$(NODE_ID)", pod.replaceAll(".*-", ""))
                        .replace("0.0.0.0", address)
                        .replace("=/", "=" + folder.resolve(pod) + "/"))
            .toList();
    addresses.put(pod, address);
    String hosts =
        addresses.keySet().stream()
            .map(it -> addresses.get(it) + " " + it + ".nodes.semel.svc\n")
            .collect(joining());
    Files.move(
        Files.writeString(folder.resolve("next"), hosts),
        folder.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
    running.put(pod, launch(pod, pods.get(pod), arguments));
  }

  private String admin(String... arguments) throws Exception {
    JsonNode spec = resources.get("Deployment/admin").at("/spec/template/spec");
    try (JavaProcess semel = launch("admin", spec, List.of(arguments))) {
      assertThat(semel.process().waitFor()).as("%s", semel.output()).isZero();
      return semel.output();
    }
  }

  private JavaProcess launch(String pod, JsonNode spec, List<String> given) throws IOException {
    Path root = folder.resolve(pod);
    for (JsonNode mount : spec.at("/containers/0/volumeMounts")) {
      Path target = Files.createDirectories(Path.of(root + mount.get("mountPath").asText()));
      for (JsonNode volume : spec.get("volumes")) {
        if (volume.get("name").equals(mount.get("name"))) {
          fill(target, volume);
        }
      }
    }
    List<String> options = new ArrayList<>(JavaProcess.LIGHT_OPTIONS);
    options.add("-Djdk.net.hosts.file=" + folder.resolve("hosts"));
    spec.at("/containers/0/env")
        .findValuesAsText("value")
        .forEach(it -> options.addAll(List.of(it.split(" "))));
    String config =
        Files.readString(Program.CHECKOUT.resolve("packaging/Dockerfile"))
            .replaceAll("(?s).*SEMEL_CONFIG=(\\S+).*", "$1");
    List<String> arguments = new ArrayList<>(given);
    arguments.add("--config=" + root + config);
    return new JavaProcess(options, Semel.class, arguments, folder.resolve(pod + ".log"));
  }

  private void fill(Path target, JsonNode volume) throws IOException {
    for (JsonNode source : volume.findValues("configMap")) {
      for (var file :
          resources.get("ConfigMap/" + source.get("name").asText()).get("data").properties()) {
        Files.writeString(target.resolve(file.getKey()), file.getValue().asText());
      }
    }
    for (JsonNode source : volume.findValues("secret")) {
      for (var file :
          resources.get("Secret/" + source.get("name").asText()).get("data").properties()) {
        Files.write(
            target.resolve(file.getKey()),
            Base64.getMimeDecoder().decode(file.getValue().asText()));
      }
    }
  }

  private void awaitAll(String kind) {
    for (String pod : pods.keySet()) {
      await().atMost(LocalCluster.PATIENCE).until(() -> probe(pod, kind), "200"::equals);
    }
  }

  /** As a kubelet does, it calls the pod's address, and checks no certificate. */
  private String probe(String pod, String kind) throws Exception {
    JsonNode get = pods.get(pod).at("/containers/0/" + kind + "/httpGet");
    String url =
        get.get("scheme").asText()
            + "://"
            + addresses.get(pod)
            + ":"
            + port
            + get.get("path").asText();
    return Program.run(
        folder,
        "bash",
        "-c",
        "curl -sk -m 5 --noproxy '*' -o /dev/null -w '%{http_code}' \"$0\" || true",
        url);
  }
}
