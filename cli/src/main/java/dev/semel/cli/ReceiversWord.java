package dev.semel.cli;

import dev.semel.format.destination.Hold;
import dev.semel.server.admin.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * What fenced receivers say of an archive that was restored as complete. One that has seen more of
 * any group shows that every group may lack calls, those to third parties too.
 */
final class ReceiversWord {
  private static final Duration POLL = Duration.ofMillis(200);

  /** Together they outlast the longest lease of the old cluster. */
  private static final int POLLS = 200;

  private ReceiversWord() {}

  /** Returns once no receiver has yet to answer, and throws if one has contradicted the archive. */
  static void await(GroupRequests primaries, boolean withoutSilent)
      throws IOException, InterruptedException {
    for (int poll = 0; ; poll++) {
      ClusterStatus status = primaries.latestStatus();

      List<String> ahead =
          DestinationText.names(
              status,
              it ->
                  Hold.RECEIVER_CONFIRMS.equals(it.hold())
                      && String.valueOf(it.alarm()).contains("--incomplete"));
      List<String> silent =
          DestinationText.names(
              status,
              it ->
                  Hold.RECEIVER_CONFIRMS.equals(it.hold())
                      && !it.undeclared()
                      && (it.fencedView() < 0 || !status.serving()));
      if (!ahead.isEmpty()) {
        throw new IllegalArgumentException(
            "the receivers "
                + ahead
                + " have taken effects that the archive lacked, so other calls could act twice; stop this cluster, and restore again with --incomplete");
      } else if (silent.isEmpty() || withoutSilent) {
        return;
      } else if (poll == POLLS) {
        throw new IOException(
            "the receivers "
                + silent
                + " have not told every group whether the archive was complete; try again when they and all groups are up, or add --without-receivers");
      }
      Thread.sleep(POLL);
    }
  }
}
