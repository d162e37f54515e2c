package dev.semel.http.server;

import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of one connection. A client's IDs rise, so each stream has a place in a ring,
 * next to those that came with it. A slow stream moves to a map when the ring comes round to it.
 */
final class StreamTable<S extends StreamTable.Numbered> {
  interface Numbered {
    int id();
  }

  private @Nullable Object[] ring = new Object[16];
  private final IntObjectHashMap<S> slow = new IntObjectHashMap<>(2);
  private int size;

  int size() {
    return size;
  }

  @Nullable S get(int id) {
    S stream = at(index(id));
    return stream != null && stream.id() == id ? stream : slow.get(id);
  }

  /** Takes a stream whose ID it does not hold. */
  void add(S stream) {
    if (++size > ring.length / 4) {
      List<S> all = all();
      ring = new Object[2 * ring.length];
      slow.clear();
      all.forEach(this::place);
    }
    place(stream);
  }

  @SuppressWarnings("ReferenceEquality")
  void remove(S stream) {
    int index = index(stream.id());
    if (ring[index] == stream) {
      ring[index] = null;
      size--;
    } else if (slow.remove(stream.id()) != null) {
      size--;
    }
  }

  List<S> all() {
    List<S> all = new ArrayList<>(slow.values());
    for (int index = 0; index < ring.length; index++) {
      S stream = at(index);
      if (stream != null) {
        all.add(stream);
      }
    }
    return all;
  }

  private void place(S stream) {
    int index = index(stream.id());
    S older = at(index);
    if (older != null) {
      slow.put(older.id(), older);
    }
    ring[index] = stream;
  }

  @SuppressWarnings("unchecked")
  private @Nullable S at(int index) {
    return (S) ring[index];
  }

  private int index(int id) {
    return (id >>> 1) & (ring.length - 1);
  }
}
