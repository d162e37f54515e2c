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

  /** A group's highest view, and the end of the latest lease that this view has shown. */
  private static final class Fence {
    long view;
    long leaseEndMillis;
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
    return fence == null ? 0 : fence.view;
  }

  /** The source is remembered too, so that restating every source restates every fence. */
  void raiseFence(Source source, long view) {
    Fence fence = fenceOf(source);
    if (view > fence.view) {
      fence.view = view;
      fence.leaseEndMillis = 0;
    }
    sources.putIfAbsent(source, new SourceState());
  }

  /** Notes a lease of the group's current view, and returns the end of that view's latest. */
  long extendLease(Source source, long endMillis) {
    Fence fence = fenceOf(source);
    fence.leaseEndMillis = Math.max(fence.leaseEndMillis, endMillis);
    return fence.leaseEndMillis;
  }

  SourceState of(Source source) {
    return sources.computeIfAbsent(source, key -> new SourceState());
  }

  List<Source> sources() {
    return List.copyOf(sources.keySet());
  }

  private Fence fenceOf(Source source) {
    return fences.computeIfAbsent(new Group(source), group -> new Fence());
  }
}
