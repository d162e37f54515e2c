package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.client.Answer;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Status;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * What the audit needs of one of Larkfield's answers. The bytes are matched rather than parsed,
 * since an order must come back exactly as it was submitted.
 */
record LarkfieldReply(Ending ending, int version, Status status, int digest) {
  private static final LarkfieldReply NONSENSE = of(Ending.NONSENSE);
  private static final byte[] VERSION = ascii("{\"version\":");
  private static final byte[] ORDER = ascii(",\"order\":");
  private static final Status[] STATUSES = Status.values();
  private static final byte[][] HEADS =
      Arrays.stream(STATUSES).map(LarkfieldReply::head).toArray(byte[][]::new);

  static LarkfieldReply of(Ending ending) {
    return new LarkfieldReply(ending, 0, Status.NONE, 0);
  }

  static LarkfieldReply read(Kind kind, Answer answer) {
    if (answer.status() != 200) {
      return answer.status() == 404 ? of(Ending.NOT_FOUND) : NONSENSE;
    }
    byte[] body = answer.body();
    if (kind == Kind.READ_ORDER || kind == Kind.READ_BACK) {
      return readOrder(body);
    }
    if (!holds(body, 0, VERSION)) {
      return NONSENSE;
    }
    int version = number(body, VERSION.length, endOfNumber(body, VERSION.length));
    int digest = 31 * digest(body, 0, body.length) + answer.effects().hashCode();
    return new LarkfieldReply(Ending.ANSWERED, version, Status.NONE, digest);
  }

  static int digest(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }

  private static LarkfieldReply readOrder(byte[] body) {
    for (int i = 1; i < HEADS.length; i++) {
      if (holds(body, 0, HEADS[i])) {
        int end = endOfNumber(body, HEADS[i].length);
        if (!holds(body, end, ORDER) || body[body.length - 1] != '}') {
          return NONSENSE;
        }
        int digest = digest(body, end + ORDER.length, body.length - 1);
        return new LarkfieldReply(
            Ending.ANSWERED, number(body, HEADS[i].length, end), STATUSES[i], digest);
      }
    }
    return NONSENSE;
  }

  private static boolean holds(byte[] body, int at, byte[] part) {
    int end = at + part.length;
    return end < body.length && Arrays.equals(body, at, end, part, 0, part.length);
  }

  private static int endOfNumber(byte[] body, int from) {
    int end = from;
    while (end < body.length && body[end] >= '0' && body[end] <= '9') {
      end++;
    }
    return end;
  }

  private static int number(byte[] body, int from, int to) {
    int number = 0;
    for (int i = from; i < to; i++) {
      number = number * 10 + body[i] - '0';
    }
    return number;
  }

  private static byte[] head(Status status) {
    String name = status.name().toLowerCase(Locale.ROOT).replace('_', '-');
    return ascii("{\"status\":\"" + name + "\",\"version\":");
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
