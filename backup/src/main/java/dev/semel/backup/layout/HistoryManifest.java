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
   * @param nodes each one's HTTP address, by number. It is empty below feature level 6.
   */
  public record Description(
      String place,
      int groups,
      Map<String, String> destinations,
      Map<String, String> jars,
      Map<Integer, String> nodes) {}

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
    out.list(checkpoints, Span::writeTo);
    return out.list(
            new TreeMap<>(description.nodes()).entrySet(),
            (it, item) -> item.varint(it.getKey()).text(it.getValue()))
        .toArray();
  }

  static HistoryManifest readFrom(ByteReader in) {
    long number = in.varint();
    long wallMillis = in.varint();
    String place = in.text();
    int groups = in.varint32();
    Map<String, String> destinations = readMap(in, ByteReader::text, ByteReader::text);
    Map<String, String> jars = readMap(in, ByteReader::text, ByteReader::text);
    Map<Integer, Span> streams = readMap(in, ByteReader::varint32, Span::readFrom);
    List<Span> checkpoints = in.list(Span::readFrom);
    Map<Integer, String> nodes =
        in.hasMore() ? readMap(in, ByteReader::varint32, ByteReader::text) : Map.of();
    return new HistoryManifest(
        number,
        wallMillis,
        new Description(place, groups, destinations, jars, nodes),
        streams,
        checkpoints);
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
