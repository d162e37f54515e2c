package dev.semel.client.routing;

import io.netty.util.AsciiString;

/** The names in the HTTP API that both its ends depend on. */
public final class ApiNames {
  public static final String APPS_PATH = "/v1/apps/";

  /** Gives the {@link Routing}. With a group's number after a slash, names its primary. */
  public static final String ROUTING_PATH = "/v1/routing";

  public static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");

  /** In place of an idempotency key: the command is a webhook's event, with this ID. */
  public static final AsciiString EVENT = AsciiString.cached("semel-event");

  /** Between nodes: the lengths of the fields in an event's ID, if that does not show them. */
  public static final AsciiString EVENT_PARTS = AsciiString.cached("semel-event-parts");

  /** On a request: answer {@link #NOT_PRIMARY} rather than forward it. */
  public static final AsciiString DIRECT = AsciiString.cached("semel-direct");

  /** On an answer: it is the stored answer to an earlier use of the idempotency key. */
  public static final AsciiString REPEATED = AsciiString.cached("semel-repeated");

  public static final AsciiString TRUE = AsciiString.cached("true");

  /** The node that the sender takes for the primary. Absent if it knows of none. */
  public static final AsciiString PRIMARY = AsciiString.cached("semel-primary");

  /**
   * On the answer to a direct request that came on another event loop than its group's: the index
   * of the group's loop, for {@code ClientOptions.forServerLoop}.
   */
  public static final AsciiString LOOP = AsciiString.cached("semel-loop");

  /** The version of the sender's cluster map. */
  public static final AsciiString MAP = AsciiString.cached("semel-map");

  /** The cluster whose map that is. A restore founds another, whose versions begin again. */
  public static final AsciiString CLUSTER = AsciiString.cached("semel-cluster");

  /** On every problem but an application's refusal: {@link #NO} or {@link #MAYBE}. */
  public static final AsciiString APPLIED = AsciiString.cached("semel-applied");

  public static final String NO = "no";
  public static final String MAYBE = "maybe";

  public static final int NOT_PRIMARY = 421;

  private ApiNames() {}
}
