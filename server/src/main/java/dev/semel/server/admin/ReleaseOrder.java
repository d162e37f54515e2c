package dev.semel.server.admin;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.api.Problem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks to release, and has given their word on.
 *
 * @param destination null for all
 */
public record ReleaseOrder(
    @Nullable String destination,
    boolean addressesChecked,
    boolean retriesOver,
    boolean withoutReceivers) {
  boolean covers(DestinationReport report) {
    return destination == null || destination.equals(report.name());
  }

  /**
   * Raises a {@link Problem} unless these reports allow the release.
   *
   * @param allSeen whether there is one of every group
   */
  public void check(List<PrimaryReport> primaries, boolean allSeen) {
    List<String> unchecked =
        ClusterStatus.destinationsWhere(
            primaries,
            it ->
                covers(it)
                    && String.valueOf(it.hold()).startsWith(Hold.ADDRESS_UNCHECKED)
                    && it.kind() == DestinationKind.IDEMPOTENCY_KEY);
    if (!unchecked.isEmpty() && !addressesChecked) {
      throw Problem.CONFLICT.raise(
          "the archive was incomplete, and a key protects an effect only at one address. Give "
              + unchecked
              + " the url and account that the old cluster used last, and then add --addresses-checked (over HTTP, addresses-checked=true)");
    }
    if (!retriesOver
        && !ClusterStatus.destinationsWhere(
                primaries,
                it -> covers(it) && String.valueOf(it.hold()).startsWith(Hold.INCOMPLETE))
            .isEmpty()) {
      throw Problem.CONFLICT.raise(
          "the archive was incomplete, and after a release the retry of a lost command counts as new and can act again. Wait until clients and webhooks' senders have finished their retries, and then add --retries-over (over HTTP, retries-over=true)");
    }
    List<String> ahead =
        ClusterStatus.destinationsWhere(
            primaries,
            it ->
                Hold.RECEIVER_CONFIRMS.equals(it.hold())
                    && String.valueOf(it.alarm()).contains("--incomplete"));
    if (!ahead.isEmpty()) {
      throw Problem.CONFLICT.raise(
          "the receivers "
              + ahead
              + " have taken effects that the archive lacked, so other calls could act twice; stop this cluster, and restore again with --incomplete");
    }
    List<String> silent =
        ClusterStatus.destinationsWhere(
            primaries,
            it ->
                Hold.RECEIVER_CONFIRMS.equals(it.hold())
                    && !it.undeclared()
                    && (it.fencedView() < 0 || !allSeen));
    if (!silent.isEmpty() && !withoutReceivers) {
      throw Problem.NOT_READY.raise(
          "the receivers "
              + silent
              + " have not told every group whether the archive was complete; try again when they and all groups are up, or add --without-receivers (over HTTP, without-receivers=true)");
    }
  }
}
