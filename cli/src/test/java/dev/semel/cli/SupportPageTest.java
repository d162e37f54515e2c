package dev.semel.cli;

import static dev.semel.cli.testing.Browser.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.testing.Browser;
import dev.semel.server.security.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;

/** What support does on the status page, in a real browser and with a token that only shows. */
@Tag("external")
class SupportPageTest extends BazaarTest {
  private static final String KEY = "<img src=x onerror=document.title=1>&amp;\n</td>";

  @Test
  void supportListsAStateReadsATimelineAndSeesRefusedWork() throws Exception {
    run(KEY, "move", "failed").join();
    run(KEY, "capture", "").join();
    eventually(
        () -> assertThat(asSupport("key", "history", "bazaar", KEY).path("runs")).hasSize(5));
    run(KEY, "move", "<i>odd</i>").join();
    run(KEY, "move", "held").join();
    run(KEY, "nag", "").join();
    Thread.sleep(20);
    IntStream.range(0, 120)
        .mapToObj(it -> run("order-" + it, "move", "held"))
        .toList()
        .forEach(CompletableFuture::join);
    eventually(() -> assertThat(keysIn("held")).hasSize(121));
    Credentials files = cluster.file().credentials();

    ChromeDriver page = Browser.open();
    try {
      page.get(cluster.urls().getFirst() + "/");
      eventually(() -> assertThat(text(page, "#summary")).contains("asks for a token"));
      page.findElement(By.id("token")).sendKeys(files.namedTokens("support").getFirst() + "\n");
      eventually(() -> assertThat(text(page, "#advice")).contains("Refused messages", ": 1."));

      page.findElement(By.id("list-app")).sendKeys("bazaar");
      page.findElement(By.id("state")).sendKeys("held\n");
      eventually(() -> assertThat(page.findElements(By.cssSelector("#listed .link"))).hasSize(100));
      page.findElement(By.cssSelector("#listed .more")).click();
      eventually(() -> assertThat(page.findElements(By.cssSelector("#listed .link"))).hasSize(121));
      assertThat(page.findElement(By.cssSelector("#listed .more")).isDisplayed()).isFalse();

      page.findElement(By.cssSelector("#listed .link")).click();
      eventually(
          () ->
              assertThat(text(page, "#found"))
                  .containsSubsequence(
                      "order -> failed", "/captures", "captured", ANSWER, "order -> <i>odd</i>")
                  .contains("sends capture to bazaar/<img src=x", "refused")
                  .doesNotContain("~h/"));

      page.findElement(By.id("list-stuck")).click();
      eventually(() -> assertThat(text(page, "#stuck")).contains("support token lacks the right"));
      page.findElement(By.id("operator-token")).sendKeys(files.namedTokens("ann").getFirst());
      page.findElement(By.id("list-stuck")).click();
      eventually(
          () -> assertThat(text(page, "#stuck")).contains("bazaar/<img", "the order is held"));

      assertThat(page.findElements(By.cssSelector("main :is(img, b, i)"))).isEmpty();
      assertThat(page.getTitle()).startsWith("Semel cluster ");
      Files.write(Path.of("target/support-page.png"), page.getScreenshotAs(OutputType.BYTES));
    } finally {
      page.quit();
    }
  }
}
