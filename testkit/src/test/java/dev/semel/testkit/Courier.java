package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Sends one value along every path on which Semel carries values between handlers. */
final class Courier implements Application {
  enum Way {
    RECORD,
    TIMER,
    MESSAGE,
    REPLY
  }

  private final Object value;
  private final Class<?> input;
  private Class<?> type;
  private final List<Object> arrived = new ArrayList<>();

  private Courier(Way way, Object value, Class<?> type) {
    this.input = way == Way.TIMER || way == Way.MESSAGE ? type : String.class;
    this.value = value;
    this.type = type;
  }

  /** What arrives, read as {@code type}. It is empty if the run that wrote the value has failed. */
  static Optional<Object> carry(Way way, Object value, Class<?> type) {
    Courier courier = new Courier(way, value, type);
    Sandbox semel = new Sandbox(courier);
    try {
      semel.command("ada", "start", way);
      if (way == Way.REPLY) {
        semel.deliverMessages();
      }
    } catch (IllegalArgumentException refusedByTheWriter) {
      return Optional.empty();
    }
    semel.deliverMessages();
    semel.advance(Duration.ofSeconds(2));
    assertThat(courier.arrived).hasSize(1);
    return Optional.of(courier.arrived.getFirst());
  }

  static void assertArrives(Way way, Object value) {
    assertThat(carry(way, value, value.getClass())).contains(value);
  }

  /**
   * Stores a value, has a run for each class read it and put it back, and returns the last read.
   */
  static Object rewrite(Object value, Class<?>... jars) {
    Courier courier = new Courier(Way.RECORD, value, value.getClass());
    Sandbox semel = new Sandbox(courier);
    semel.command("ada", "start", Way.RECORD);
    for (Class<?> jar : jars) {
      courier.type = jar;
      semel.command("ada", "rewrite", Way.RECORD);
    }
    return courier.arrived.getLast();
  }

  @Override
  public String name() {
    return "courier";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command("start", Way.class, this::start);
    registry.command("take", input, (_, got) -> arrived.add(got));
    registry.command(
        "rewrite",
        Way.class,
        (tx, way) -> {
          arrived.add(tx.get("value", type).orElseThrow());
          tx.put("value", arrived.getLast());
          return way;
        });
    registry.command("give", String.class, (_, _) -> value);
    registry.outcome("given", (_, outcome) -> arrived.add(outcome.body(type)));
  }

  private Object start(Transaction tx, Way way) {
    switch (way) {
      case RECORD -> {
        tx.put("value", value);
        arrived.add(tx.get("value", type).orElseThrow());
      }
      case TIMER -> tx.schedule("later", Duration.ofSeconds(1), "take", value);
      case MESSAGE -> tx.emit(Effect.send("courier", "bob", "take", value));
      case REPLY -> tx.emit(Effect.send("courier", "bob", "give", "").then("given"));
    }
    return way;
  }
}
