package dev.semel.outbox.effect;

/**
 * What an effect has last heard of its chosen key. It is not logged, because the key's group is
 * asked again before every call, verdict and withdrawal.
 */
public final class KeyStanding {
  private boolean shared;
  private boolean released;
  private long expiresMillis;

  /** Whether another effect may have done the action. */
  public boolean isShared() {
    return shared;
  }

  /** Whether the effect has given the key back, because it is cancelled. */
  public boolean hasReleased() {
    return released;
  }

  /** The wall time from which the provider may not repeat the other effect's answer. */
  public long expiresMillis() {
    return shared && expiresMillis != 0 ? expiresMillis : Long.MAX_VALUE;
  }

  void onAnswer(boolean isShared, long millis) {
    shared = isShared;
    expiresMillis = millis;
  }

  void onReleased() {
    released = true;
  }
}
