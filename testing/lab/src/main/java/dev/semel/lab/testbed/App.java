package dev.semel.lab.testbed;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Which Larkfield the nodes run. They load each from a jar, as they do a user's. */
public enum App {
  /** The one that is written as a user would write it. */
  PLAIN("larkfield-plain"),
  /** The plain one, with a join for each pair of its steps. */
  JOINED("larkfield-joined"),
  /** The one that writes its JSON and its records by hand. */
  TUNED("larkfield");

  /** The launcher sets this to the folder in which it has built them. */
  private static final String EXAMPLES_PROPERTY = "larkfield.examples";

  private final String module;

  App(String module) {
    this.module = module;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Path jar() {
    String examples = System.getProperty(EXAMPLES_PROPERTY);
    if (examples == null) {
      throw new IllegalArgumentException("the lab needs -D" + EXAMPLES_PROPERTY + "=FOLDER");
    }
    return Path.of(examples, module, "target", "larkfield.jar");
  }

  /** JVM options that hide the tuned Larkfield, which the lab's tests have on their class path. */
  public static List<String> classPathWithoutLarkfield() {
    return List.of(
        "-cp",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(it -> !String.valueOf(Path.of(it).getFileName()).startsWith("semel-larkfield-"))
            .collect(joining(File.pathSeparator)));
  }
}
