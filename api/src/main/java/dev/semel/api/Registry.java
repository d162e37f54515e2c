package dev.semel.api;

import java.util.Set;

/** Where an application declares its handlers. A name is used once for each kind of handler. */
public interface Registry {
  /** What {@link #internal} declares. Whoever binds its input calls {@link #admit} first. */
  record Internal<I>(String name, CommandHandler<I> handler) implements CommandHandler<I> {
    /** Refuses a client's run. */
    public void admit(Transaction tx) {
      if (tx.cause() == Cause.CLIENT) {
        throw Refusal.notFound(
            name + " is an internal command, which only timers, messages and webhooks run");
      }
    }

    @Override
    public Object handle(Transaction tx, I input) {
      admit(tx);
      return handler.handle(tx, input);
    }
  }

  /**
   * Serves {@code POST /v1/apps/{app}/{key}/{name}}.
   *
   * @param input what the request body is bound to. Each field of a record is required unless it is
   *     {@code @Nullable}. A body that does not fit, or that the type's constructor rejects with an
   *     {@link IllegalArgumentException} or a {@link Refusal}, is answered with 400.
   * @param destinations all that the command can lead to, through outcome handlers too. A backlog
   *     at one of these holds the command back; a backlog elsewhere does not. The command itself
   *     may call no other destination.
   */
  <I> void command(
      String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler);

  /** As the other {@code command}, for one that leads to no destination. */
  default <I> void command(String name, Class<I> input, CommandHandler<I> handler) {
    command(name, input, Set.of(), handler);
  }

  /**
   * As {@code command}, for one that only timers, messages and webhooks can run. A client gets 404,
   * whatever its token.
   */
  default <I> void internal(
      String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
    command(name, input, destinations, new Internal<>(name, handler));
  }

  /** As the other {@code internal}, for one that leads to no destination. */
  default <I> void internal(String name, Class<I> input, CommandHandler<I> handler) {
    internal(name, input, Set.of(), handler);
  }

  /** Serves {@code GET /v1/apps/{app}/{key}/{name}}. */
  void query(String name, QueryHandler handler);

  /**
   * Declares a handler for {@link Effect#then}. Open effects hold its name, so it must stay
   * declared until they have all closed.
   */
  void outcome(String name, OutcomeHandler handler);

  /** The names of all the cluster's destinations, for a command that can lead to any of them. */
  Set<String> destinations();
}
