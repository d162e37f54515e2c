package dev.semel.primary.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectId;
import java.util.Arrays;
import java.util.List;

/**
 * The answer to a command or a query. None of its fields needs escaping, so it is built without
 * Jackson. The result comes last: the Java client relies on that to cut it out unparsed.
 */
final class AnswerJson {
  private static final byte[] GROUP = "{\"group\":".getBytes(US_ASCII);
  private static final byte[] VIEW = ",\"view\":".getBytes(US_ASCII);
  private static final byte[] OP = ",\"op\":".getBytes(US_ASCII);
  private static final byte[] EFFECTS = ",\"effects\":[".getBytes(US_ASCII);
  private static final byte[] RESULT = "],\"result\":".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] END = "}\n".getBytes(US_ASCII);
  private static final ThreadLocal<ByteWriter> HEAD = ThreadLocal.withInitial(ByteWriter::new);

  private AnswerJson() {}

  static byte[] encode(int group, long view, long op, List<EffectId> effects, byte[] body) {
    ByteWriter out = HEAD.get();
    out.truncate(0);
    out.raw(GROUP).decimal(group).raw(VIEW).decimal(view).raw(OP).decimal(op).raw(EFFECTS);
    for (int i = 0; i < effects.size(); i++) {
      effects.get(i).writeText((i == 0 ? out : out.int8(',')).int8('"')).int8('"');
    }
    int headBytes = out.raw(RESULT).size();
    byte[] result = body.length == 0 ? NULL : body;
    byte[] whole = new byte[headBytes + result.length + END.length];
    System.arraycopy(out.array(), 0, whole, 0, headBytes);
    System.arraycopy(result, 0, whole, headBytes, result.length);
    System.arraycopy(END, 0, whole, whole.length - END.length, END.length);
    return whole;
  }

  static byte[] result(byte[] answer, int length) {
    int end = answer.length - END.length;
    return Arrays.copyOfRange(answer, end - length, end);
  }
}
