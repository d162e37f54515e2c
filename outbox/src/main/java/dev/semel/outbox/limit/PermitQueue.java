package dev.semel.outbox.limit;

/**
 * Hands out permits for calls at a rate, to a node's groups in the order in which they asked. A
 * ticket holds a place in line and not a time, so a change of rate applies to it at once. Each
 * {@link Priority} has a line of its own. Thread-safe.
 */
final class PermitQueue {
  /** What a line may take of the permits that it shares with the lines after it. */
  private static final double SHARE = 0.875;

  /** A ticket is for about a tick's permits, so that busy groups take turns. */
  private static final double TICKET_SECONDS = 0.01;

  /** Permits that nobody has asked for are kept for this long. */
  private static final double SPARE_SECONDS = 0.1;

  /** One group's place in one line. Only the permit queue reads or changes it. */
  static final class Ticket {
    private final Priority priority;
    private int round;
    private int permits;
    private double place;

    Ticket(Priority priority) {
      this.priority = priority;
    }
  }

  /** Running totals of permits. A ticket is due when {@code served} reaches its place. */
  private static final class Line {
    double booked;
    double served;

    /** Serves up to its share of {@code permits}, and returns how many are left. */
    double serveShare(double permits) {
      return serve(permits * SHARE) + permits * (1 - SHARE);
    }

    /** Serves up to {@code permits}, and returns how many are left. */
    double serve(double permits) {
      double owed = booked - served;
      served = permits >= owed ? booked : served + permits;
      return Math.max(0, permits - owed);
    }
  }

  private Line newEffects = new Line();
  private Line backlog = new Line();
  private Line failing = new Line();
  private double perSecond;
  private double spare;
  private long earnedNanos;
  private volatile int round;

  PermitQueue(long nowNanos) {
    earnedNanos = nowNanos;
  }

  /** Rises at each restart. Tickets and permits of an earlier round are void. */
  int round() {
    return round;
  }

  /** Voids all tickets, since those booked at a high rate would take long to serve at a low one. */
  synchronized void restart(int atOnce, long nowNanos) {
    round = round + 1;
    newEffects = new Line();
    backlog = new Line();
    failing = new Line();
    spare = atOnce;
    earnedNanos = nowNanos;
  }

  synchronized void setRate(double permitsPerSecond, long nowNanos) {
    earn(nowNanos);
    perSecond = permitsPerSecond;
  }

  /** Joins the line unless the ticket is in it, and returns the ticket's permits if it is due. */
  synchronized int claim(Ticket ticket, int wanted, long nowNanos) {
    earn(nowNanos);
    Line line =
        switch (ticket.priority) {
          case NEW_EFFECTS -> newEffects;
          case BACKLOG -> backlog;
          case FAILING -> failing;
        };
    if (ticket.permits == 0 || ticket.round != round) {
      ticket.round = round;
      ticket.permits = Math.clamp((long) (perSecond * TICKET_SECONDS), 1, wanted);
      line.booked += ticket.permits;
      ticket.place = line.booked;
      spare = line.serve(spare);
    }
    int due = line.served >= ticket.place ? ticket.permits : 0;
    ticket.permits -= due;
    return due;
  }

  private void earn(long nowNanos) {
    // Another loop may have read the clock later than this one, and come here first.
    if (nowNanos - earnedNanos > 0) {
      double earned = perSecond * (nowNanos - earnedNanos) / 1e9;
      earnedNanos = nowNanos;
      double left = failing.serve(backlog.serveShare(newEffects.serveShare(earned)));
      left = newEffects.serve(backlog.serve(left));
      spare = Math.min(spare + left, 1 + perSecond * SPARE_SECONDS);
    }
  }
}
