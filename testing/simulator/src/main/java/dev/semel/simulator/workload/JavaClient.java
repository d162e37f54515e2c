package dev.semel.simulator.workload;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.Callback;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.client.routing.ClientLoop;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.ClientCall;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes calls through the shipped Java client, and records how each ends. */
public final class JavaClient {
  private final World world;
  private final Prng prng;
  private final History history;
  private final Catalogues catalogues;
  private final List<URI> nodes;
  private final SemelClient client;
  private int calls;

  public JavaClient(
      World world, History history, Catalogues catalogues, List<URI> nodes, ClientLoop loop) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.catalogues = catalogues;
    this.nodes = nodes;
    client = SemelClient.builder(prng.shuffled(nodes)).buildOn(loop);
  }

  /**
   * Makes up to {@code tries} calls, until one is answered.
   *
   * @param forwarded whether each call goes to a random node, and not to the primary
   */
  void send(
      GroupRequest request,
      @Nullable ClientCommand clientCommand,
      boolean forwarded,
      int tries,
      Runnable onAnswer) {
    long limitNanos = prng.millis(50, 4_000);
    Call call = callFor(request).withDeadline(Duration.ofNanos(limitNanos));
    ClientCall recorded =
        new ClientCall(++calls, clientCommand, forwarded, world.now() + limitNanos);
    history.record(new Event.Called(recorded));
    client.send(
        forwarded ? call.at(prng.pick(nodes)) : call,
        new Callback() {
          @Override
          public void onAnswer(Answer answer) {
            history.record(
                new Event.CallAnswered(recorded, catalogues.decisions().named(answer.body())));
            onAnswer.run();
          }

          @Override
          public void onFailure(SemelException failure) {
            String why = failure.code() + ": " + failure.getMessage();
            history.record(new Event.CallFailed(recorded, why, failure.maybeApplied()));
            if (tries > 1) {
              world.after(
                  prng.millis(10, 300),
                  () -> send(request, clientCommand, forwarded, tries - 1, onAnswer));
            }
          }
        });
  }

  private static Call callFor(GroupRequest request) {
    return switch (request) {
      case GroupRequest.Query query -> Call.query(query.app(), query.key(), query.name());
      case GroupRequest.Command it -> {
        Call call = Call.command(it.app(), it.key(), it.name(), it.idempotencyKey(), it.body());
        yield it.settleMillis() == 0
            ? call
            : call.awaitSettled(Duration.ofMillis(it.settleMillis()));
      }
      case GroupRequest.Operation _, GroupRequest.Claim _ ->
          throw new IllegalArgumentException("the Java client has no operator's calls");
    };
  }
}
