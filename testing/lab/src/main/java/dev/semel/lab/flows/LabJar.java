package dev.semel.lab.flows;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.lab.testbed.App;
import dev.semel.lab.testbed.Setup;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Packs one of the lab's applications, so that the nodes load it as they do a user's. */
final class LabJar {
  private LabJar() {}

  /** Has the nodes run an application that {@linkplain Extended extends} the plain Larkfield. */
  static void replaceLarkfield(Setup setup, Class<? extends Application> application) {
    if (setup.app != App.PLAIN) {
      throw new IllegalArgumentException("--app must be plain");
    }
    setup.jars = (larkfield, folder) -> List.of(extend(larkfield, folder, application));
  }

  static Path extend(Path larkfield, Path folder, Class<? extends Application> application)
      throws IOException {
    Path copy = Files.copy(larkfield, folder.resolve("extended.jar"), REPLACE_EXISTING);
    return write(copy, application, Extended.class);
  }

  /** Makes this class the jar's one application. A jar that exists keeps its other classes. */
  static Path write(Path jar, Class<? extends Application> application, Class<?>... helpers)
      throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(jar, Map.of("create", true))) {
      for (Class<?> type :
          Stream.concat(Stream.of(application.getNestMembers()), Stream.of(helpers)).toList()) {
        Path entry = zip.getPath("/" + type.getName().replace('.', '/') + ".class");
        Files.createDirectories(requireNonNull(entry.getParent()));
        try (InputStream in = requireNonNull(type.getResourceAsStream(entry.toString()))) {
          Files.copy(in, entry);
        }
      }
      Path services = Files.createDirectories(zip.getPath("/META-INF/services"));
      Files.writeString(services.resolve(Application.class.getName()), application.getName());
    }
    return jar;
  }
}
