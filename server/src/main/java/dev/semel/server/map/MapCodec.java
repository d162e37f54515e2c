package dev.semel.server.map;

import dev.semel.app.HandlerLimits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A map as the body of a request, or as a record: JSON, in gzip if it would not fit otherwise. */
public final class MapCodec {
  private static final int MOST_PLAIN_BYTES = 8 << 20;
  private static final byte FIRST_OF_GZIP = 0x1f;

  private MapCodec() {}

  public static byte[] encode(ClusterMap map) {
    byte[] json = StatusJson.write(map);
    if (json.length <= HandlerLimits.BODY_BYTES) {
      return json;
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** Throws an {@link IllegalArgumentException} that says why the bytes are no map. */
  public static ClusterMap decode(byte[] bytes) {
    if (!isPacked(bytes)) {
      return StatusJson.read(bytes, ClusterMap.class);
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return StatusJson.read(in.readNBytes(MOST_PLAIN_BYTES), ClusterMap.class);
    } catch (IOException e) {
      throw new IllegalArgumentException("the map is neither JSON nor whole gzip", e);
    }
  }

  /** Whether a release below feature level 7 would fail to read this map, or drop a part of it. */
  public static boolean needsLevel7(ClusterMap map) {
    return !map.dead().isEmpty() || !map.preferred().isEmpty() || isPacked(encode(map));
  }

  private static boolean isPacked(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == FIRST_OF_GZIP;
  }
}
