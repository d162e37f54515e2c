package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EarlySignalTest {
  record Scan(String by, String where) {}

  record ShortScan(String by) {}

  private record Depot<T>(String name, Class<T> scans, List<Object> heard) implements Application {
    @Override
    public void register(Registry app, Settings settings) {
      Signal<T> scan =
          Signal.declare(app, "scan", scans, Set.of(), (_, it) -> heard.add(it), _ -> {});
      app.command("scan", scans, scan::give);
      app.command(
          "await",
          byte[].class,
          (tx, _) -> {
            scan.await(tx, Duration.ofDays(1));
            return true;
          });
    }
  }

  @Test
  void aWaitTakesAKeptValueWhoseClassHasSinceLostAField() {
    List<Object> heard = new ArrayList<>();
    Sandbox depot = new Sandbox(new Depot<>("depot", Scan.class, heard));
    depot.command("k", "scan", new Scan("Ada", "door"));
    depot.deploy(new Depot<>("depot", ShortScan.class, heard));

    depot.command("k", "await", "0");
    depot.command("k", "await", "0");

    assertThat(heard).containsExactly(new ShortScan("Ada"));
  }
}
