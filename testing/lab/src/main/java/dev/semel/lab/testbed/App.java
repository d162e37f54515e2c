package dev.semel.lab.testbed;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Which of the two Larkfields the nodes run. */
public enum App {
  /** The one on the lab's class path, which writes its JSON and its records by hand. */
  TUNED,
  /** The one that is written as a user would write it, and loaded from a jar. */
  PLAIN;

  /** The launcher sets this to the jar of the plain application. */
  private static final String JAR_PROPERTY = "larkfield.plain-jar";

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Top-level lines for the cluster file. */
  List<String> clusterSettings() {
    if (this == TUNED) {
      return List.of();
    }
    String jar = System.getProperty(JAR_PROPERTY);
    if (jar == null) {
      throw new IllegalArgumentException("--app plain needs -D" + JAR_PROPERTY + "=JAR");
    }
    return List.of("applications = ['" + jar + "']");
  }

  /** The two have the same name, so a node that loads the jar must not find the other. */
  List<String> nodeOptions() {
    if (this == TUNED) {
      return List.of();
    }
    return List.of(
        "-cp",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(it -> !String.valueOf(Path.of(it).getFileName()).startsWith("semel-larkfield-"))
            .collect(joining(File.pathSeparator)));
  }
}
