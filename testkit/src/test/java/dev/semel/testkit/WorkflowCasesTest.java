package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@code workflow-cases.txt} and {@code workflow-deployments.txt}, as the TypeScript package's
 * tests do.
 */
class WorkflowCasesTest {
  private static final int SHUFFLES = 5;

  /** As many as an order of {@code workflow-deployments.txt} takes, if it is retried twice. */
  private static final int STEPS = 16;

  private static final Set<String> ENDS = Set.of("done", "cancelled", "stuck");

  /** One key, and the steps that a case can take on it. */
  private static final class Order {
    final List<String> made = new ArrayList<>();
    final Random random;
    final Sandbox shop;

    Order(long seed) {
      random = new Random(seed);
      shop = new Sandbox(new StagedShop(List.of(), random), "bank");
    }

    void take(String step) {
      List<String> words = List.of(step.split(" ", -1));
      List<String> rest = words.subList(1, words.size());
      switch (words.getFirst()) {
        case "deploy" -> shop.deploy(new StagedShop(rest, random));
        case "place" -> shop.command("k", "place", new StagedShop.Basket(rest));
        case "give" -> shop.command("k", "give-" + rest.getFirst(), true);
        case "enter" -> shop.command("k", "enter", quoted(rest.getFirst()));
        case "time-out" -> shop.advance(Duration.ofDays(2));
        case "ok" -> rest.forEach(path -> succeed(call(path)));
        case "refuse" -> rest.forEach(path -> call(path).refuse(402));
        case "settle" -> shop.settle(this::succeed);
        case "made" -> assertThat(undos()).isEqualTo(rest);
        case "old" -> {
          byte[] progress = shop.query("k", "progress").as(byte[].class);
          take(String.join(" ", rest));
          shop.command("k", "rewind", progress);
        }
        default -> shop.command("k", step, "0");
      }
    }

    void succeed(Call call) {
      String path = call.path().substring(1);
      call.succeed(200, quoted(path));
      made.add(path);
    }

    Call call(String path) {
      return shop.calls().stream()
          .filter(it -> it.path().equals("/" + path))
          .findFirst()
          .orElseThrow(() -> new AssertionError(path + " is not open in " + this));
    }

    String state() {
      return shop.query("k", "state").as(String.class);
    }

    List<String> open() {
      return shop.calls().stream().map(it -> it.path().substring(1)).sorted().toList();
    }

    List<String> undos() {
      return made.stream().filter(it -> it.startsWith("un")).sorted().toList();
    }

    @Override
    public String toString() {
      return (state() + " " + String.join(" ", open())).strip();
    }

    static String quoted(String text) {
      return '"' + text + '"';
    }
  }

  static Stream<Arguments> cases() throws IOException {
    return Stream.of(read("/workflow-cases.txt").split("\n\n= ", -1))
        .skip(1)
        .map(text -> text.lines().toList())
        .map(lines -> Arguments.of(lines.getFirst(), lines.subList(1, lines.size())));
  }

  static Stream<Arguments> deployments() throws IOException {
    List<String> all =
        read("/workflow-deployments.txt").lines().filter(it -> it.matches("[a-z].*")).toList();
    return all.stream().skip(1).map(changed -> Arguments.of(all.getFirst(), changed));
  }

  private static String read(String resource) throws IOException {
    try (InputStream in = WorkflowCasesTest.class.getResourceAsStream(resource)) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("cases")
  void aCaseHolds(String title, List<String> lines) {
    for (int seed = 0; seed < SHUFFLES; seed++) {
      Order order = new Order(seed);
      for (String line : lines) {
        String[] sides = line.split(" -> ", -1);
        String expected = sides.length == 1 ? "" : sides[1];
        if (expected.equals("409")) {
          assertThatThrownBy(() -> order.take(sides[0]), "%s: %s", title, line)
              .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.status()).isEqualTo(409));
        } else if (expected.startsWith("fails ")) {
          assertThatThrownBy(() -> order.take(sides[0]), "%s: %s", title, line)
              .isInstanceOf(IllegalStateException.class)
              .hasMessageContaining(expected.substring("fails ".length()));
        } else {
          order.take(sides[0]);
          if (!expected.isEmpty()) {
            assertThat(order.toString()).as("%s: %s", title, line).isEqualTo(expected);
          }
        }
      }
    }
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("deployments")
  void aDeploymentAtAnyStepLetsNothingActTwiceOrBeLeftOut(String first, String changed) {
    Set<String> ends = new HashSet<>();
    for (int deployAt = 0; deployAt < STEPS; deployAt++) {
      for (int rollBackAt = deployAt + 1; rollBackAt <= STEPS; rollBackAt++) {
        for (String refused : List.of("capture pay/b", "take/b", "pack")) {
          Order order = new Order(deployAt * STEPS + rollBackAt);
          finish(order, List.of(first, changed), deployAt, rollBackAt, refused);
          check(order, changed, "steps %d and %d".formatted(deployAt, rollBackAt));
          ends.add(order.state());
        }
      }
    }
    assertThat(ends).contains("done", "cancelled");
  }

  /** If one version fails a run, the other must be able to go on. */
  private static void finish(
      Order order, List<String> versions, int deployAt, int rollBackAt, String refused) {
    List<String> toRefuse = new ArrayList<>(List.of(refused.split(" ", -1)));
    int version = deployAt == 0 ? 1 : 0;
    for (int step = 0; !ENDS.contains(order.state()); step++) {
      assertThat(step).isLessThan(3 * STEPS);
      version = step == deployAt ? 1 : step == rollBackAt ? 0 : version;
      order.take("deploy " + versions.get(version));
      String next = nextStep(order, toRefuse);
      try {
        order.take(next);
      } catch (IllegalStateException | IllegalArgumentException doesNotFit) {
        version = 1 - version;
        order.take("deploy " + versions.get(version));
        order.take(next);
      }
    }
  }

  private static String nextStep(Order order, List<String> toRefuse) {
    List<String> open = order.open();
    if (!open.isEmpty()) {
      String path = open.get(order.random.nextInt(open.size()));
      return (toRefuse.remove(path.replace("2", "")) ? "refuse " : "ok ") + path;
    }
    return switch (order.state()) {
      case "new" -> "place a b c";
      case "declined", "unpaid" -> "retry";
      default -> "give " + order.state();
    };
  }

  private static void check(Order order, String changed, String when) {
    List<String> made = order.made.stream().map(it -> it.replace("2", "")).toList();
    assertThat(made).as(when).doesNotHaveDuplicates().doesNotContain("wrong");
    List<String> undone =
        made.stream().filter(it -> it.startsWith("un")).map(it -> it.substring(2)).toList();
    assertThat(made).as(when).containsAll(undone);
    if (order.state().equals("done")) {
      assertThat(undone).as(when).isEmpty();
      assertThat(made)
          .as(when)
          .contains("hold", "take/b", "take/c", "pack", "capture", "pay/b", "pay/c");
      assertThat(changed.contains("-a") || made.containsAll(List.of("take/a", "pay/a")))
          .as(when)
          .isTrue();
    } else if (order.state().equals("cancelled")) {
      assertThat(made).as(when).hasSize(2 * undone.size());
    }
  }
}
