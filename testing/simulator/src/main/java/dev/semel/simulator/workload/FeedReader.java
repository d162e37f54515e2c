package dev.semel.simulator.workload;

import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.stream.IntStream;

/**
 * Follows each group's feed, at times slowly or afresh, and lists the records of keys that it
 * meets.
 */
public record FeedReader(World world, FakeClient client) {
  public void start() {
    IntStream.range(0, client.groups()).forEach(group -> read(group, ""));
  }

  private void read(int group, String cursor) {
    client.send(
        group,
        new GroupRequest.ReadChanges("", cursor),
        null,
        Integer.MAX_VALUE,
        reply -> onReply(group, reply));
  }

  private void onReply(int group, GroupReply reply) {
    Prng prng = world.prng();
    if (!(reply instanceof GroupReply.Changes page) || prng.chance(0.03)) {
      world.after(prng.millis(50, 500), () -> read(group, ""));
      return;
    }
    if (!page.records().isEmpty() && prng.chance(0.5)) {
      AppKey key = AppKey.parse(prng.pick(page.records()).rowKey());
      String name = AppKey.nameOf(prng.pick(page.records()).rowKey());
      GroupRequest list =
          new GroupRequest.ListRecords(
              AppKey.of(key.app(), key.key()),
              name.substring(0, Math.min(name.length(), prng.between(0, 1))),
              prng.nextBoolean() ? name : null,
              prng.oneOf(1, 5, 1000));
      client.send(group, list, null, 2, _ -> {});
    }
    boolean hurries = page.state() == GroupReply.Changes.State.COPYING && prng.chance(0.8);
    world.after(hurries ? 0 : prng.millis(20, 500), () -> read(group, page.cursor()));
  }
}
