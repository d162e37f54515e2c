package dev.semel.app.json;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a stored record's writer tells the readers of other jars.
 *
 * <p>The notes follow the JSON as white space: one space if it holds no getters, and then a space
 * or a tab for each bit of each rename. A field would show in maps and exports, break readers of
 * earlier releases, and could be forged by a client. Those releases count the bits from the end, so
 * they pass over the first space.
 *
 * @param omitsGetters whether no field of the record came from a getter
 * @param renames each as a hash of a field's former and present name
 */
public record WriterNotes(boolean omitsGetters, Set<Integer> renames) {
  public static final WriterNotes NONE = new WriterNotes(false, Set.of());

  /**
   * The hash of one rename, which holds only for the objects that it was written for.
   *
   * @param nested their class, or null for the record's outermost object, whatever it is read as
   */
  public static int rename(@Nullable Class<?> nested, String former, String present) {
    return ((nested == null ? "" : nested.getName() + '"') + former + '"' + present).hashCode();
  }

  public WriterNotes and(WriterNotes other) {
    Set<Integer> both = new TreeSet<>(renames);
    both.addAll(other.renames);
    return new WriterNotes(omitsGetters || other.omitsGetters, both);
  }

  public static byte[] appendRenames(byte[] json, Set<Integer> renames) {
    ByteBuffer out = ByteBuffer.allocate(json.length + Integer.SIZE * renames.size()).put(json);
    for (int rename : renames) {
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        out.put((byte) (((rename >> bit) & 1) == 0 ? ' ' : '\t'));
      }
    }
    return out.array();
  }

  static WriterNotes in(byte[] record) {
    Set<Integer> renames = new HashSet<>();
    int rename = 0;
    int bits = 0;
    for (int at = record.length - 1; at >= 0 && (record[at] == ' ' || record[at] == '\t'); at--) {
      rename = (rename << 1) | (record[at] == ' ' ? 0 : 1);
      if (++bits % Integer.SIZE == 0) {
        renames.add(rename);
      }
    }
    return new WriterNotes(bits % Integer.SIZE == 1, renames);
  }
}
