package dev.semel.api;

/**
 * A set of handlers, found in its jar by {@link java.util.ServiceLoader}.
 *
 * <p>Handlers run on the primary, on many threads at once but one at a time for any one key. They
 * need not be deterministic, since only what they decide is replicated. They must be quick and have
 * no side effects: a run may be abandoned by an exception at any use of the records, and started
 * afresh. Anything that the outside world should see is an {@link Effect}. Using a {@link
 * Transaction} from another thread, as a parallel stream would, fails the run even if the handler
 * catches the exception.
 *
 * <p>Each jar has its own class loader, which is also the thread's context class loader. It brings
 * its own libraries, and shares only this API, SLF4J, and the Jackson and JSpecify annotations with
 * the node. It is trusted code: nothing stops it from filling the heap or calling {@code
 * System.exit}.
 */
public interface Application {
  /** The {@code {app}} of request paths. It also scopes stored records, so it never changes. */
  String name();

  /**
   * Declares every handler. Called as the node starts and again at each deployment, so it should
   * start no threads. Start libraries here, since loading their classes later would count against a
   * handler's time.
   */
  void register(Registry registry, Settings settings);
}
