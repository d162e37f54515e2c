package dev.semel.app.json;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The renames that a stored record's writer knew, each as a hash of a field's former and present
 * name.
 *
 * <p>They follow the JSON as white space, a space or a tab for each bit. A field would show in maps
 * and exports, break readers of earlier releases, and could be forged by a client.
 */
public final class Renames {
  private Renames() {}

  /**
   * The hash of one rename, which holds only for the objects that it was written for.
   *
   * @param nested their class, or null for the record's outermost object, whatever it is read as
   */
  public static int of(@Nullable Class<?> nested, String former, String present) {
    return ((nested == null ? "" : nested.getName() + '"') + former + '"' + present).hashCode();
  }

  public static byte[] append(byte[] json, Set<Integer> renames) {
    ByteBuffer out = ByteBuffer.allocate(json.length + Integer.SIZE * renames.size()).put(json);
    for (int rename : renames) {
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        out.put((byte) (((rename >> bit) & 1) == 0 ? ' ' : '\t'));
      }
    }
    return out.array();
  }

  static Set<Integer> in(byte[] record) {
    Set<Integer> renames = new HashSet<>();
    int rename = 0;
    for (int at = record.length - 1; at >= 0 && (record[at] == ' ' || record[at] == '\t'); at--) {
      rename = (rename << 1) | (record[at] == ' ' ? 0 : 1);
      if ((record.length - at) % Integer.SIZE == 0) {
        renames.add(rename);
      }
    }
    return renames;
  }
}
