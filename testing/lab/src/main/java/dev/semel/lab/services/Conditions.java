package dev.semel.lab.services;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * How a service behaves for now. Rates are fractions of effect calls, from 0 to 1.
 *
 * @param medianMillis the median of the log-normal delay before a reply; 0 for none
 * @param errorRate calls that get 503
 * @param lostRate calls that are accepted and never answered
 * @param refusalRate orders whose card is declined, stock sold out, or courier or ticket refused
 * @param stuckRate effects that get 503 on every attempt
 * @param callsPerSecond effect calls beyond this rate get 429; 0 for no limit
 * @param throttleMillis how long a 429 takes
 * @param holdReplies whether effects are accepted with their replies kept back until this is unset
 */
public record Conditions(
    double medianMillis,
    double p99Millis,
    double errorRate,
    double lostRate,
    double refusalRate,
    double stuckRate,
    Outage outage,
    int callsPerSecond,
    int throttleMillis,
    boolean holdReplies) {

  /** The ways in which a service can be out of order. */
  public enum Outage {
    NONE,
    /** Every request gets 503. */
    UNAVAILABLE,
    /** Every effect call gets 429; fences still work. */
    THROTTLED,
    /** No request is answered. */
    SILENT
  }

  static final int MAX_DELAY_MILLIS = 60_000;
  private static final double NORMAL_P99 = 2.3263;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

  public Conditions {
    if (!(medianMillis >= 0 && p99Millis >= medianMillis)) {
      throw new IllegalArgumentException("needs 0 <= medianMillis <= p99Millis");
    }
    for (double rate : new double[] {errorRate, lostRate, refusalRate, stuckRate}) {
      if (!(rate >= 0 && rate <= 1)) {
        throw new IllegalArgumentException("a rate is from 0 to 1, not " + rate);
      }
    }
    if (callsPerSecond < 0) {
      throw new IllegalArgumentException("callsPerSecond must not be negative");
    }
    if (throttleMillis < 0 || throttleMillis > MAX_DELAY_MILLIS) {
      throw new IllegalArgumentException("throttleMillis is from 0 to " + MAX_DELAY_MILLIS);
    }
    if (outage == null) {
      throw new IllegalArgumentException("needs an outage");
    }
  }

  static Conditions reference(double medianMillis, double p99Millis) {
    return new Conditions(medianMillis, p99Millis, 0.001, 0.0002, 0, 0, Outage.NONE, 0, 0, false);
  }

  /** No delay and no faults. Cards are still declined. */
  public Conditions instant() {
    return new Conditions(0, 0, 0, 0, refusalRate, 0, Outage.NONE, 0, 0, false);
  }

  /** These conditions, with the fields of a JSON object put in place of their own. */
  public Conditions with(String changes) {
    try {
      if (!(JSON.readTree(changes) instanceof ObjectNode fields)) {
        throw new IllegalArgumentException("conditions must be a JSON object");
      }
      return JSON.treeToValue(JSON.<ObjectNode>valueToTree(this).setAll(fields), Conditions.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("bad conditions: " + e.getOriginalMessage(), e);
    }
  }

  int drawDelayMillis(RandomGenerator random) {
    if (medianMillis == 0) {
      return 0;
    }
    double delay =
        medianMillis * Math.pow(p99Millis / medianMillis, random.nextGaussian() / NORMAL_P99);
    return (int) Math.min(Math.round(delay), MAX_DELAY_MILLIS);
  }

  /**
   * Replies leave in every so many ticks, since each such tick costs a write for each connection.
   * Rounding to that step moves a delay by at most a sixth of the median, and as often up as down.
   */
  int ticksAReplyStep() {
    return Math.clamp((long) (medianMillis / 3 / Turns.TICK_MILLIS), 1, 4);
  }

  /** Picks the same effects at every attempt. */
  boolean isStuck(int group, long sequence) {
    return stuckRate > 0 && scatter(((long) group << 48) ^ sequence) < stuckRate;
  }

  /** Picks the same orders in every run, but other ones for each action. */
  boolean refuses(long order, int action) {
    return refusalRate > 0 && scatter(order + action) < refusalRate;
  }

  /** A number in [0, 1) that depends only on the input, and evenly so. */
  private static double scatter(long input) {
    return new SplittableRandom(input).nextDouble();
  }
}
