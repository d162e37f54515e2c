package dev.semel.primary.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.format.effect.EffectId;
import java.util.Arrays;
import java.util.List;

/**
 * The answer to a command or a query. None of its fields needs escaping, so it is built without
 * Jackson. The result comes last: the Java client relies on that to cut it out unparsed.
 */
final class AnswerJson {
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] END = "}\n".getBytes(US_ASCII);

  private AnswerJson() {}

  static byte[] encode(int group, long view, long op, List<EffectId> effects, byte[] body) {
    StringBuilder text = new StringBuilder(96 + 40 * effects.size());
    text.append("{\"group\":").append(group).append(",\"view\":").append(view);
    text.append(",\"op\":").append(op).append(",\"effects\":[");
    for (int i = 0; i < effects.size(); i++) {
      text.append(i == 0 ? "\"" : ",\"").append(effects.get(i)).append('"');
    }
    byte[] head = text.append("],\"result\":").toString().getBytes(US_ASCII);
    byte[] result = body.length == 0 ? NULL : body;
    byte[] whole = Arrays.copyOf(head, head.length + result.length + END.length);
    System.arraycopy(result, 0, whole, head.length, result.length);
    System.arraycopy(END, 0, whole, whole.length - END.length, END.length);
    return whole;
  }

  static byte[] result(byte[] answer, int length) {
    int end = answer.length - END.length;
    return Arrays.copyOfRange(answer, end - length, end);
  }
}
