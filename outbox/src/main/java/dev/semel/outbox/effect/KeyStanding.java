package dev.semel.outbox.effect;

import dev.semel.primary.request.GroupReply.Claimed.Fate;

/**
 * What an effect has last heard of its chosen key. It is not logged, because the key's group is
 * asked again before every call, verdict and withdrawal.
 */
public final class KeyStanding {
  private boolean shared;
  private boolean released;
  private boolean refused;
  private boolean claiming;
  private long expiresMillis;
  private Fate fate = Fate.OPEN;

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

  /** Whether another effect holds the key, and has yet to report how its call ended. */
  public boolean awaitsReport() {
    return shared && (fate == Fate.OPEN || fate == Fate.REFUSED);
  }

  /** Whether another effect may have done the action, and yet a call might be the first to. */
  public boolean isUnsettled() {
    return shared && fate != Fate.ANSWERED;
  }

  /** Whether the effect ends as refused, and none of its attempts has acted. */
  boolean isRefused() {
    return refused;
  }

  void onRefused() {
    refused = true;
  }

  void onAnswer(boolean isShared, long millis, Fate reported) {
    fate = reported;
    shared = isShared;
    expiresMillis = millis;
  }

  /** Whether the effect counts as in flight, though no sender has its call yet. */
  public boolean isClaiming() {
    return claiming;
  }

  void setClaiming(boolean underWay) {
    claiming = underWay;
  }

  void onReleased() {
    released = true;
  }
}
