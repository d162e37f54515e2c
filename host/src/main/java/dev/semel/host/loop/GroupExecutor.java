package dev.semel.host.loop;

import dev.semel.host.disk.LogRecord;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.Urgency;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group's tasks on whichever loop holds the group, and hides its moves from it: tasks keep
 * their order, its clock runs on, and its writes' tickets go on rising.
 *
 * <p>Methods that do not say "from any thread" must be called from one of the group's tasks.
 */
final class GroupExecutor implements GroupTasks {
  /** Queued tasks run for this long at a time, so that the loop's sockets and ticks get a turn. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Task(Runnable action, @Nullable Runnable ifEnded) {}

  private record Waiter(long ticket, LongConsumer whenDurable) {}

  final int group;
  final RandomGenerator random;

  /** The loop that does this group's HTTP work while the group fills its own, or else null. */
  volatile @Nullable GroupLoop helper;

  private final Resident.Work work;
  private final Runnable afterTask;
  private final Queue<Task> mailbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainComing = new AtomicBoolean();
  private final AtomicLong tasksRun = new AtomicLong();

  /** The writes that are not durable yet, oldest first. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The group's present stay, or its last one while it is on its way to another loop. */
  private Stay stay;

  /** The loop that holds the group, or that it is on its way to. */
  private volatile GroupLoop loop;

  /** The loop that may touch the group. It is null while the group is on its way. */
  private volatile @Nullable GroupLoop holder;

  private long lastTicket;

  GroupExecutor(int group, Resident.Work work, GroupLoop first, RandomGenerator random) {
    this.group = group;
    this.work = work;
    afterTask = work::afterTask;
    this.random = random;
    loop = first;
    holder = first;
    stay = new Stay(first, 0, 0);
    first.add(stay.resident);
  }

