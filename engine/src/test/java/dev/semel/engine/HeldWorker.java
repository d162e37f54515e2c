package dev.semel.engine;

import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A worker that keeps each question until the test answers it. */
final class HeldWorker implements Worker {
  record Asked(Question question, Consumer<Reply> then) {
    void ran(List<String> read, Function<Transaction, Object> decide) {
      then.accept(new Ran(read, List.of(), List.of(), decide));
    }
  }

  final ArrayDeque<Asked> asked = new ArrayDeque<>();
  private final String name;

  HeldWorker(String name) {
    this.name = name;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void ask(Question question, Consumer<Reply> then) {
    asked.add(new Asked(question, then));
  }
}
