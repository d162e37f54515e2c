package dev.semel.receiver;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a {@link Receiver} remembers. Replaying its journal restores all of it but the
 * leases.
 */
final class ReceiverState {
  /** A fence belongs to a group, whichever destination the call names. */
  private record Group(long cluster, int number) {
    Group(Source source) {
      this(source.cluster(), source.group());
    }
  }

  private final Map<Group, Fence> fences = new HashMap<>();
  private final Map<Source, SourceState> sources = new LinkedHashMap<>();
  private @Nullable String identity;

  @Nullable String identity() {
    return identity;
  }

  void setIdentity(String identity) {
    this.identity = identity;
  }

  long fence(Source source) {
    Fence fence = fences.get(new Group(source));
    return fence == null ? 0 : fence.view();
  }

  /** Every fence is made with a source, so restating every source restates every fence. */
  SourceState of(Source source) {
    SourceState known = sources.get(source);
    if (known == null) {
      known = new SourceState(fences.computeIfAbsent(new Group(source), group -> new Fence()));
      sources.put(source, known);
    }
    return known;
  }

  List<Source> sources() {
    return List.copyOf(sources.keySet());
  }
}
