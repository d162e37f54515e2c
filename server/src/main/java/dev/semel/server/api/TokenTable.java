package dev.semel.server.api;

import io.netty.util.concurrent.FastThreadLocal;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a token's holder cheaply, since every request passes here. Its time tells nothing of a
 * token: the hashes have a secret seed, and a match is confirmed in constant time. It never
 * changes.
 */
final class TokenTable {
  private record Found(TokenTable table, String text, int from, int to, Caller caller) {}

  private static final FastThreadLocal<@Nullable Found> LAST_FOUND = new FastThreadLocal<>();

  private final long seed = new SecureRandom().nextLong() | 1;
  private final long[] hashes;
  private final List<Map.Entry<String, Caller>> entries;

  /** If two entries have the same token, the first counts. */
  TokenTable(List<Map.Entry<String, Caller>> entries) {
    this.entries = List.copyOf(entries);
    hashes =
        entries.stream().map(Map.Entry::getKey).mapToLong(it -> hash(it, 0, it.length())).toArray();
  }

  /**
   * Looks for the token that lies between two places in a text. Over HTTP/2, a connection's
   * requests all show the very same string, which is then not read again.
   */
  @SuppressWarnings(
      "ReferenceEquality") // Comparing the texts would take a time that tells of them.
  @Nullable Caller find(String text, int from, int to) {
    Found last = LAST_FOUND.get();
    if (last != null
        && last.text == text
        && last.table == this
        && last.from == from
        && last.to == to) {
      return last.caller;
    }
    Caller caller = search(text, from, to);
    if (caller != null) {
      LAST_FOUND.set(new Found(this, text, from, to, caller));
    }
    return caller;
  }

  private @Nullable Caller search(String text, int from, int to) {
    long hash = hash(text, from, to);
    for (int i = 0; i < hashes.length; i++) {
      if (hashes[i] == hash && isEqual(entries.get(i).getKey(), text, from, to)) {
        return entries.get(i).getValue();
      }
    }
    return null;
  }

  private long hash(String text, int from, int to) {
    long hash = 0;
    for (int at = from; at < to; at++) {
      hash = hash * seed + text.charAt(at);
    }
    return hash;
  }

  private static boolean isEqual(String token, String text, int from, int to) {
    if (token.length() != to - from) {
      return false;
    }
    int difference = 0;
    for (int i = 0; i < token.length(); i++) {
      difference |= token.charAt(i) ^ text.charAt(from + i);
    }
    return difference == 0;
  }
}
