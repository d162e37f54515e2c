package dev.semel.server.deploy;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Those of a node's jars that a restore needs. Its folder may also hold a refused deployment's.
 *
 * @param listed the cluster file's, which run until the first deployment has committed
 */
public record RunningJars(JarFiles files, List<Path> listed) {
  /** See {@link JarFiles#putInto}. */
  public Map<String, String> putInto(ArchivedHistory history) throws IOException {
    Deployment last = files.deployment();
    List<Jar> jars = new ArrayList<>(last.jars());
    jars.addAll(last.previous());
    for (Path path : listed) {
      if (last.number() == 0 && Files.isRegularFile(path)) {
        jars.add(JarFiles.describe(path));
      }
    }
    return put(jars, history);
  }

  /** Stores those of these jars that the node has. */
  public Map<String, String> put(List<Jar> jars, ArchivedHistory history) throws IOException {
    Map<String, String> digests = new TreeMap<>();
    for (Jar jar : jars) {
      Path file = files.pathOf(jar.sha256());
      if (Files.exists(file)) {
        if (!history.hasJar(jar.sha256())) {
          JarFiles.checkArchivable(Files.size(file));
          var _ = history.putJar(Files.readAllBytes(file));
        }
        digests.put(String.valueOf(file.getFileName()), history.nameOfJar(jar.sha256()));
      }
    }
    return digests;
  }
}
