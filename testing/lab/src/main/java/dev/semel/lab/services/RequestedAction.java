package dev.semel.lab.services;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.semel.lab.record.Action;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.receiver.Outcome;
import java.io.IOException;

/**
 * What one effect call asks of a service, in the terms of {@link LedgerRecord}.
 *
 * @param doomed whether the call names a card that is always declined, or an item that is sold out
 */
record RequestedAction(Action action, long order, int customer, int amount, boolean doomed) {
  static final RequestedAction NONE = new RequestedAction(Action.NONE, 0, 0, 0, false);

  private static final JsonFactory JSON = new JsonFactory();
  private static final Outcome DONE = Outcome.of(200, "{}");
  private static final Outcome DECLINED = Outcome.of(402, "{\"error\":\"card declined\"}");
  private static final Outcome SOLD_OUT = Outcome.of(409, "{\"error\":\"sold out\"}");
  private static final Outcome NO_CAPACITY = Outcome.of(409, "{\"error\":\"no capacity\"}");
  private static final Outcome NOT_UNDERSTOOD = Outcome.of(400, "{\"error\":\"not understood\"}");

  /** Reads one of Larkfield's call bodies; gives {@link #NONE} for anything else. */
  static RequestedAction read(Action action, byte[] body) {
    long order = 0;
    int customer = 0;
    long cents = 0;
    boolean doomed = false;
    try (JsonParser in = JSON.createParser(body)) {
      for (JsonToken token; (token = in.nextToken()) != null; ) {
        if (token == JsonToken.FIELD_NAME) {
          switch (in.currentName()) {
            case "order" -> order = LedgerRecord.orderNumber(nextText(in));
            case "customer" -> customer = nextText(in).hashCode();
            case "cents" -> cents = inItem(in) ? cents : in.nextLongValue(0);
            case "card" -> doomed |= nextText(in).startsWith("declined");
            case "sku" -> doomed |= nextText(in).startsWith("gone");
            default -> {}
          }
        }
      }
    } catch (IOException e) {
      return NONE;
    }

    return new RequestedAction(action, order, customer, (int) cents, doomed);
  }

  /** The service's final answer. An undo or a notification is never refused. */
  Outcome outcome(Conditions conditions) {
    // Orders that people type in have no number, and are refused only when they ask for it.
    boolean refused = doomed || (order != 0 && conditions.refuses(order, action.ordinal()));
    return switch (action) {
      case NONE -> NOT_UNDERSTOOD;
      case CHARGE -> refused ? DECLINED : DONE;
      case RESERVE_STOCK -> refused ? SOLD_OUT : DONE;
      case BOOK_COURIER, OPEN_TICKET -> refused ? NO_CAPACITY : DONE;
      default -> DONE;
    };
  }

  private static boolean inItem(JsonParser in) {
    return in.getParsingContext().getNestingDepth() > 1;
  }

  private static String nextText(JsonParser in) throws IOException {
    String text = in.nextTextValue();
    if (text == null) {
      throw new IOException("expected a string");
    }
    return text;
  }
}
