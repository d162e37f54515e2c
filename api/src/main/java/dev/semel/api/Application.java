package dev.semel.api;

/**
 * A set of handlers, found in its jar by {@link java.util.ServiceLoader}.
 *
 * <p>Handlers run on the primary, on many threads at once but one at a time for any one key. They
 * need not be deterministic, since only what they decide is replicated. They must be quick and have
 * no side effects: a run may be abandoned by an exception at any use of the records, and started
 * afresh. Anything that the outside world should see is an {@link Effect}.
 */
public interface Application {
  /** The {@code {app}} of request paths. It also scopes stored records, so it never changes. */
  String name();

  /**
   * Declares every handler. Called as the node starts and again at each deployment, so it should
   * start no threads.
   */
  void register(Registry registry, Settings settings);
}
