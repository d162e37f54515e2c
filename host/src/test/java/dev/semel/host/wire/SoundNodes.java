package dev.semel.host.wire;

import java.util.List;

/** Builds the reports of nodes that are well, warm and idle. */
public final class SoundNodes {
  private SoundNodes() {}

  public static NodeHealth health(int featureLevel, TransferTarget... targets) {
    return new NodeHealth(
        0,
        0,
        0,
        false,
        true,
        true,
        true,
        false,
        false,
        featureLevel,
        NodeLoad.NONE,
        List.of(targets),
        List.of(),
        NodeHealth.UNKNOWN.disk(),
        false);
  }
}
