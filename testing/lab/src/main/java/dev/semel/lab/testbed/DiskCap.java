package dev.semel.lab.testbed;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** The most that one node's disk does in a second. Reads and writes each get this much. */
public record DiskCap(long megabytes, long operations) {
  private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5}):([1-9]\\d{1,6})");

  /** Reads an option's value. */
  public static final class Converter implements ITypeConverter<DiskCap> {
    @Override
    public DiskCap convert(String text) {
      return parse(text);
    }
  }

  static DiskCap parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a cap is MB:OPERATIONS a second, from 1:10 up, such as 125:3000");
    }
    return new DiskCap(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
  }
}
