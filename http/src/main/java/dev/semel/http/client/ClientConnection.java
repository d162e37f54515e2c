package dev.semel.http.client;

import java.util.Queue;

/**
 * One connection of a client, of either protocol. It tells its {@link Pool} when it has room and
 * when it closes.
 */
interface ClientConnection {
  /** Whether the server has accepted the TCP connection, and it has not closed since. */
  boolean isConnected();

  /** The {@link System#nanoTime} at which its handshakes had ended. */
  long openedNanos();

  /** Whether it can take another request now. */
  boolean hasRoom();

  /** Whether a request written now could meet a connection that is dead or about to be closed. */
  boolean isStale();

  /** A request has begun to wait beside it, which must not make it stale so soon. */
  void onHeld();

  /** Takes no more requests, and closes once the open ones have ended. */
  void retire();

  boolean isRetired();

  /**
   * Takes the first request from the queue, and perhaps more. From now on the connection ends them,
   * at their timeouts if not before.
   */
  void send(Queue<Exchange> queue);

  /** Closes at once, and fails the open requests for the given reason. */
  void close(HttpFailure.Kind kind, String why);

  /** What a connection tells its client. */
  interface Pool {
    /** It has become usable, or was full and no longer is. */
    void onRoom(ClientConnection connection);

    /** See {@link Exchange#mayUse}. The pool has asked for the first request of a write. */
    boolean mayUse(Exchange exchange, ClientConnection connection);

    /** A response has arrived. */
    void onStatus(ClientConnection connection, int status);

    /** A request has ended without a response. */
    void onUnanswered(ClientConnection connection);

    /** It is about to be retired because its requests fail, which may happen to the next too. */
    void onSpoilt();

    /** It has opened and is closing, unused since a request began to wait for it. */
    void onAwaitedInVain(ClientConnection connection);

    /** It has closed, or never opened. Comes before its requests fail. */
    void onClosed(ClientConnection connection, String why);
  }
}
