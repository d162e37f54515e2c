package dev.semel.lab.chaos;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The scenarios by name. */
public final class Scenarios {
  private static final Map<String, Supplier<Scenario>> ALL = new LinkedHashMap<>();

  static {
    ALL.put("kill-two", KillTwo::new);
    ALL.put("power-cut", PowerCut::new);
    ALL.put("pause-primary", PausePrimary::new);
    ALL.put("unfenced-service", UnfencedService::new);
    ALL.put("split", Split::new);
    ALL.put("one-way", OneWay::new);
    ALL.put("in-doubt", InDoubt::new);
    ALL.put("slow-disk", SlowDisk::new);
    ALL.put("outage", Outage::new);
    ALL.put("rate-limited", () -> new RateLimited(0));
    ALL.put("slow-429s", () -> new RateLimited(1000));
    ALL.put("slow-providers", SlowProviders::new);
    ALL.put("long-outage", LongOutage::new);
    ALL.put("cold-drain", ColdDrain::new);
    ALL.put("empty-disk", () -> new BadDisk(List.of(DiskCorruption.EMPTIED)));
    ALL.put(
        "old-disk",
        () ->
            new BadDisk(
                List.of(
                    DiskCorruption.SAME_BOOT, DiskCorruption.EARLIER_BOOT, DiskCorruption.COPIED)));
    ALL.put(
        "damaged-disk",
        () -> new BadDisk(List.of(DiskCorruption.LOG_ROT, DiskCorruption.STORE_ROT)));
    ALL.put("full-disk", FullDisk::new);
    ALL.put("overload", Overload::new);
    ALL.put("starved-node", StarvedNode::new);
    ALL.put("away", Away::new);
    ALL.put("random", RandomMix::new);
    ALL.put("grow", Grow::new);
    ALL.put("rolling-restart", RollingRestart::new);
    ALL.put("upgrade", Upgrade::new);
    ALL.put("failover", Failover::new);
    ALL.put("zone-loss", ZoneLoss::new);
    ALL.put("restore", TotalLoss::new);
  }

  private Scenarios() {}

  /** The names, in the form that picocli lists. */
  public static final class Names implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return ALL.keySet().iterator();
    }
  }

  /** Fresh scenarios for one run, in the order given. */
  static Map<String, Scenario> named(List<String> names) {
    Map<String, Scenario> scenarios = new LinkedHashMap<>();
    for (String name : names) {
      Scenario scenario = named(name);
      if (names.size() > 1 && !scenario.sharesItsRun()) {
        throw new IllegalArgumentException(name + " needs a cluster of its own; run it alone");
      }
      scenarios.put(name, scenario);
    }
    return scenarios;
  }

  private static Scenario named(String name) {
    Supplier<Scenario> scenario = ALL.get(name);
    if (scenario == null) {
      throw new IllegalArgumentException(
          "there is no scenario '" + name + "'; choose from " + String.join(", ", ALL.keySet()));
    }
    return scenario.get();
  }
}
