package dev.semel.simulator.service;

import java.util.List;

/** What can go wrong between a node and a service. */
public enum CallFault {
  REFUSED_CONNECTION,
  /** A call with an effect waits in the sender's queue before it is written. */
  SLOW_CONNECTION,
  LOST_REQUEST,
  LOST_FENCE,
  LOST_REPLY,
  LATE_REQUEST,
  /** Only calls with effects are late, so leases are still renewed. */
  LATE_EFFECT,
  /** A third party's gateway answers by itself, and passes nothing on. */
  GATEWAY_ANSWERS,
  /** The gateway passes the call on, and reports a server's error in place of the reply. */
  GATEWAY_FAILS_LATE,
  /** The gateway passes the call on, and stops waiting while the third party still works on it. */
  GATEWAY_GIVES_UP,
  /** A firewall passes the call on, and rewrites the reply to 403 or 429. */
  FIREWALL_REWRITES,
  CUT_BODY,
  /** The third party itself turns every call away with the very same JSON error. */
  SAME_REJECTION;

  /** Those that can befall a call to a service of any kind. */
  public static final List<CallFault> OF_NETWORK =
      List.of(
          REFUSED_CONNECTION,
          SLOW_CONNECTION,
          LOST_REQUEST,
          LOST_FENCE,
          LOST_REPLY,
          LATE_REQUEST,
          LATE_EFFECT);

  /** Those that only a third party has. */
  public static final List<CallFault> OF_GATEWAY =
      List.of(
          GATEWAY_ANSWERS,
          GATEWAY_FAILS_LATE,
          GATEWAY_GIVES_UP,
          FIREWALL_REWRITES,
          CUT_BODY,
          SAME_REJECTION);
}
