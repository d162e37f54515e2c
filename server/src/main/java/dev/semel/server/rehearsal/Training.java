package dev.semel.server.rehearsal;

import dev.semel.server.apps.Applications;
import dev.semel.server.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Rehearses in a JVM of its own, which writes the JDK's ahead-of-time cache as it exits. */
final class Training {
  private Training() {}

  static void main(String[] args) throws Exception {
    ClusterFile file = ClusterFile.read(Path.of(args[0]));
    try (Applications jars = new Applications(_ -> {})) {
      file.applications().forEach(jar -> jars.preloader().add(jars.load("training", jar)));
      jars.preloader().want(false);
      var _ = Rehearsal.play(file, Files.createTempDirectory("semel-training"));
    }
  }
}
