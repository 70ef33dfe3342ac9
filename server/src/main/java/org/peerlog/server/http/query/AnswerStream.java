package org.peerlog.server.http.query;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.Unpooled;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.engine.collection.RowBuffer;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.peer.process.OwnThread;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.QueryRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one answer from its worker to its client.
 *
 * <p>The engine is never made to wait for a client, since its tables at every peer would wait too.
 * So the worker adds rows to a {@link RowBuffer}, and wakes the event loop only when a block is
 * full, when rows have waited {@link #LINGER_MILLIS}, or at the verdict. A quick query therefore
 * costs one hand-over and one write.
 *
 * <p>Invariant: the engine's verdict is sent only after every row before it. If any row is dropped,
 * the client gets an incomplete verdict or none. Every verdict has the versions that the rows
 * before it rest on, whoever ends the answer.
 */
final class AnswerStream implements Queries.Client {

  private static final Logger LOG = LoggerFactory.getLogger(AnswerStream.class);
  private static final long LINGER_MILLIS = 30;

  /** How long after the deadline the engine has for its verdict, of the second that is promised. */
  static final Duration GRACE = Duration.ofMillis(700);

  /** A walk that may take so long is expected to be slow under load, and not refused for that. */
  private static final Duration LONG_DEADLINE = Duration.ofMinutes(1);

  /** After this, such a walk shows its progress though admission has not confirmed it. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

  /** After so many parts, an answer waits for its turn on the event loop before each. */
  private static final int PARTS_AT_ONCE = 4;

  private static final Executor SPILL_READER = OwnThread.queue("spill-reader");

  /** An answer moves down this list, and may skip any of it. */
  private enum State {
    /** On provisional admission. Nothing is written, since a 200 could not be taken back. */
    HELD,
    /** The engine is at work, and rows are sent as they come. */
    STREAMING,
    /** The verdict has come, and follows the rows that are left. */
    DRAINING,
    /** The engine is heard no more, and the event loop is about to end the answer without it. */
    STOPPING,
    ENDED
  }

  /** When the event loop will next look for something to send. */
  private enum Wake {
    NOT_PLANNED,
    AFTER_LINGERING,
    AT_ONCE
  }

  private final Call call;
  private final Duration deadline;
  private final Queries.Admitted query;
  private final String id;
  private final Shared shared;
  private final AnswerFormat format;

  // Guarded by this: the worker fills, and the event loop takes.
  private final RowBuffer unsent;
  private State state = State.HELD;
  private Wake wake = Wake.NOT_PLANNED;
  private boolean isLoading;
  private @Nullable List<Wait> waiting;
  private long unsentProgress;
  private @Nullable Verdict verdict;
  private Supplier<Verdict> soFar = () -> Verdict.EMPTY;
  private List<Wait> awaited = List.of();

  /** Whether there has been a row, progress, or word of a peer that is awaited. */
  private volatile boolean hasHadNews;

  // Confined to the event loop.
  private final HttpServerResponse response;
  private final Vertx vertx;
  private final ReaderWatch reader;
  private final ReadRight right;
  private long deadlineTimer = ReaderWatch.NO_TIMER;
  private long rowsSent;
  private long partsSent;

  /** What all of a node's streams have in common. */
  record Shared(
      Supplier<RecordSignature.Signer> signer,
      Duration patience,
      Timer complete,
      Timer incomplete,
      Counter cancelled) {
    /** Counts and logs a verdict. */
    void noteEnd(Call call, String queryId, Verdict reached) {
      Duration took = call.exchange().sinceArrival();
      (reached.isComplete() ? complete : incomplete).record(took);
      LOG.info(
          "query {} at {} by {}: {}, {} rows, {} ms",
          queryId,
          call.peer().name(),
          call.caller().name(),
          reached.isComplete() ? "complete" : reached.missing().getFirst().reason().code(),
          reached.stats().rows(),
          took.toMillis());
    }
  }

  AnswerStream(
      Call call,
      CheckedQuery.Sound checked,
      List<String> columns,
      Queries.Admitted query,
      Shared shared) {
    QueryRequest request = checked.request();
    this.call = call;
    this.right = new ReadRight(call, checked.query(), checked.current());
    this.deadline = request.deadline();
    this.query = query;
    this.id = HexFormat.of().toHexDigits(query.queryId());
    this.shared = shared;
    this.format =
        CsvAnswer.isWanted(call)
            ? new CsvAnswer(columns, request.today(), id)
            : new JsonAnswer(call, request, columns, id, shared);
    this.unsent = new RowBuffer(call.exchange().memory());
    this.response = call.exchange().response();
    this.vertx = call.exchange().loop().owner();
    this.reader =
        new ReaderWatch(
            call.exchange(),
            vertx,
            () -> abandon(Missing.Reason.LIMIT, "the client stopped reading the answer"));
  }

  /** Call it on the event loop. */
  void start() {
    watchDeadline(deadline.plus(GRACE).minus(call.exchange().sinceArrival()));
    call.exchange().onInterrupt(this::interrupted);
    if (hearsEngine()) {
      response.drainHandler(_ -> clientHasRead());
      query.start(this);
    }
  }

  @Override
  public synchronized void confirmed() {
    if (state == State.HELD) {
      state = State.STREAMING;
      sendSoon();
    }
  }

  /** Takes no lock, since admission asks while it holds its own. */
  @Override
  public boolean hasSomethingToSend() {
    return hasHadNews && format.hasVerdict();
  }

  @Override
  public synchronized boolean mayBeRefused() {
    return state == State.HELD;
  }

  @Override
  public synchronized void refused(Queries.Busy busy) {
    if (state == State.HELD) {
      stopThen(() -> refuse(Refusal.busy(busy.retryAfter())));
    }
  }

  @Override
  public synchronized void began(Supplier<Verdict> ofQuery) {
    if (hearsEngine()) {
      soFar = ofQuery;
    }
  }

  @Override
  public void rows(List<Row> rows) {
    add(rows.size(), () -> unsent.addAll(rows, this), () -> rows.forEach(format::found));
  }

  @Override
  public void block(RowBlock rows) {
    add(rows.count(), () -> unsent.addAll(rows, this), () -> format.found(rows));
  }

  private void add(int count, Runnable buffer, Runnable tellFormat) {
    if (!hearsEngine()) {
      return;
    }
    hasHadNews |= count > 0;
    try {
      format.reserve(count);
      buffer.run();
      added(tellFormat);
    } catch (MemoryLimitException e) {
      synchronized (this) {
        if (hearsEngine()) {
          stopThen(() -> fellBehind(e));
        }
      }
    }
  }

  private synchronized void added(Runnable tellFormat) {
    tellFormat.run();
    if (unsent.hasFullBlock()) {
      sendSoon();
    } else if (wake == Wake.NOT_PLANNED && maySend()) {
      wake = Wake.AFTER_LINGERING;
      onLoop(() -> vertx.setTimer(LINGER_MILLIS, _ -> send()));
    }
  }

  @Override
  public synchronized void waiting(List<Wait> peers) {
    waiting = peers;
    awaited = peers;
    hasHadNews |= !peers.isEmpty();
    sendSoon();
  }

  @Override
  public synchronized void progress(long parts) {
    if (format.showsProgress()) {
      unsentProgress = parts;
      hasHadNews = true;
      if (deadline.compareTo(LONG_DEADLINE) >= 0
          && call.exchange().sinceArrival().compareTo(LONGEST_HOLD) >= 0) {
        confirmed();
      }
      sendSoon();
    }
  }

  @Override
  public void verdict(Verdict reached) {
    MemoryLimitException lack = null;
    if (reached.missing().size() > OwnVerdicts.FEW_MISSING) {
      try { // The query paid for this list until now, and a client may be slow to read it.
        call.exchange()
            .memory()
            .reserve(reached.missing().stream().mapToLong(Missing::memoryBytes).sum());
      } catch (MemoryLimitException e) {
        lack = e;
      }
    }
    conclude(reached, lack);
  }

  /**
   * @param lack why the verdict can't be held, or null if it can
   */
  private synchronized void conclude(Verdict reached, @Nullable MemoryLimitException lack) {
    if (!hearsEngine()) {
      return;
    }
    verdict = reached;
    call.exchange().strandedWhen(() -> false); // The rest needs no worker.
    if (hasLostItsCopy(reached) || (!reached.isComplete() && call.copy().isStuck())) {
      // 503, or no verdict. A verdict would be final, though the other copy may be serving.
      stopThen(() -> refuse(Refusal.unavailable("this copy has stopped serving; ask the other")));
    } else if (reached.isBusy()) {
      stopThen(() -> crowdedOut(Refusal.crowdedOut(reached.cause())));
    } else if (lack != null) {
      stopThen(() -> fellBehind(lack));
    } else if (!reached.isComplete() && !format.hasVerdict()) {
      stopThen(() -> cutShort(reached));
    } else {
      state = State.DRAINING;
      sendSoon();
    }
  }

  private synchronized boolean hearsEngine() {
    return state == State.HELD || state == State.STREAMING;
  }

  private synchronized boolean maySend() {
    return state == State.DRAINING || (state == State.STREAMING && format.hasVerdict());
  }

  private synchronized void stopThen(Runnable ending) {
    state = State.STOPPING;
    onLoop(ending);
  }

  /** The engine reads the peer that was asked from this copy alone. */
  private boolean hasLostItsCopy(Verdict reached) {
    String asked = call.peer().name().toString();
    return reached.missing().stream()
        .anyMatch(each -> each.reason() == Missing.Reason.UNREACHABLE && each.peer().equals(asked));
  }

  private synchronized void sendSoon() {
    if (wake != Wake.AT_ONCE && maySend()) {
      wake = Wake.AT_ONCE;
      onLoop(this::send);
    }
  }

  /** Writes as much as the client has room for. */
  private void send() {
    while (partsSent < PARTS_AT_ONCE) {
      if (!sendPart()) {
        return;
      }
    }
    call.exchange()
        .inTurn(
            () -> {
              if (sendPart()) {
                send();
              }
            });
  }

  /** Returns whether there is more, for which the caller must come back. */
  private boolean sendPart() {
    RowBlock rows;
    List<Wait> peers;
    long progress;
    Verdict last;
    boolean hasMore;
    synchronized (this) {
      wake = Wake.NOT_PLANNED;
      if (!maySend()) {
        return false;
      }
      if (response.writeQueueFull()) {
        reader.await(shared.patience());
        return false;
      }
      if (unsent.isNextOnDisk()) {
        loadNextRows();
        return false;
      }
      rows = unsent.take();
      hasMore = !unsent.isEmpty();
      wake = hasMore ? Wake.AT_ONCE : Wake.NOT_PLANNED;
      peers = hasMore ? null : waiting;
      waiting = hasMore ? waiting : null;
      last = hasMore ? null : verdict;
      progress = unsentProgress;
      unsentProgress = 0;
    }
    if (right.refusalOfToken() instanceof Refusal why) {
      interrupted(why);
      return false;
    }
    if (rows.count() > 0 && right.withdrawnRelation() instanceof String relation) {
      abandon(Missing.Reason.DENIED, "its export of " + relation + " was narrowed meanwhile");
      return false;
    }
    if (progress > 0) {
      format.progress(progress);
    }
    write(rows, peers, last);
    return hasMore;
  }

  /** The event loop must not wait for a disk that may hang, and nor must the virtual threads. */
  private synchronized void loadNextRows() {
    if (!isLoading) {
      isLoading = true;
      SPILL_READER.execute(this::readSpill);
    }
  }

  private void readSpill() {
    try {
      unsent.loadNext(this);
      synchronized (this) {
        isLoading = false;
        sendSoon();
      }
    } catch (MemoryLimitException e) {
      synchronized (this) {
        if (maySend()) {
          stopThen(() -> fellBehind(e));
        }
      }
    }
  }

  private void write(RowBlock rows, @Nullable List<Wait> peers, @Nullable Verdict last) {
    if (!response.headWritten()) {
      format.begin(response, last != null);
    }
    rowsSent += rows.count();
    partsSent += rows.count() == 0 ? 0 : 1;
    if (last != null) {
      Future<ByteBuffer> rest = format.lastPart(rows, peers, last);
      end();
      rest.onComplete(
          part -> call.exchange().sent(response.end(wrap(part))), call.exchange()::refuse);
      shared.noteEnd(call, id, last);
      return;
    }
    Buffer part = wrap(format.part(rows, peers));
    if (part.length() > 0) {
      response.write(part);
    }
  }

  private void clientHasRead() {
    reader.hasRead();
    sendSoon();
  }

  private void watchDeadline(Duration left) {
    deadlineTimer = vertx.setTimer(Math.max(1, left.toMillis()), _ -> overdue());
  }

  private synchronized void overdue() {
    if (state == State.HELD) {
      stopThen(() -> refuse(Refusal.busy(Queries.Busy.FOR_A_SECOND.retryAfter())));
    } else if (state == State.STREAMING) {
      stopThen(
          () ->
              abandon(
                  Missing.Reason.DEADLINE, "the origin was too busy to sum up by the deadline"));
    } else if (state == State.DRAINING && format.hasVerdict() && verdict instanceof Verdict due) {
      // A complete answer is not cut short for the time that its own client has taken to read it.
      Duration excused = due.isComplete() ? reader.timeAwaited() : Duration.ZERO;
      Duration left = deadline.plus(GRACE).plus(excused).minus(call.exchange().sinceArrival());
      if (left.isPositive() || (due.isComplete() && reader.isAwaited())) {
        watchDeadline(left.isPositive() ? left : Duration.ofMillis(LINGER_MILLIS));
      } else if (unsent.hasFullBlock()) {
        stopThen(() -> cutShort(due.withUnsentRows(call.peer().name().toString(), rowsSent)));
      }
    }
  }

  private void interrupted(Refusal why) {
    if (!response.closed() && call.exchange().memory().isRevoked()) {
      fellBehind(call.exchange().memory().loss());
    } else if (response.closed() || !response.headWritten() || why.status() == 503) {
      refuse(why);
    } else {
      abandon(Missing.Reason.DENIED, String.valueOf(why.getMessage()));
    }
  }

  private void fellBehind(MemoryLimitException cause) {
    if (cause.isTooLargeAlone()) { // Asking again would not help, so it gets a verdict.
      abandon(
          Missing.Reason.LIMIT,
          "the answer came faster than the client read it, and filled its memory");
    } else {
      crowdedOut(Refusal.crowdedOut());
    }
  }

  /** Once the answer has begun it is too late for 429, and the client is still owed a verdict. */
  private void crowdedOut(Refusal why) {
    if (response.headWritten()) {
      abandon(Missing.Reason.LIMIT, String.valueOf(why.getMessage()));
    } else {
      refuse(why);
    }
  }

  private void abandon(Missing.Reason reason, String detail) {
    Supplier<Verdict> source;
    List<Wait> overdue;
    synchronized (this) {
      source = verdict instanceof Verdict given ? () -> given : soFar;
      overdue = reason == Missing.Reason.DEADLINE ? awaited : List.of();
    }
    cutShort(OwnVerdicts.cutShort(call, reason, detail, source, overdue, rowsSent));
  }

  /** Ends with an incomplete verdict, in place of the rows that are left. */
  private void cutShort(Verdict incomplete) {
    if (!end()) {
      return;
    }
    if (format.hasVerdict()) {
      write(RowBlock.EMPTY, null, incomplete);
    } else {
      call.exchange().refuse(CsvAnswer.refusal(incomplete));
      shared.noteEnd(call, id, incomplete);
    }
  }

  /** Ends with an error, or if it is too late for that, by dropping the connection. */
  private void refuse(Refusal why) {
    if (end()) {
      String how = response.closed() ? "the client hung up" : "refused, since " + why.getMessage();
      LOG.info("query {} at {} by {}: {}", id, call.peer().name(), call.caller().name(), how);
      if (!response.closed()) {
        call.exchange().refuse(why);
      }
    }
  }

  /** Stops the query if it is still running. Returns false if the answer had ended already. */
  private boolean end() {
    boolean isRunning;
    synchronized (this) {
      if (state == State.ENDED) {
        return false;
      }
      state = State.ENDED;
      isRunning = verdict == null;
      verdict = null; // A stalled connection keeps this stream alive.
      soFar = () -> Verdict.EMPTY;
      awaited = List.of();
    }
    vertx.cancelTimer(deadlineTimer);
    reader.stop();
    if (isRunning) {
      query.cancel();
      shared.cancelled().increment();
    }
    return true;
  }

  private void onLoop(Runnable action) {
    try {
      call.exchange().loop().runOnContext(_ -> action.run());
    } catch (RejectedExecutionException e) {
      LOG.debug("an answer outlived the server, and its connection is closed");
    }
  }

  static Buffer wrap(ByteBuffer lines) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(lines));
  }
}
