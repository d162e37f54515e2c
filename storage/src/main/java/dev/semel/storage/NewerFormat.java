package dev.semel.storage;

import java.io.IOException;

/** The data is intact, but a later release wrote it. The node stops and leaves it as it is. */
public final class NewerFormat extends IOException {
  private static final long serialVersionUID = 1;

  public NewerFormat(String what, int found, int supported) {
    super(
        what
            + " has format version "
            + found
            + ", but this release of Semel reads only up to version "
            + supported
            + "; start the node with the newer release");
  }
}
