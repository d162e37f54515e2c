package dev.semel.cli.upgrade;

import dev.semel.cli.terminal.Columns;
import java.util.ArrayList;
import java.util.List;

/**
 * What a check has found. Its components are the fields of the JSON.
 *
 * @param mend what this build will refuse or hold
 * @param review what it changes, but which harms only a use that the check cannot see
 * @param unchecked the checks that failed, and that another run may finish
 * @param beyondReach what no run can check
 */
public record UpgradeReport(
    List<String> mend, List<String> review, List<String> unchecked, List<String> beyondReach) {
  public UpgradeReport() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public boolean isClear(boolean isReviewed) {
    return mend.isEmpty() && unchecked.isEmpty() && (isReviewed || review.isEmpty());
  }

  public String text(boolean isReviewed) {
    return section("To mend before the upgrade", mend)
        + section("To review", review)
        + section("Not checked in this run", unchecked)
        + section("This command cannot check", beyondReach)
        + verdict(isReviewed);
  }

  private String verdict(boolean isReviewed) {
    if (isClear(isReviewed)) {
      return "Nothing was found that needs mending.";
    }
    return isClear(true)
        ? "Review those points, and then run this again with --reviewed."
        : "Not ready: %d to mend, %d to review, %d not checked."
            .formatted(mend.size(), review.size(), unchecked.size());
  }

  private static String section(String title, List<String> lines) {
    StringBuilder text = new StringBuilder();
    lines.forEach(it -> text.append("- ").append(Columns.plain(it)).append('\n'));
    return lines.isEmpty() ? "" : title + ":\n" + text + "\n";
  }
}
