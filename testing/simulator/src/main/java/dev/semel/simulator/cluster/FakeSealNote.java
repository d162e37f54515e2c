package dev.semel.simulator.cluster;

import dev.semel.host.port.SealNote;

/** A machine's note of a take-over, which outlasts its processes. */
final class FakeSealNote implements SealNote {
  private boolean written;

  @Override
  public boolean exists() {
    return written;
  }

  @Override
  public void write() {
    written = true;
  }
}
