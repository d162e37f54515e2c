package dev.semel.format.effect;

import dev.semel.base.ByteWriter;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one effect for ever, whichever view sends it. As text it is {@code
 * <cluster>-<group>-<destination>-<sequence>}: twelve hex digits, then three decimal numbers.
 *
 * @param cluster 48 bits
 * @param sequence counted from 1 for each group and destination, with a gap at each restore
 */
public record EffectId(long cluster, int group, int destination, long sequence) {
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]{12})-([0-9]{1,9})-([0-9]{1,9})-([0-9]{1,18})");

  /** Reads the text form, or throws an {@link IllegalArgumentException} that says what it is. */
  public static EffectId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("an effect ID looks like 00c0ffee1234-17-2-905");
    }
    return new EffectId(
        HexFormat.fromHexDigitsToLong(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        Integer.parseInt(parts.group(3)),
        Long.parseLong(parts.group(4)));
  }

  /** The text of an ID up to its sequence, with the last dash. */
  public static String prefix(long cluster, int group, int destination) {
    return HexFormat.of().toHexDigits(cluster, 12) + '-' + group + '-' + destination + '-';
  }

  /** Appends what {@link #toString} gives, with no string between. */
  public ByteWriter writeText(ByteWriter out) {
    for (int shift = 44; shift >= 0; shift -= 4) {
      out.int8(HexFormat.of().toLowHexDigit((int) (cluster >> shift)));
    }
    out.int8('-').decimal(group).int8('-').decimal(destination);
    return out.int8('-').decimal(sequence);
  }

  @Override
  public String toString() {
    return prefix(cluster, group, destination) + sequence;
  }
}
