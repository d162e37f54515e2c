package dev.semel.host.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParcelTest {
  private static final String EFFECT = "000000c0ffee-0-1-300";

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 6, 7, 8})
  void aClaimToAChosenKeyDoesNotSpoilTheRestOfItsFrame(int tag) {
    ByteWriter out = new ByteWriter().varint(3).varint(0).varint(0).bool(false);
    writeAsLevel11(tag, out.int8(tag).int64(-1));
    Parcel next = new Parcel(4, List.of(1), List.of(), false, new Parcel.Mail(new byte[] {9}));
    next.writeTo(out);

    ByteReader in = new ByteReader(out.toArray());
    assertThat(Parcel.readFrom(in).content()).isEqualTo(new Parcel.Retired());
    assertThat(Parcel.readFrom(in)).usingRecursiveComparison().isEqualTo(next);
    assertThat(in.hasMore()).isFalse();
  }

  private static void writeAsLevel11(int tag, ByteWriter out) {
    switch (tag) {
      case 0, 5 -> out.int64(-2).int64(-3).int64(-4).text(EFFECT).varint(172_800);
      case 1, 6 -> out.int8(1).text(EFFECT);
      case 7 -> out.text(EFFECT);
      default -> out.int8(2);
    }
    if (tag == 5) {
      out.int8(4).int64(-5).int32(-6).varint(1_800_000_000_000L).varint(86_400_000);
    } else if (tag == 6) {
      out.varint(1_800_000_000_000L).int8(3);
    }
  }
}
