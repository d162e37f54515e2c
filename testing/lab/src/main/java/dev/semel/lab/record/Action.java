package dev.semel.lab.record;

/** What a call asks a service to do. Stored by position: add only at the end. */
public enum Action {
  /** The record is not about a call, or the call could not be understood. */
  NONE,
  CHARGE,
  REFUND,
  RESERVE_STOCK,
  RELEASE_STOCK,
  BOOK_COURIER,
  CANCEL_COURIER,
  OPEN_TICKET,
  VOID_TICKET,
  CONFIRM,
  EMAIL,
  SMS,
  PUSH,
  CANCELLATION
}
