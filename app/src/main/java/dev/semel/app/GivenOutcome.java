package dev.semel.app;

import dev.semel.api.Outcome;
import dev.semel.app.json.ValueJson;
import dev.semel.app.stack.HandlerStack;
import dev.semel.format.effect.ServiceAnswer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An answer as its handler sees it.
 *
 * @param isReply whether it is that of a message
 * @param with null unless it is the one whose arrival runs a join's handler
 */
public record GivenOutcome(
    ServiceAnswer answer, String context, boolean isReply, int index, Outcome.@Nullable Joined with)
    implements Outcome {
  public GivenOutcome(ServiceAnswer answer, String context, boolean isReply, int index) {
    this(answer, context, isReply, index, null);
  }

  @Override
  public boolean succeeded() {
    return answer.succeeded();
  }

  @Override
  public int status() {
    return withdrawn() ? 0 : answer.status();
  }

  @Override
  public boolean withdrawn() {
    return answer.isWithdrawn();
  }

  @Override
  public Map<String, String> headers() {
    return answer.headers();
  }

  @Override
  public boolean truncated() {
    return answer.truncated();
  }

  @Override
  public <T> T body(Class<T> type) {
    HandlerStack.requireRoom();
    return isReply
        ? ValueJson.readReply(answer.body(), type)
        : ValueJson.readAnswer(answer.body(), type);
  }

  @Override
  public Joined joined() {
    return with == null ? Outcome.super.joined() : with;
  }
}
