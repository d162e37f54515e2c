package dev.semel.lab.flows;

import dev.semel.api.Application;
import dev.semel.lab.testbed.Setup;
import java.io.IOException;
import java.nio.file.Path;

/** What can be added to every order of the plain Larkfield, to measure its cost. */
public enum Tracked {
  HISTORY(TrackedLarkfield.WithHistory.class),
  LIST(TrackedLarkfield.WithList.class);

  private final Class<? extends Application> application;

  Tracked(Class<? extends Application> application) {
    this.application = application;
  }

  public void applyTo(Setup setup) {
    LabJar.replaceLarkfield(setup, application);
  }

  /** Writes a jar into the folder. */
  public Path jarFrom(Path larkfield, Path folder) throws IOException {
    return LabJar.extend(larkfield, folder, application);
  }
}