  @Override
  public int group() {
    return group;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** From any thread. It may be out of date by the time that it is used. */
  GroupLoop loop() {
    return loop;
  }

  /** On a loop: whether that loop may touch the group. */
  boolean isOn(GroupLoop current) {
    return current.equals(holder);
  }

  /** From any thread: how many tasks the group has run, as a measure of its share of the work. */
  long tasksRun() {
    return tasksRun.getOpaque();
  }

  /** From any thread: queues a task, which is dropped if the host ends first. */
  @Override
  public void execute(Runnable task) {
    post(new Task(task, null));
  }

  /**
   * From any thread: runs a task at once, after any that are queued, if the caller is on the
   * group's loop and in no other task. Otherwise it queues it.
   */
  void dispatch(Runnable task) {
    dispatch(task, null);
  }

  /** Like {@link #dispatch(Runnable)}, but runs {@code ifEnded} instead if the host has ended. */
  void dispatch(Runnable task, @Nullable Runnable ifEnded) {
    if (isAtHand()) {
      run(task, ifEnded);
    } else {
      post(new Task(task, ifEnded));
    }
  }

  /** From any thread: runs a task if {@link #dispatch} would do so at once, and says whether. */
  boolean runAtOnce(Runnable task) {
    boolean runs = isAtHand();
    if (runs) {
      run(task, null);
    }
    return runs;
  }

  /** Runs the queued tasks if the caller may, and returns whether it may run another. */
  private boolean isAtHand() {
    GroupLoop present = holder;
    return present != null && present.isFree() && runQueued(present) && present.equals(holder);
  }

  /** Moves the group to another loop. The task that calls this must not touch the group again. */
  void moveTo(GroupLoop target) {
    Stay ending = stay;
    if (target.equals(ending.loop)) {
      return;
    }
    ending.loop.ticker.advanceClock();
    long nanos = nanos();
    ending.loop.remove(ending.resident);
    ending.over = true;
    holder = null;
    loop = target;
    target.executeAlways(() -> arrive(target, nanos));
  }

  /** The group's clock, which advances with its loop's ticks and leaves out that loop's pauses. */
  @Override
  public long nanos() {
    return stay.loop.ticker.nanos() + stay.clockOffsetNanos;
  }

  /** The clock of the present loop, which all of its groups share. It jumps at a move. */
  long loopNanos() {
    return stay.loop.ticker.nanos();
  }

  /** The sender of the present loop. Its results come back on that loop, wherever the group is. */
  Sender sender() {
    return stay.loop.sender;
  }

  /** Gives a test, for any thread, of whether the group's present stay has ended. */
  BooleanSupplier hasLeftThisLoop() {
    return stay.isOver;
  }

  /** Ends the rest of the group and its loop, because the group needs its ticks. */
  void wake() {
    stay.loop.wake(stay.resident);
  }

  boolean isAsleep() {
    return stay.resident.isAsleep();
  }

  void requestSeal(Urgency urgency) {
    stay.loop.requestSeal(stay.resident, urgency);
  }

  boolean mayCall() {
    return stay.loop.mayCall(stay.resident);
  }

  void requestCalls() {
    stay.loop.requestCalls(stay.resident);
  }

  void send(Member to, Message message) {
    stay.loop.send(frames -> frames.send(to, group, message));
  }

  void post(int node, int toGroup, Parcel parcel) {
    stay.loop.send(frames -> frames.post(node, toGroup, parcel));
  }

  /** Returns the record's ticket, with which {@code whenDurable} is called later. */
  long write(LogRecord record, LongConsumer whenDurable) {
    afterWrites(whenDurable);
    stay.loop.output.write(record);
    return lastTicket;
  }

  /** Calls back once all that this node has written so far is durable. */
  @SuppressWarnings("ReferenceEquality") // Only saves calls: a group's writes come in runs.
  void afterWrites(LongConsumer whenDurable) {
    LoopOutput output = stay.loop.output;
    lastTicket = output.ticket() + stay.ticketOffset;
    Waiter last = waiters.peekLast();
    if (last == null || last.ticket() != lastTicket || last.whenDurable() != whenDurable) {
      waiters.add(new Waiter(lastTicket, whenDurable));
      output.await(stay);
    }
  }

  private void post(Task task) {
    mailbox.add(task);
    requestDrain();
  }

  private void requestDrain() {
    if (!drainComing.getAndSet(true)) {
      GroupLoop present = loop;
      present.executeAlways(() -> drain(present));
    }
  }

  /** If the group is not on this loop, it does nothing, because every arrival drains too. */
  private void drain(GroupLoop current) {
    if (!current.equals(holder)) {
      return;
    }
    if (runQueued(current)) {
      drainComing.set(false);
      if (!mailbox.isEmpty()) {
        requestDrain();
      }
    } else {
      current.atEndOfTurn(() -> drain(current));
    }
  }

  /** Returns false if the slice of time ended before the tasks did. */
  private boolean runQueued(GroupLoop current) {
    if (mailbox.isEmpty()) {
      return true;
    }
    long endNanos = current.nanoTime() + SLICE_NANOS;
    while (current.equals(holder) && !mailbox.isEmpty()) {
      if (current.nanoTime() - endNanos > 0) {
        return false;
      }
      Task task = mailbox.remove();
      run(task.action(), task.ifEnded());
    }
    return true;
  }

  private void run(Runnable task, @Nullable Runnable ifEnded) {
    tasksRun.setOpaque(tasksRun.getPlain() + 1);
    Stay present = stay;
    if (present.loop.run(task)) {
      if (!present.over) {
        present.loop.run(afterTask);
      }
    } else if (ifEnded != null) {
      ifEnded.run();
    }
  }

  private void arrive(GroupLoop target, long nanos) {
    boolean unsealed = stay.resident.hasOpenBatch();
    target.ticker.advanceClock();
    target.ticker.wake();
    stay = new Stay(target, nanos - target.ticker.nanos(), lastTicket + 1 - target.output.ticket());
    target.add(stay.resident);
    if (!waiters.isEmpty()) {
      // The last loop has appended these writes, so this loop's next chunk comes after them.
      target.output.await(stay);
    }
    if (unsealed) {
      requestSeal(Urgency.PROMPT);
    }
    holder = target;
    drain(target);
  }

  /** The group's time on one loop. It hears which of that loop's chunks are durable. */
  private final class Stay implements LongConsumer {
    final GroupLoop loop;
    final Resident resident = new Resident(work);
    final long clockOffsetNanos;
    final long ticketOffset;

    /** Only this stay's loop sets it. */
    volatile boolean over;

    final BooleanSupplier isOver = () -> over;

    Stay(GroupLoop loop, long clockOffsetNanos, long ticketOffset) {
      this.loop = loop;
      this.clockOffsetNanos = clockOffsetNanos;
      this.ticketOffset = ticketOffset;
    }

    @Override
    public void accept(long chunkTicket) {
      while (!over
          && !waiters.isEmpty()
          && waiters.element().ticket() <= chunkTicket + ticketOffset) {
        Waiter waiter = waiters.remove();
        waiter.whenDurable().accept(waiter.ticket());
      }
    }
  }
}
