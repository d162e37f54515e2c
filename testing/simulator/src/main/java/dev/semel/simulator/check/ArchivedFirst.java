package dev.semel.simulator.check;

import dev.semel.backup.read.GroupEnd;
import dev.semel.format.Attachment;
import dev.semel.format.Range;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.page.RecentEffects;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.check.CommittedLogs.Point;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.GroupImage;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Nothing leaves before it is archived: no effect, no report of closed ones, and no "done". */
public final class ArchivedFirst implements Checker {
  /** Reads the archive as a restore would. */
  public interface Ends {
    GroupEnd of(int group) throws IOException;
  }

  private final CommittedLogs logs;
  private final Ends ends;

  /** For each group, the last committed op at which it was detached, or 0. */
  private final long[] detachedOps;

  /** For each group, the committed entry that has made its effects wait again since then. */
  private final Map<Integer, Entry> attachments = new HashMap<>();

  /** The groups that an operator has asked to detach. */
  private final BitSet asked = new BitSet();

  /** Those whose detachment is in the cluster file, so that the archive need not show it. */
  private final BitSet noted = new BitSet();

  public ArchivedFirst(CommittedLogs logs, Ends ends) {
    this.logs = logs;
    this.ends = ends;
    detachedOps = new long[logs.groups()];
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Learnt(int _, int group, Entry entry) -> {
        GroupImage image = logs.of(group).get((int) entry.op()).image();
        Attachment attachment = Attachment.of(GroupMetadata.read(image).fields());
        // One entry may hold a detachment and its undoing, which leaves only its op.
        if (!attachment.holdsEffects() && attachment.op() == entry.op() && asked.get(group)) {
          detachedOps[group] = Math.max(detachedOps[group], entry.op());
        } else if (attachment.holdsEffects() && !isAttachedAgain(group)) {
          attachments.put(group, entry);
        }
      }
      case Event.Sent(ObservedCall call) ->
          check(
              call.id().group(),
              call.view(),
              attached -> call.view() < attached.view(),
              event,
              "a call",
              end -> explains(end, call));
      case Event.ClosedReported(DestinationChannel channel, List<Range> ranges) ->
          check(
              channel.group(),
              channel.view(),
              attached -> channel.view() < attached.view(),
              event,
              "a report of closed effects",
              end ->
                  openAt(end, channel.number())
                      .noneMatch(
                          open ->
                              ranges.stream()
                                      .anyMatch(
                                          range ->
                                              range.first() <= open.sequence()
                                                  && open.sequence() <= range.last())
                                  && !(open.row().progress() instanceof EffectProgress.Answered)));
      case Event.Answered(Attempt attempt, GroupReply.Effects done, var _)
          when attempt.request() instanceof GroupRequest.EffectChange change
              && !(change instanceof GroupRequest.RetryEffect) ->
          check(
              done.group(),
              done.view(),
              attached -> done.op() < attached.op(),
              event,
              "an operator's answer",
              end -> end.op() >= done.op());
      case Event.Asked(Attempt attempt)
          when attempt.request()
                  instanceof GroupRequest.SetDetached(boolean detached, boolean inFile, var _)
              && detached -> {
        asked.set(attempt.group());
        noted.set(attempt.group(), inFile || noted.get(attempt.group()));
      }
      default -> {}
    }
  }

  /** An archive that has gone on to a later view has all that this one has committed. */
  private static boolean explains(Point end, ObservedCall call) {
    return end.entryView() > call.view()
        || (end.entryView() == call.view()
            && openAt(end, call.id().destination())
                .anyMatch(
                    open ->
                        open.sequence() == call.id().sequence()
                            && (call.provider().isFenced()
                                || open.row().progress() instanceof EffectProgress.Marked)));
  }

  private static Stream<StoredEffect> openAt(Point point, int destination) {
    return point.image().rows().stream()
        .flatMap(row -> RecentEffects.pagesIn(row).stream())
        .filter(page -> page.destination() == destination)
        .flatMap(page -> page.effects().stream());
  }

  private boolean isAttachedAgain(int group) {
    Entry attached = attachments.get(group);
    return attached != null && attached.op() > detachedOps[group];
  }

  /**
   * A new primary cannot know how far its predecessor had archived, so it calls the archive
   * incomplete until that reaches its own view.
   */
  private boolean awaitsSuccessor(int group, long view, GroupEnd end) {
    List<Point> log = logs.of(group);
    return log.getLast().entryView() > view && log.get((int) end.op()).entryView() <= view;
  }

  /**
   * A primary calls the archive incomplete as it begins a detachment, and calls go on waiting until
   * the archive has that entry.
   */
  private boolean isDetaching(int group) {
    GroupImage image = logs.of(group).getLast().image();
    return Attachment.of(GroupMetadata.read(image).fields()).mode() == Attachment.Mode.DETACHING;
  }

  /** A detachment frees only what precedes the entry that ends it. */
  private void check(
      int group,
      long view,
      Predicate<Entry> precedes,
      Event event,
      String what,
      Predicate<Point> isCovered) {
    boolean isDetached =
        detachedOps[group] > 0
            && (!isAttachedAgain(group)
                || precedes.test(Objects.requireNonNull(attachments.get(group))));
    String rule = what + " waits for the archive";
    try {
      GroupEnd end = ends.of(group);
      boolean excused =
          isDetached && (!end.complete() || (noted.get(group) && end.op() < detachedOps[group]));
      if (!excused
          && !((end.complete() || awaitsSuccessor(group, view, end) || isDetaching(group))
              && isCovered.test(logs.of(group).get((int) end.op())))) {
        throw new Violation(
            rule,
            event
                + ", but the archive ends at op "
                + end.op()
                + (end.complete() ? "" : ", incomplete"));
      }
    } catch (IOException unrestorable) {
      if (!isDetached) {
        throw new Violation(rule, event + ", but " + unrestorable.getMessage());
      }
    }
  }
}
