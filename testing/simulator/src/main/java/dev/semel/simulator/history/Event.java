package dev.semel.simulator.history;

import dev.semel.format.Deployment;
import dev.semel.format.Range;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import dev.semel.simulator.world.GroupImage;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that a checker may care about. Each is reported in the step in which it happens. */
public sealed interface Event {
  /** A replica has learnt that an entry is committed. */
  record Learnt(int node, int group, Entry entry) implements Event {
    @Override
    public String toString() {
      return "node %d group %d commits op %d view %x %s"
          .formatted(node, group, entry.op(), entry.view(), entry.kind());
    }
  }

  /** A node's store has moved a group to a checkpoint, its own or a snapshot's. */
  record Stored(int node, int group, Checkpoint checkpoint, GroupImage image, boolean snapshot)
      implements Event {
    @Override
    public String toString() {
      return "node "
          + node
          + " group "
          + group
          + (snapshot ? " installs " : " stores ")
          + checkpoint;
    }
  }

  /** A replica whose disk is intact has sent a message. The trace shows it when it arrives. */
  record MessageSent(Member member, int group, Message message) implements Event {}

  /** A decision is in a committed entry. */
  record Committed(Decision decision) implements Event {}

  /** A node has been handed a request. */
  record Asked(Attempt attempt) implements Event {}

  /** A node has answered. {@code decision} is the one that a handler's reply names. */
  record Answered(Attempt attempt, GroupReply reply, @Nullable Decision decision)
      implements Event {}

  /** The Java client has been given a call. */
  record Called(ClientCall call) implements Event {}

  /** The Java client has ended a call with the reply that names this decision. */
  record CallAnswered(ClientCall call, Decision decision) implements Event {}

  /** The Java client has ended a call without an answer from the application. */
  record CallFailed(ClientCall call, String why, boolean maybeApplied) implements Event {}

  /** An operator has been told that a proposed cluster map is in force. */
  record MapAccepted(ClusterMap map) implements Event {}

  /** An operator has been told that a deployment is committed. */
  record Deployed(Deployment deployment) implements Event {}

  /** A node has written a cluster map to its disk. */
  record MapStored(int node, ClusterMap map) implements Event {}

  /** A node has deleted the files that it had set aside. */
  record OldFilesDeleted(int node) implements Event {}

  /** A process has ended, and its unanswered requests with it. */
  record Ended(int node) implements Event {}

  /** A run of a handler, such as "command extend of chain", has been left behind. */
  record LeftBehind(String handler, String key) implements Event {}

  /** The command of a timer has thrown. */
  record TimerThrew(Decision scheduledBy) implements Event {}

  /** A process is frozen. */
  record Paused(int node, long untilNanos) implements Event {}

  /** A node is cut off from every other, until then at least. */
  record Isolated(int node, long untilNanos) implements Event {}

  /** A primary has handed an effect to its sender. */
  record Sent(ObservedCall call) implements Event {}

  /** A sender writes the first byte of a call of any kind. */
  record Begun(ObservedCall call) implements Event {}

  /** A primary has handed a report of closed effects to its sender. */
  record ClosedReported(DestinationChannel channel, List<Range> ranges) implements Event {
    @Override
    public String toString() {
      return "group "
          + channel.group()
          + " tells "
          + channel.destination().name()
          + " of the closed "
          + ranges;
    }
  }

  /** A call has reached a fenced receiver, which decides in this step whether to take it. */
  record Arrived(ObservedCall call) implements Event {}

  /** A call to a third party has left its node, under this idempotency key. */
  record Written(ObservedCall call, String key) implements Event {}

  /** A service has irrevocably done or declined what a call asked. */
  record Acted(ObservedCall call, int status, boolean succeeded) implements Event {}

  /** A third party has refused one call as invalid, and will not remember that. */
  record Rejected(ObservedCall call, int status) implements Event {}

  /** A receiver has durably reserved a call's effect. */
  record Reserved(ObservedCall call) implements Event {}

  /** A receiver's store has been copied. */
  record BackedUp(Provider provider) implements Event {}

  /** A receiver has been put back from a backup, which undoes what it did for these calls. */
  record Restored(Provider provider, List<ObservedCall> lost) implements Event {}

  /** A fenced service has decided a call in this view, and has made that durable. */
  record Admitted(Provider provider, int group, long view, long arrivedNanos) implements Event {}

  /** An operator asks for a change to an effect, which the primary may refuse. */
  record Deciding(int intent, GroupRequest.EffectChange change) implements Event {}

  /** A node's status shows a view. */
  record Shown(int group, long view) implements Event {}

  /** A node's status shows that a destination is halted. */
  record Alarmed(Provider provider, int group, String why) implements Event {}

  /** A machine's wall clock is wrong from now on. */
  record ClockJumped(int node, long errorMillis) implements Event {}

  /** A handler has given an effect a deadline, in a decision that may never commit. */
  record DeadlineSet(int intent, long wallMillis) implements Event {}
}
