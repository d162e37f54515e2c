package dev.semel.primary.state;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;

/** The answers of a primary that has lost its majority or its view. */
public final class ViewFailures {
  public static final GroupReply NOT_PRIMARY =
      new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN);

  public static final GroupReply NO_MAJORITY =
      new GroupReply.Failure(
          Problem.NO_MAJORITY, "the primary cannot reach a majority of its group");

  public static final GroupReply IN_DOUBT =
      new GroupReply.Failure(
          Problem.NO_MAJORITY,
          "the primary lost its majority or its view before the request committed",
          true);

  /** For the request whose own run has ended the view, as by finding the store damaged. */
  public static final GroupReply FAILED =
      new GroupReply.Failure(
          Problem.NO_MAJORITY, "the primary failed while it ran the request", true);

  private ViewFailures() {}
}
