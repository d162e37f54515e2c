package dev.semel.format.message;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names an open message. As text it is {@code m<group>-<target group>-<sequence>}.
 *
 * @param sequence drawn from the sending group's command IDs, so it also tells when it was sent
 */
public record MessageId(int group, int targetGroup, long sequence) {
  private static final Pattern TEXT = Pattern.compile("m([0-9]{1,9})-([0-9]{1,9})-([0-9]{1,18})");

  /** Reads the text form, or throws an {@link IllegalArgumentException} that says what it is. */
  public static MessageId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a message's ID looks like m17-42-905216");
    }
    return new MessageId(
        Integer.parseInt(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        Long.parseLong(parts.group(3)));
  }

  /** The key of its row, while it is in this state. */
  public byte[] rowKey(MessageState state) {
    return state.key().int32(targetGroup).int64(sequence).toArray();
  }

  @Override
  public String toString() {
    return "m" + group + "-" + targetGroup + "-" + sequence;
  }
}
