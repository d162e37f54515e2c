package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What a history held at one moment. It is stored after all that it lists, and before anything is
 * deleted that it no longer lists. Streams and checkpoints go on beyond the latest manifest.
 *
 * @param streams the segments that are kept, by node
 * @param checkpoints the checkpoints that are kept, for each group
 */
public record HistoryManifest(
    long number,
    long wallMillis,
    Description description,
    Map<Integer, Span> streams,
    List<Span> checkpoints) {
  /** The numbers from {@code first} through {@code last}. */
  public record Span(long first, long last) {
    public static final Span EMPTY = new Span(1, 0);

    private void writeTo(ByteWriter out) {
      out.varint(first).varint(last);
    }

    private static Span readFrom(ByteReader in) {
      return new Span(in.varint(), in.varint());
    }
  }

  /**
   * What a restore must know of the cluster, beside its groups' state.
   *
   * @param place {@link Archive#placeAt where} the history was written. An archive that is found
   *     elsewhere is a copy.
   * @param destinations each one's addresses, by name
   * @param jars each one's digest for {@link ArchivedHistory#jar}, by file name
   */
  public record Description(
      String place, int groups, Map<String, String> destinations, Map<String, String> jars) {}

  public Span stream(int node) {
    return streams.getOrDefault(node, Span.EMPTY);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().varint(number).varint(wallMillis);
    out.text(description.place()).varint(description.groups());
    for (Map<String, String> texts : List.of(description.destinations(), description.jars())) {
      out.list(
          new TreeMap<>(texts).entrySet(),
          (it, item) -> item.text(it.getKey()).text(it.getValue()));
    }
    out.list(
        new TreeMap<>(streams).entrySet(),
        (it, item) -> it.getValue().writeTo(item.varint(it.getKey())));
    return out.list(checkpoints, Span::writeTo).toArray();
  }

  static HistoryManifest readFrom(ByteReader in) {
    return new HistoryManifest(
        in.varint(),
        in.varint(),
        new Description(
            in.text(),
            in.varint32(),
            readMap(in, ByteReader::text, ByteReader::text),
            readMap(in, ByteReader::text, ByteReader::text)),
        readMap(in, ByteReader::varint32, Span::readFrom),
        in.list(Span::readFrom));
  }

  private static <K, V> Map<K, V> readMap(
      ByteReader in, Function<ByteReader, K> key, Function<ByteReader, V> value) {
    Map<K, V> map = new LinkedHashMap<>();
    for (int left = in.varint32(); left > 0; left--) {
      map.put(key.apply(in), value.apply(in));
    }
    return map;
  }
}
