package dev.semel.simulator.restore;

import dev.semel.backup.layout.HeldOps;
import dev.semel.format.Attachment;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Does what {@code semel backup detach} and {@code attach} do, until every group has answered. */
record Detachments(World world, RestoreRun run) {
  /** If the archive cannot record it, the cluster file gets a new line. */
  void detach() {
    run.losses.openGate();
    Map<Integer, Long> answers = new TreeMap<>();
    var _ = askTheRest(new GroupRequest.SetDetached(true, false, ""), answers);
    for (int poll = 0; poll < 8 && answers.size() < groups(); poll++) {
      run.loadCalmly(1);
    }
    if (answers.size() < groups()) {
      String line =
          run.histories().getLast()
              + "-"
              + Long.toHexString(world.prng().nextLong())
              + Attachment.LOGGED_NAME_SUFFIX;
      run.detachedLine = line;
      world.reached(Rare.DETACHMENT_NOTED_IN_THE_FILE);
      var _ = askAll(new GroupRequest.SetDetached(true, true, line));
    }
  }

  void attach() {
    String history = run.histories().getLast();
    String line =
        run.detachedLine != null && run.detachedLine.startsWith(history) ? run.detachedLine : "";
    try {
      HeldOps held = HeldOps.read(run.archive.direct().history(history), groups());
      List<Long> ops = askAll(new GroupRequest.SetDetached(false, false, line));
      if (!line.isEmpty()) {
        held.endDetachment(line, ops);
      }
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  /** Returns the op at which each group has answered. */
  private List<Long> askAll(GroupRequest request) {
    Map<Integer, Long> answers = new TreeMap<>();
    run.await("every group answers " + request, () -> askTheRest(request, answers));
    return List.copyOf(answers.values());
  }

  private List<Integer> askTheRest(GroupRequest request, Map<Integer, Long> answers) {
    List<Integer> rest =
        IntStream.range(0, groups()).boxed().filter(it -> !answers.containsKey(it)).toList();
    for (int group : rest) {
      run.cluster()
          .askPrimaries(
              group,
              request,
              reply -> {
                if (reply instanceof GroupReply.Effects done) {
                  answers.put(group, done.op());
                }
              });
    }
    return rest;
  }

  private int groups() {
    return run.cluster().shape().groups();
  }
}
