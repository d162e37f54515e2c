package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.ServiceAnswer;

/** What the log knows of an effect beyond its intent. Most effects go from plain to closed. */
public sealed interface EffectProgress {
  EffectProgress PLAIN = new Plain();

  /**
   * No attempt is logged. A third party has certainly not acted, and a fenced receiver can be
   * asked.
   */
  record Plain() implements EffectProgress {}

  /**
   * A third party may have seen it, from this wall time and this group time on.
   *
   * @param address where its key is valid; empty if format 1 stored it, which did not say
   */
  record Marked(long wallMillis, long clockMillis, String address) implements EffectProgress {}

  /** Parked for an operator. */
  record Unknown(String why) implements EffectProgress {}

  /** Acknowledged, with an outcome that its handler has yet to take. */
  record Answered(ServiceAnswer answer) implements EffectProgress {}

  static void write(EffectProgress progress, ByteWriter out) {
    switch (progress) {
      case Plain _ -> out.int8(0);
      case Marked mark ->
          out.int8(4).varint(mark.wallMillis()).varint(mark.clockMillis()).text(mark.address());
      case Unknown unknown -> out.int8(2).text(unknown.why());
      case Answered(ServiceAnswer answer) ->
          out.int8(answer.truncated() ? 5 : 3)
              .bool(answer.succeeded())
              .varint(answer.status())
              .bytes(answer.body());
    }
  }

  static EffectProgress readFrom(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0 -> PLAIN;
      case 1 -> new Marked(in.varint(), in.varint(), "");
      case 2 -> new Unknown(in.text());
      case 3, 5 -> new Answered(new ServiceAnswer(in.bool(), in.varint32(), in.bytes(), tag == 5));
      case 4 -> new Marked(in.varint(), in.varint(), in.text());
      default -> throw new ByteReader.Malformed("unknown progress of an effect: " + tag);
    };
  }
}
