package dev.semel.lab.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.OrderNumber;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/**
 * Compares the lines that a reader of the plain Larkfield's feed got with what the clients sent and
 * were told. It keeps about 50 bytes an order. Thread-safe.
 */
final class FeedAudit {
  private static final String NAME = "\"name\":\"";
  private static final String VALUE = "\"value\":";
  private static final int ID_DIGITS = 16;

  /** What Larkfield stores in place of an order's closing brace. */
  private static final String ORDER_END = ",\"withProgress\":true}";

  /**
   * What the reader got.
   *
   * @param lagMicros from an order's acknowledgement to its line
   * @param missing acknowledged orders that it lacks
   * @param wrong orders that it has with other bytes, or that were never sent or were refused
   * @param stale orders whose last progress in the feed is not a final one
   */
  record Verdict(long orders, Histogram lagMicros, long missing, long wrong, long stale) {
    boolean clean() {
      return orders > 0 && missing + wrong + stale == 0;
    }
  }

  private static final class Order {
    long answeredMicros;
    long seenMicros;
    int sentDigest;
    int seenDigest;

    /** The requests to place it, less those that were refused. */
    int attempts;

    short group;
    boolean isHeld;
    boolean isFinal;
  }

  /** By shopper, and then by sequence. */
  private final Map<Integer, List<Order>> orders = new HashMap<>();

  private final Long2ObjectOpenHashMap<Order> byTicket = new Long2ObjectOpenHashMap<>();
  private final BitSet copying = new BitSet();
  private final BitSet begun = new BitSet();
  private long wholeMicros = Long.MAX_VALUE;
  private long copiedMicros;
  private int restarts;

  FeedAudit(int groups) {
    copying.set(0, groups);
  }

  synchronized void onHistory(int shopper, List<ClientRecord> records) {
    long tickets = (long) shopper << Integer.SIZE;
    for (ClientRecord record : records) {
      if (record instanceof ClientRecord.Sent sent
          && (sent.kind() == ClientRecord.Kind.PLACE
              || sent.kind() == ClientRecord.Kind.RESUBMIT)) {
        Order order = order(sent.order());
        order.sentDigest = sent.digest();
        order.attempts++;
        byTicket.put(tickets + sent.ticket(), order);
      } else if (record instanceof ClientRecord.Ended ended
          && byTicket.containsKey(tickets + ended.ticket())) {
        Order order = byTicket.remove(tickets + ended.ticket());
        if (ended.ending() == ClientRecord.Ending.REFUSED) {
          order.attempts--;
        } else if (ended.ending() == ClientRecord.Ending.ANSWERED && order.answeredMicros == 0) {
          order.answeredMicros = ended.micros();
        }
      }
    }
  }

  /** It finds fields by their text, since a parser would take a core from the nodes. */
  synchronized void onPage(byte[] page, long micros) {
    String text = new String(page, ISO_8859_1);
    int mark = text.lastIndexOf('\n', text.length() - 2) + 1;
    int digits = text.indexOf("\"group\":", mark) + "\"group\":".length();
    int group = Integer.parseInt(text, digits, text.indexOf(',', digits), 10);
    for (int start = 0, end; start < mark; start = end + 1) {
      end = text.indexOf('\n', start);
      int name = text.indexOf(NAME, start, end) + NAME.length();
      if (text.startsWith("{\"reset\"", start)) {
        reset(group);
      } else if (text.startsWith("order/", name)) {
        Order order = orderAt(text, name + "order/".length());
        int value = text.indexOf(VALUE, name, end) + VALUE.length();
        CRC32C digest = new CRC32C();
        digest.update(page, value, endOfValue(text, end) - ORDER_END.length() - value);
        digest.update('}');
        order.seenDigest = (int) digest.getValue();
        order.seenMicros = order.seenMicros == 0 ? micros : order.seenMicros;
        order.group = (short) group;
        order.isHeld = true;
      } else if (text.startsWith("progress/", name)) {
        int status = text.indexOf(VALUE, name, end) + (VALUE + "{\"status\":\"").length();
        orderAt(text, name + "progress/".length()).isFinal =
            !text.startsWith("placed", status) && !text.startsWith("confirmed", status);
      }
    }
    if (copying.get(group) && text.indexOf("\"state\":\"current\"", mark) >= 0) {
      copying.clear(group);
      copiedMicros = micros;
      wholeMicros = copying.isEmpty() ? Math.min(wholeMicros, micros) : wholeMicros;
    }
  }

  synchronized boolean isWhole() {
    return copying.isEmpty();
  }

  /** When the latest copy of a group ended. */
  synchronized long copiedMicros() {
    return copiedMicros;
  }

  /** When every group had first been current, or {@link Long#MAX_VALUE} if that is yet to come. */
  synchronized long wholeMicros() {
    return wholeMicros;
  }

  /** How many copies of a group were begun, beyond each group's first. */
  synchronized int restarts() {
    return restarts;
  }

  /**
   * Call it once the orders have settled and the reader is current.
   *
   * @param owedFromMicros an order from before this may have expired before it was copied
   * @param timedFromMicros the lag is that of the orders from this time on
   */
  synchronized Verdict judge(long owedFromMicros, long timedFromMicros) {
    Histogram lag = new Histogram(3);
    long seen = 0;
    long missing = 0;
    long wrong = 0;
    long stale = 0;
    for (List<Order> ofShopper : orders.values()) {
      for (Order order : ofShopper) {
        if (order.seenMicros != 0) {
          seen++;
          wrong += order.attempts == 0 || order.seenDigest != order.sentDigest ? 1 : 0;
        }
        if (order.answeredMicros > owedFromMicros) {
          missing += order.isHeld ? 0 : 1;
          stale += order.isHeld && !order.isFinal ? 1 : 0;
        }
        if (order.answeredMicros > timedFromMicros && order.seenMicros != 0) {
          lag.recordValue(Math.max(0, order.seenMicros - order.answeredMicros));
        }
      }
    }
    return new Verdict(seen, lag, missing, wrong, stale);
  }

  private void reset(int group) {
    copying.set(group);
    if (begun.get(group)) {
      restarts++;
      orders.values().forEach(all -> all.forEach(order -> order.isHeld &= order.group != group));
    }
    begun.set(group);
  }

  /** Stored JSON may end in white space, which then comes before the line's closing brace. */
  private static int endOfValue(String text, int endOfLine) {
    int end = endOfLine - 1;
    while (text.charAt(end - 1) == ' ' || text.charAt(end - 1) == '\t') {
      end--;
    }
    return end;
  }

  private Order orderAt(String text, int id) {
    return order(HexFormat.fromHexDigitsToLong(text, id, id + ID_DIGITS));
  }

  private Order order(long number) {
    List<Order> ofShopper =
        orders.computeIfAbsent(OrderNumber.shopper(number), _ -> new ArrayList<>());
    int sequence = Math.toIntExact(OrderNumber.sequence(number));
    while (ofShopper.size() <= sequence) {
      ofShopper.add(new Order());
    }
    return ofShopper.get(sequence);
  }
}
