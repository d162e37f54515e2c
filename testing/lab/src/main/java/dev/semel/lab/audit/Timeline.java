package dev.semel.lab.audit;

import dev.semel.lab.record.ClientRecord.Ended;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Sent;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** A run's figures, second by second from its start, as they follow from the records. */
public final class Timeline {
  /** One second. Requests count in the second for which they were scheduled. */
  public static final class Second {
    public long offered;
    public long requests;
    public long unanswered;

    /** Unanswered requests too, but by when they ended, so the count is whole at once. */
    public long givenUp;

    public long acknowledged;
    public long settled;
    public long calls;
    public final Histogram waitMicros = new Histogram(2);

    /** The waits of new orders alone, which need no old data. */
    public final Histogram orderWaitMicros = new Histogram(2);

    void add(Second other) {
      offered += other.offered;
      requests += other.requests;
      unanswered += other.unanswered;
      givenUp += other.givenUp;
      acknowledged += other.acknowledged;
      settled += other.settled;
      calls += other.calls;
      waitMicros.add(other.waitMicros);
      orderWaitMicros.add(other.orderWaitMicros);
    }
  }

  private final long startMicros;
  private final int firstMeasured;
  private final int endOfLoad;
  private final List<Second> seconds = new ArrayList<>();
  private final Histogram measuredWaits = new Histogram(3);
  private final Histogram measuredDispatch = new Histogram(3);
  private final Histogram measuredSendLag = new Histogram(2);
  private long readBack;

  Timeline(long startMicros, int warmUpSeconds, int durationSeconds) {
    this.startMicros = startMicros;
    this.firstMeasured = warmUpSeconds;
    this.endOfLoad = warmUpSeconds + durationSeconds;
  }

  public Second second(int index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }

  public int length() {
    return seconds.size();
  }

  /** The sum of the seconds from {@code from} up to {@code to}. */
  public Second sum(int from, int to) {
    Second sum = new Second();
    for (int i = from; i < to; i++) {
      sum.add(second(i));
    }
    return sum;
  }

  /** The waits of all requests that were scheduled after the warm-up, answered or not. */
  public Histogram waitMicros() {
    return measuredWaits;
  }

  /** How long after its schedule each of those requests left, which is part of its wait. */
  public Histogram sendLagMicros() {
    return measuredSendLag;
  }

  public Histogram dispatchMicros() {
    return measuredDispatch;
  }

  /** How many orders were read back with a final status after the load. */
  public long readBack() {
    return readBack;
  }

  void ended(Sent sent, Ended ended) {
    Kind kind = sent.kind();
    if (kind == Kind.READ_BACK) {
      readBack += ended.status().isFinal() ? 1 : 0;
      return;
    }
    long wait = Math.max(0, ended.micros() - ended.scheduledMicros());
    Second second = at(ended.scheduledMicros());
    second.requests++;
    if (kind == Kind.PLACE) {
      second.offered++;
      second.orderWaitMicros.recordValue(wait);
    }
    if (ended.ending().unanswered()) {
      second.unanswered++;
      at(ended.micros()).givenUp++;
    }
    second.waitMicros.recordValue(wait);
    if (isMeasured(ended.scheduledMicros())) {
      measuredWaits.recordValue(wait);
      measuredSendLag.recordValue(Math.max(0, sent.micros() - ended.scheduledMicros()));
    }
  }

  void acknowledged(long micros) {
    at(micros).acknowledged++;
  }

  void settled(long micros) {
    at(micros).settled++;
  }

  void called(long micros) {
    at(micros).calls++;
  }

  void dispatched(long causeMicros, long delayMicros) {
    if (isMeasured(causeMicros)) {
      measuredDispatch.recordValue(Math.max(0, delayMicros));
    }
  }

  void add(Timeline other) {
    for (int i = 0; i < other.length(); i++) {
      second(i).add(other.second(i));
    }
    measuredWaits.add(other.measuredWaits);
    measuredDispatch.add(other.measuredDispatch);
    measuredSendLag.add(other.measuredSendLag);
    readBack += other.readBack;
  }

  private boolean isMeasured(long micros) {
    int index = index(micros);
    return index >= firstMeasured && index < endOfLoad;
  }

  private Second at(long micros) {
    return second(index(micros));
  }

  private int index(long micros) {
    return (int) (Math.max(0, micros - startMicros) / 1_000_000);
  }
}
