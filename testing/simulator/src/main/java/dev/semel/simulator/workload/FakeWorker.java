package dev.semel.simulator.workload;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.Effect;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import dev.semel.app.codec.Codecs;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a Java application's handlers as a worker would. It is now and then slow, or fails. */
public final class FakeWorker implements Worker {
  private final World world;
  private final Application application;
  private final Map<String, BiFunction<Transaction, Task, Object>> handlers = new HashMap<>();
  private List<String> destinations = List.of();

  public FakeWorker(World world, Application application) {
    this.world = world;
    this.application = application;
  }

  @Override
  public String name() {
    return application.name();
  }

  @Override
  public void register(Registry node, Settings settings) {
    destinations = List.copyOf(node.destinations());
    application.register(
        new Registry() {
          @Override
          public <I> void command(
              String name, Class<I> input, Set<String> declared, CommandHandler<I> handler) {
            handlers.put(
                name,
                (tx, task) ->
                    handler.handle(tx, Codecs.readInput(((OfCommand) task).input(), input)));
          }

          @Override
          public void query(String name, QueryHandler handler) {
            handlers.put(name, (tx, task) -> handler.handle(tx, ((OfQuery) task).parameters()));
          }

          @Override
          public void outcome(String name, OutcomeHandler handler) {
            handlers.put(
                name,
                (tx, task) -> {
                  handler.handle(tx, ((OfOutcome) task).outcome());
                  return new byte[0];
                });
          }

          @Override
          public Set<String> destinations() {
            return node.destinations();
          }
        },
        settings);
  }

  @Override
  public void ask(Question question, Consumer<Reply> then) {
    Prng prng = world.prng();
    Reply reply = prng.chance(0.02) ? new Unavailable("the worker is down") : run(question);
    world.after(prng.millis(0.05, prng.chance(0.03) ? 1500 : 5), () -> then.accept(reply));
  }

  private Ran run(Question question) {
    Recorder recorder = new Recorder(question);
    Transaction tx =
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Transaction.class}, recorder);
    Function<Transaction, Object> decide;
    try {
      Object reply =
          requireNonNull(handlers.get(question.task().handler())).apply(tx, question.task());
      decide =
          real -> {
            recorder.changes.forEach(change -> change.accept(real));
            return reply;
          };
    } catch (RuntimeException thrown) {
      decide =
          real -> {
            var _ = question.nowMillis() == 0 ? real.now() : null;
            throw thrown;
          };
    }
    return new Ran(List.copyOf(recorder.read), List.copyOf(recorder.asked), destinations, decide);
  }

  /** Answers a handler's reads from the question, and notes its other calls. */
  private static final class Recorder implements InvocationHandler {
    final Set<String> read = new LinkedHashSet<>();
    final Set<String> asked = new LinkedHashSet<>();
    final List<Consumer<Transaction>> changes = new ArrayList<>();
    private final Map<String, @Nullable Object> written = new HashMap<>();
    private final Question question;
    private int origins;
    private @Nullable String turn;

    Recorder(Question question) {
      this.question = question;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) {
      return switch (method.getName()) {
        case "key" -> question.key();
        case "now" -> {
          if (question.nowMillis() == 0) {
            throw new IllegalStateException("the clocks disagree");
          }
          yield Instant.ofEpochMilli(question.nowMillis());
        }
        case "hasEmitted" -> {
          asked.add((String) arguments[0]);
          yield question.emitted().contains((String) arguments[0]);
        }
        case "toJson" -> Codecs.writeMessage(arguments[0]);
        case "bodyOf" -> Codecs.writeMessage(((Effect) arguments[0]).body());
        case "newOrigin" -> (turn == null ? question.origin() : turn) + "." + origins++;
        case "turnTo" -> {
          turn = requireNonNull(question.origin()).split("\\.", 2)[0] + ".of" + arguments[0];
          origins = 0;
          changes.add(real -> repeat(method, real, arguments));
          yield null;
        }
        case "get" -> {
          read.add((String) arguments[0]);
          if (written.containsKey((String) arguments[0])) {
            yield Optional.ofNullable(written.get((String) arguments[0]));
          }
          Class<?> type = (Class<?>) arguments[1];
          yield Optional.ofNullable(question.records().get((String) arguments[0]))
              .map(value -> type == byte[].class ? value : Codecs.read(value, type).value());
        }
        default -> {
          if (method.getName().equals("put") || method.getName().equals("delete")) {
            written.put((String) arguments[0], arguments.length > 1 ? arguments[1] : null);
          }
          changes.add(real -> repeat(method, real, arguments));
          yield null;
        }
      };
    }

    private static void repeat(Method method, Transaction real, Object[] arguments) {
      try {
        method.invoke(real, arguments);
      } catch (InvocationTargetException wrapped) {
        if (wrapped.getCause() instanceof Error error) {
          throw error;
        }
        throw (RuntimeException) requireNonNull(wrapped.getCause());
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
