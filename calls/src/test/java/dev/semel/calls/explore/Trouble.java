package dev.semel.calls.explore;

/** The kinds of move that a scenario may allow, beside the ordinary ones. */
enum Trouble {
  /** An ordinary move. These alone must bring every state to its end. */
  NONE,
  TIME_PASSES,
  CANCELLATION,
  /** The call leaves memory, and is read back from its row. */
  SPILL,
  /** The service turns a call away for now, and says so. Or the call is never written. */
  BUSY,
  /** The provider refuses a request before it looks its key up, and keeps no record. */
  INVALID,
  /** The provider marks no replay, and may refuse a key that it has seen. */
  NO_REPLAYS,
  /** The provider takes the call for a duplicate of another action. */
  CLASH,
  /** A request or its reply is lost or late. */
  LOSS,
  /** Something on the way puts an unclear reply in the place of the service's. */
  GATEWAY,
  /** The time is known only as a wide range, or not at all. */
  BAD_CLOCKS,
  /** The primary changes while no attempt is under way. */
  HAND_OVER,
  /** It changes at any moment, and the old one may wake and write a call. */
  FAIL_OVER,
  /** Every member restarts, and loses nothing that had committed. */
  POWER_CUT,
  /** Every member restarts on an earlier snapshot. */
  PUT_BACK,
  /** The log is restored from an archive that lacks its end. */
  RESTORE,
  /** The same, and the lost history knew the call by another ID. */
  RESTORE_UNDER_OTHER_IDS,
  /** The destination gets another address, at which no key of the first means anything. */
  MOVE,
  /** An operator repeats a call, or gives a true order that nothing has asked for. */
  OPERATOR
}
