package dev.semel.larkfield;

/** Something that an order takes hold of at a service, and must give back if the order ends. */
enum Step {
  PAYMENT(1, "payment", "/charge", "/refund", Status.DECLINED),
  STOCK(2, "stock", "/reserve", "/release", Status.SOLD_OUT),
  COURIER(4, "courier", "/book", "/cancel", Status.UNDELIVERABLE),
  TICKET(8, "store", "/ticket", "/void", Status.UNDELIVERABLE);

  /** This step's bit in a stored {@link Progress}. */
  final int bit;

  /** Also the name of the step's outcome handler. */
  final String destination;

  final String path;
  final String undoPath;

  /** How the order ends if the service says no. */
  final Status refused;

  Step(int bit, String destination, String path, String undoPath, Status refused) {
    this.bit = bit;
    this.destination = destination;
    this.path = path;
    this.undoPath = undoPath;
    this.refused = refused;
  }
}
