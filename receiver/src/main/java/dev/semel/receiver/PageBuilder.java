package dev.semel.receiver;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills one page of taken effects, within the caller's limit and a bound on its size. */
final class PageBuilder {
  static final int MAX_ITEMS = 10_000;
  static final int MAX_BODY_BYTES = 256 * 1024;

  private final Call.Taken call;
  private final List<Answer.Page.Item> items = new ArrayList<>();
  private int bodyBytes;

  PageBuilder(Call.Taken call) {
    this.call = call;
  }

  /** Adds the next effect in sequence order, and says whether there is room for another. */
  boolean add(long sequence, @Nullable Outcome outcome) {
    items.add(new Answer.Page.Item(sequence, outcome));
    bodyBytes += outcome == null ? 0 : outcome.body().length;
    return hasRoom();
  }

  Answer.Page build() {
    long through = hasRoom() ? call.through() : items.get(items.size() - 1).sequence();
    return new Answer.Page(items, through);
  }

  private boolean hasRoom() {
    return items.size() < Math.min(call.limit(), MAX_ITEMS) && bodyBytes < MAX_BODY_BYTES;
  }
}
