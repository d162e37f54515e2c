package dev.semel.storage;

import java.util.List;

/**
 * The heap that a store needs to know keys to be absent without reading its disk.
 *
 * @param indexBytes what it needs whichever groups it leads
 * @param groupBytes what each group's maps take or would take, largest first
 * @param ledWithoutMaps how many of the groups that it leads find no room for theirs
 */
public record KeyMapUse(long indexBytes, List<Long> groupBytes, int ledWithoutMaps) {
  public static final KeyMapUse NONE = new KeyMapUse(0, List.of(), 0);

  /** Enough to lead any so many of its groups. */
  public long bytesToLead(int groups) {
    return indexBytes + groupBytes.stream().limit(groups).mapToLong(Long::longValue).sum();
  }
}
