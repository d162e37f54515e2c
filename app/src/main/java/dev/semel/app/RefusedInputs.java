package dev.semel.app;

import java.util.List;

/** Some of an application's commands take classes whose JSON could be read only by a guess. */
public final class RefusedInputs extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final transient List<String> faults;

  RefusedInputs(List<String> faults) {
    super(String.join("; ", faults));
    this.faults = List.copyOf(faults);
  }

  /** Each names the command, the place in its input and the cure. */
  public List<String> faults() {
    return faults;
  }
}
