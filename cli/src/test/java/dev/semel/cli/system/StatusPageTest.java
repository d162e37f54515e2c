package dev.semel.cli.system;

import static dev.semel.cli.testing.Browser.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.cli.testing.Browser;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.map.MapChanges;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;

/** The status page in a real browser. */
@Tag("external")
class StatusPageTest extends OnHarness {
  @Test
  void thePageAsksForATokenThenFollowsTheCluster() throws Exception {
    int node = 1;
    int victim = 2;
    leaveAllGroupsTo(3, List.of(node, victim));
    nodes.emit("%3Ci%3Ezo%C3%AB%2F1", "it", "/lost");
    ChromeDriver page = Browser.open();
    try {
      page.get(nodes.url(node) + "/");
      eventually(() -> assertThat(text(page, "#summary")).contains("asks for a token"));
      page.findElement(By.id("token")).sendKeys("wrong\n");
      eventually(() -> assertThat(text(page, "#warnings")).contains("does not accept"));
      page.findElement(By.id("token")).clear();
      page.findElement(By.id("token"))
          .sendKeys(nodes.credentials.monitorTokens().getFirst() + "\n");

      eventually(() -> assertThat(text(page, "#destinations")).contains("at-most-once\t1\t0\t1"));
      assertThat(page.getTitle()).startsWith("Semel cluster ");
      assertThat(text(page, "#advice")).contains("Unknown effects: 1");
      findTheUnknownEffect(page);
      assertThat(page.findElements(By.cssSelector("#nodes .primary"))).hasSize(Harness.GROUPS);
      eventually(
          () -> {
            nodes.get(node, "/v1/apps/outbox/lost/version");
            assertThat(text(page, "#figures")).containsPattern("Queries/s\\s+[1-9]");
          });

      for (int i = 0; i < 10; i++) {
        nodes.emit("lost", "again-" + i, "/lost");
      }
      eventually(() -> assertThat(text(page, "#destinations")).contains("the breaker is open"));

      nodes.cluster.node(victim).kill();
      eventually(() -> assertThat(text(page, "#advice")).contains("short of members: 4"));
      assertThat(page.findElements(By.cssSelector("#nodes .down"))).hasSize(Harness.GROUPS);
      Files.write(Path.of("target/status-page.png"), page.getScreenshotAs(OutputType.BYTES));
      nodes.cluster.node(node).kill();
      eventually(() -> assertThat(text(page, "#warnings")).contains("out of date"));
    } finally {
      page.quit();
    }
  }

  private void findTheUnknownEffect(ChromeDriver page) throws Exception {
    page.findElement(By.id("list-stuck")).click();
    eventually(
        () ->
            assertThat(text(page, "#stuck"))
                .contains("the monitor token lacks the right \"show *\""));
    page.findElement(By.id("operator-token")).sendKeys(nodes.credentials.operatorToken());
    page.findElement(By.id("list-stuck")).click();
    eventually(() -> assertThat(text(page, "#stuck")).contains("outbox/<i>zoë/1"));

    page.findElement(By.cssSelector("#stuck .link")).click();
    eventually(
        () ->
            assertThat(text(page, "#found"))
                .contains("sms/lost", "<b>no</b> luck with Bearer ***", "pending"));
    page.findElement(By.id("key")).sendKeys("2\n");
    eventually(() -> assertThat(text(page, "#found")).contains("Nothing was found"));
    page.findElement(By.cssSelector("#stuck .link")).click();
  }

  /** The page must count the backlogs of groups that its own node does not lead. */
  private void leaveAllGroupsTo(int node, List<Integer> others) throws Exception {
    try (ClusterAdmin operator = new ClusterAdmin(nodes.cluster.file())) {
      operator.change(map -> MapChanges.drain(map, others, true));
    }
    nodes.cluster.await(
        clusterStatus -> clusterStatus.healthy() && clusterStatus.ledBy(node) == Harness.GROUPS);
  }
}
