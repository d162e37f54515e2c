package dev.semel.backup.layout;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Each group's highest op in a detached history's archive, perhaps of an abandoned log. */
public record HeldOps(ArchivedHistory history, List<Long> highest) {
  public static HeldOps read(ArchivedHistory history, int groups) throws IOException {
    long[] heldOps =
        history
            .forEachGroup(
                groups,
                group -> {
                  ArchivedCheckpoint latest = history.checkpoints(group).series().latest();
                  return latest == null ? 0L : latest.op();
                })
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
    for (StreamEnd end : history.streamEnds().values()) {
      for (Mark mark : end.marks()) {
        heldOps[mark.group()] = Math.max(heldOps[mark.group()], mark.commit());
      }
    }
    return new HeldOps(history, Arrays.stream(heldOps).boxed().toList());
  }

  /** Notes that a detachment counts only until the archive has passed both these ops and those. */
  public void endDetachment(String name, List<Long> attachedOps) throws IOException {
    List<Long> ops =
        IntStream.range(0, highest.size())
            .mapToObj(group -> Math.max(attachedOps.get(group), highest.get(group) + 1))
            .toList();
    history.note(name, new Shortfall("it had not caught up after a detachment", ops));
  }
}
