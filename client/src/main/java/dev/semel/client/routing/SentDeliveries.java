package dev.semel.client.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that have an attempt under way, oldest attempt first. They are linked through
 * their own fields, since every request passes here.
 */
final class SentDeliveries {
  private @Nullable Delivery oldest;
  private @Nullable Delivery newest;

  @Nullable Delivery oldest() {
    return oldest;
  }

  /** Makes a delivery the newest, whether or not it was here. */
  void add(Delivery delivery) {
    remove(delivery);
    delivery.listed = true;
    delivery.older = newest;
    if (newest == null) {
      oldest = delivery;
    } else {
      newest.newer = delivery;
    }
    newest = delivery;
  }

  void remove(Delivery delivery) {
    if (!delivery.listed) {
      return;
    }
    if (delivery.older == null) {
      oldest = delivery.newer;
    } else {
      delivery.older.newer = delivery.newer;
    }
    if (delivery.newer == null) {
      newest = delivery.older;
    } else {
      delivery.newer.older = delivery.older;
    }
    delivery.listed = false;
    delivery.older = null;
    delivery.newer = null;
  }

  List<Delivery> copy() {
    List<Delivery> all = new ArrayList<>();
    for (Delivery delivery = oldest; delivery != null; delivery = delivery.newer) {
      all.add(delivery);
    }
    return all;
  }
}
