package dev.semel.format.destination;

/**
 * What a group has committed about a fenced receiver's store, to notice if it is ever restored.
 *
 * @param store the first identity that the receiver gave, or empty
 * @param forgivenThrough a closed effect up to here does not prove that the receiver took it,
 *     because an operator has given one up or has accepted their loss
 * @param highest the receiver's highest sequence has been at least this
 * @param reservations its count of reservations has been at least this
 */
public record ReceiverRecord(String store, long forgivenThrough, long highest, long reservations) {
  public static final ReceiverRecord NONE = new ReceiverRecord("", 0, 0, 0);
}
