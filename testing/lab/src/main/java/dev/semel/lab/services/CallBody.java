package dev.semel.lab.services;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.semel.http.LentText;
import dev.semel.lab.record.Action;
import dev.semel.lab.record.LedgerRecord;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads the JSON of one of Larkfield's calls. A general parser would be a service's largest cost.
 * This one knows only what Larkfield sends: objects, arrays, strings and whole numbers, with no
 * space between them. It checks the whole body, so that a call which was cut short is refused.
 */
final class CallBody {
  private static final JsonFactory JSON = new JsonFactory();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;

  /** The body, its list of items, and an item. */
  private static final int MAX_DEPTH = 3;

  /** The start of a field, of at least eight bytes. One comparison tells most others from it. */
  private record Start(long word, String rest) {
    static Start of(String text) {
      return new Start((long) WORDS.get(text.getBytes(US_ASCII), 0), text.substring(Long.BYTES));
    }
  }

  private static final Start ORDER = Start.of("\"order\":");
  private static final Start CUSTOMER = Start.of("\"customer\":");
  private static final Start CENTS = Start.of("\"cents\":");
  private static final Start DECLINED_CARD = Start.of("\"card\":\"declined");
  private static final Start SOLD_OUT_ITEM = Start.of("\"sku\":\"gone");

  private final byte[] body;
  private final int end;
  private int at;
  private long order;
  private int customer;
  private long cents;
  private boolean doomed;

  private CallBody(byte[] body, int offset, int length) {
    this.body = body;
    at = offset;
    end = offset + length;
  }

  /** Gives {@link RequestedAction#NONE} for anything but one of Larkfield's bodies. */
  static RequestedAction read(Action action, byte[] body, int offset, int length) {
    CallBody in = new CallBody(body, offset, length);
    try {
      in.object(1);
      check(in.at == in.end);
    } catch (IOException malformed) {
      return RequestedAction.NONE;
    }
    return new RequestedAction(action, in.order, in.customer, (int) in.cents, in.doomed);
  }

  private void object(int depth) throws IOException {
    check(skip('{'));
    do {
      if (skip(ORDER)) {
        order = LedgerRecord.orderNumber(text());
      } else if (skip(CUSTOMER)) {
        customer = hashOf(text());
      } else if (depth == 1 && skip(CENTS)) {
        cents = number();
      } else {
        doomed |= comesNext(DECLINED_CARD) || comesNext(SOLD_OUT_ITEM);
        skipString();
        check(skip(':'));
        skipValue(depth);
      }
    } while (skip(','));
    check(skip('}'));
  }

  private void skipValue(int depth) throws IOException {
    if (peek() == '"') {
      skipString();
    } else if (depth < MAX_DEPTH && skip('[')) {
      do {
        object(depth + 2);
      } while (skip(','));
      check(skip(']'));
    } else {
      number();
    }
  }

  private long number() throws IOException {
    boolean negative = skip('-');
    int start = at;
    long number = 0;
    while (peek() >= '0' && peek() <= '9') {
      number = 10 * number + body[at++] - '0';
    }
    check(at > start);
    return negative ? -number : number;
  }

  private CharSequence text() throws IOException {
    int start = at;
    if (skipString()) {
      return new LentText().pointAt(body, start + 1, at - start - 2);
    }
    try (JsonParser escaped = JSON.createParser(body, start, at - start)) {
      return escaped.nextTextValue();
    }
  }

  /** As {@link String#hashCode}. */
  private static int hashOf(CharSequence text) {
    int hash = 0;
    for (int i = 0; i < text.length(); i++) {
      hash = 31 * hash + text.charAt(i);
    }
    return hash;
  }

  /** Says whether the string is plain ASCII, with no escape. */
  private boolean skipString() throws IOException {
    check(skip('"'));
    boolean plain = true;
    while (true) {
      skipPlainWords();
      int next = peek();
      check(next >= ' ');
      at += next == '\\' ? 2 : 1;
      if (next == '"') {
        return plain;
      }
      plain &= next != '\\' && next < 0x80;
    }
  }

  /** Goes eight bytes at a time, up to a quote, a backslash, or anything but printable ASCII. */
  private void skipPlainWords() {
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      long word = (long) WORDS.get(body, at);
      // Taking one from a byte that is zero, or a space from one below it, sets its high bit.
      long special =
          (word
                  | (word - ' ' * EACH_BYTE)
                  | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                  | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE))
              & HIGH_BITS;
      if (special != 0) {
        at += Long.numberOfTrailingZeros(special) / Byte.SIZE;
        return;
      }
    }
  }

  private boolean comesNext(Start expected) {
    int rest = at + Long.BYTES;
    if (rest + expected.rest.length() > end || (long) WORDS.get(body, at) != expected.word) {
      return false;
    }
    for (int i = 0; i < expected.rest.length(); i++) {
      if (body[rest + i] != expected.rest.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private boolean skip(Start expected) {
    boolean found = comesNext(expected);
    at += found ? Long.BYTES + expected.rest.length() : 0;
    return found;
  }

  private boolean skip(char expected) {
    boolean found = peek() == expected;
    at += found ? 1 : 0;
    return found;
  }

  /** The next byte, or -1 at the end. */
  private int peek() {
    return at < end ? Byte.toUnsignedInt(body[at]) : -1;
  }

  private static void check(boolean wellFormed) throws IOException {
    if (!wellFormed) {
      throw new IOException("not one of Larkfield's calls");
    }
  }
}
