package dev.semel.cli.testing;

import java.io.File;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A real Chromium, with no window. */
public final class Browser {
  private Browser() {}

  public static String text(ChromeDriver page, String selector) {
    return page.findElement(By.cssSelector(selector)).getDomProperty("innerText");
  }

  public static ChromeDriver open() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless", "--window-size=1280,1500", "--disable-gpu", "--disable-dev-shm-usage")
            .addArguments("--disable-quic", "--no-first-run", "--disable-sync")
            .addArguments("--disable-background-networking", "--disable-component-update");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(program + " is not on the PATH; see .ci/run"));
  }
}
