package dev.semel.simulator.restore;

import dev.semel.api.Application;
import dev.semel.simulator.history.Checker;

/** The application of a {@link OnceRun}, which checks what its providers see. */
interface RacingApp extends Application, Checker {
  /** Sends each as a new command, once, and ignores its answer. */
  interface Client {
    void ask(String key, String command, int input);
  }

  /** Sends the commands of one moment. */
  void load(Client client);

  boolean hasSentAny();

  /** Sends the commands that check a cluster in which nothing is open. */
  default void inspect(Client client) {}

  /** Sends those that list records, which no worker can. They hold whatever is open. */
  default void inspectRecords(Client client) {}
}
