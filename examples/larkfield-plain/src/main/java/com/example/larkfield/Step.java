package com.example.larkfield;

/** Something that an order takes hold of at a service, and must give back if the order ends. */
enum Step {
  PAYMENT("payment", "/charge", "/refund", Status.DECLINED),
  STOCK("stock", "/reserve", "/release", Status.SOLD_OUT),
  COURIER("courier", "/book", "/cancel", Status.UNDELIVERABLE),
  TICKET("store", "/ticket", "/void", Status.UNDELIVERABLE);

  /** Also the name of the step's outcome handler. */
  final String destination;

  final String path;
  final String undoPath;

  /** How the order ends if the service says no. */
  final Status refused;

  Step(String destination, String path, String undoPath, Status refused) {
    this.destination = destination;
    this.path = path;
    this.undoPath = undoPath;
    this.refused = refused;
  }
}
