package org.peerlog.http.query;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.Unpooled;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.value.Row;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one answer from its worker to its client.
 *
 * <p>The worker turns rows into JSON while they are hot in its cache, and wakes the event loop only
 * when a part is full, when rows have waited {@link #LINGER_MILLIS}, or at the verdict. So a quick
 * query costs one hand-over and one write. Nothing is written while the query is on provisional
 * admission, since a 200 could not be taken back.
 *
 * <p>Invariant: the engine's verdict is sent only after every row before it. If any row is dropped,
 * the client gets an incomplete verdict or none.
 */
final class AnswerStream implements Queries.Client {
  static final String CONTENT_TYPE = "application/x-ndjson";

  private static final Logger LOG = LoggerFactory.getLogger(AnswerStream.class);
  private static final long LINGER_MILLIS = 30;

  /** How long after the deadline the engine has for its verdict, of the second that is promised. */
  static final Duration GRACE = Duration.ofMillis(850);

  static final String TOO_BUSY = "the origin was too busy to sum up by the deadline";

  /** After so many parts, other connections get a turn on the event loop. */
  private static final int PARTS_IN_A_ROW = 4;

  /** What may be left to send when an answer is cut short, or repeated in it at its deadline. */
  private static final long MOST_LEFT_BYTES = 1 << 20;

  private static final long NO_TIMER = -1;

  private final Call call;
  private final QueryRequest request;
  private final Shared shared;

  // Guarded by this: the worker fills, and the event loop takes.
  private final Spool spool;
  private boolean isWakingSoon = true;
  private boolean isConfirmed;
  private boolean isOver;

  private boolean isSendingSoon;
  private @Nullable Verdict verdict;

  // Confined to the event loop.
  private final HttpServerResponse response;
  private final Vertx vertx;
  private Queries.@Nullable Admitted admitted;
  private long lingerTimer = NO_TIMER;
  private long timer = NO_TIMER;
  private long rowsSent;
  private boolean isBehind;
  private boolean isEnded;

  /** What all of a node's streams have in common. */
  record Shared(Duration patience, Timer complete, Timer incomplete, Counter cancelled) {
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

  AnswerStream(Call call, QueryRequest request, List<String> columns, Shared shared) {
    this.call = call;
    this.request = request;
    this.shared = shared;
    this.response = call.exchange().response();
    this.vertx = call.exchange().loop().owner();
    this.spool = new Spool(columns, call.exchange().memory());
  }

  /** Call it on the event loop. */
  void start(Queries.Admitted query) {
    admitted = query;
    call.exchange().onInterrupt(this::interrupted);
    if (!isEnded) {
      query.start(this);
      awaitEngine();
    }
  }

  @Override
  public synchronized void confirmed() {
    if (!isOver && !isConfirmed) {
      isConfirmed = true;
      onLoop(this::flush);
    }
  }

  @Override
  public synchronized boolean mayBeRefused() {
    return !isConfirmed;
  }

  @Override
  public synchronized void refused(Queries.Busy busy) {
    if (!isOver && !isConfirmed) {
      isOver = true;
      onLoop(() -> refuse(Refusal.busy(busy.retryAfter())));
    }
  }

  @Override
  public synchronized void rows(List<Row> rows) {
    if (isOver) {
      return;
    }
    try {
      if (spool.add(rows)) {
        sendSoon();
      }
    } catch (MemoryLimitException e) {
      outOfMemory(e);
    }
    if (spool.hasUncutRows() && !isWakingSoon) {
      isWakingSoon = true;
      onLoop(this::linger);
    }
  }

  @Override
  public synchronized void waiting(List<Wait> peers) {
    if (!isOver) {
      try {
        spool.waiting(peers);
        sendSoon();
      } catch (MemoryLimitException e) {
        outOfMemory(e);
      }
    }
  }

  @Override
  public synchronized void verdict(Verdict reached) {
    if (!isOver) {
      isOver = true;
      if (hasLostItsCopy(call, reached)) {
        onLoop(() -> refuse(askOtherCopy()));
      } else if (reached.isBusy()) {
        onLoop(() -> refuse(Refusal.crowdedOut()));
      } else {
        isConfirmed = true;
        verdict = reached;
        onLoop(this::send);
      }
    }
  }

  /** The engine reads the peer that was asked from this copy alone. */
  static boolean hasLostItsCopy(Call call, Verdict reached) {
    String asked = call.peer().name().toString();
    return reached.missing().stream()
        .anyMatch(each -> each.reason() == Missing.Reason.UNREACHABLE && each.peer().equals(asked));
  }

  /** A verdict would be final, though the other copy may be serving. */
  static Refusal askOtherCopy() {
    return Refusal.unavailable("this copy has stopped serving; ask the other");
  }

  /** Only before the verdict, so that none of the engine's can follow the rows that are dropped. */
  private synchronized void outOfMemory(MemoryLimitException cause) {
    isOver = true;
    spool.discard();
    onLoop(() -> fellBehind(cause));
  }

  private void fellBehind(MemoryLimitException cause) {
    if (cause.isTooLargeAlone()) {
      synchronized (this) {
        isConfirmed = true; // Asking again would not help, so it gets a verdict.
      }
      abandon(
          Missing.Reason.LIMIT,
          "the answer came faster than the client read it, and filled its memory");
    } else {
      refuse(Refusal.crowdedOut());
    }
  }

  private void interrupted(Refusal why) {
    if (isEnded) {
      return;
    }
    if (response.closed()) {
      cancel();
      finish();
      logEnd("the client hung up");
    } else if (call.exchange().memory().isRevoked()) {
      fellBehind(call.exchange().memory().loss());
    } else if (!response.headWritten()) {
      refuse(why);
    } else {
      abandon(Missing.Reason.DENIED, String.valueOf(why.getMessage()));
    }
  }

  private synchronized void sendSoon() {
    if (!isSendingSoon) {
      isSendingSoon = true;
      onLoop(this::send);
    }
  }

  private void linger() {
    if (!isEnded) {
      lingerTimer = vertx.setTimer(LINGER_MILLIS, _ -> flush());
    }
  }

  private void flush() {
    synchronized (this) {
      isWakingSoon = false;
      try {
        if (!isOver) {
          spool.cut();
        }
      } catch (MemoryLimitException e) {
        outOfMemory(e);
      }
    }
    send();
  }

  /** Writes as much as the client has room for. */
  private void send() {
    boolean progressed = !isBehind;
    for (int parts = 0; !isEnded; parts++) {
      if (parts == PARTS_IN_A_ROW) {
        await(true, true);
        sendSoon();
        return;
      }
      Spool.Part part;
      Verdict reached;
      boolean hasMore;
      boolean isHeld;
      synchronized (this) {
        isSendingSoon = false;
        isHeld = !isConfirmed;
        part = isHeld || response.writeQueueFull() ? null : spool.poll();
        hasMore = spool.unsentBytes() > 0;
        reached = verdict;
      }
      if (part != null) {
        write(part);
        progressed = true;
      } else if (isHeld) {
        return;
      } else if (!hasMore && reached != null) {
        end(reached);
      } else {
        await(hasMore, progressed);
        return;
      }
    }
  }

  private void write(Spool.Part part) {
    if (!response.headWritten()) {
      response
          .putHeader(HttpHeaders.CONTENT_TYPE, CONTENT_TYPE)
          .setChunked(true)
          .drainHandler(_ -> onLoop(this::send));
    }
    rowsSent += part.rows();
    response.write(wrap(part.bytes()));
  }

  /** Waits for the client if it is behind, and otherwise for the engine; for neither for ever. */
  private void await(boolean hasMore, boolean progressed) {
    if (hasMore && isTooLongToSend()) {
      abandon(Missing.Reason.DEADLINE, "the answer was too long to send by the deadline");
    } else if (hasMore && progressed) {
      setTimer(
          shared.patience(),
          () -> abandon(Missing.Reason.LIMIT, "the client stopped reading the answer"));
    } else if (!hasMore && (isBehind || timer == NO_TIMER)) {
      awaitEngine();
    }
    isBehind = hasMore;
  }

  /**
   * A client may take its time over an answer that fits in memory. One that repeats long texts may
   * be terabytes long, so it is cut at the deadline.
   */
  private synchronized boolean isTooLongToSend() {
    return spool.repeatedBytes() > MOST_LEFT_BYTES
        && call.exchange().sinceArrival().compareTo(request.deadline()) > 0;
  }

  private void awaitEngine() {
    setTimer(
        request.deadline().plus(GRACE).minus(call.exchange().sinceArrival()), this::engineIsLate);
  }

  private void engineIsLate() {
    synchronized (this) {
      if (verdict != null) {
        return; // Its send is next in line.
      }
    }
    abandon(Missing.Reason.DEADLINE, TOO_BUSY);
  }

  private void abandon(Missing.Reason reason, String detail) {
    if (isEnded) {
      return;
    }
    cancel();
    boolean isHeld;
    boolean isInHugeLine;
    synchronized (this) {
      isHeld = !isConfirmed;
      isInHugeLine = spool.unsentBytes() > MOST_LEFT_BYTES;
    }
    if (isHeld) {
      refuse(Refusal.busy(Queries.Busy.FOR_A_SECOND.retryAfter()));
    } else if (isInHugeLine) {
      finish();
      call.exchange().client().drop();
      logEnd("cut off in a row, since " + detail);
    } else {
      end(unfinished(call, reason, detail, rowsSent));
    }
  }

  /** If the answer has begun, the connection is closed with no verdict. */
  private void refuse(Refusal why) {
    if (!isEnded) {
      cancel();
      finish();
      call.exchange().refuse(why);
      logEnd("refused after it had begun, since " + why.getMessage());
    }
  }

  private void cancel() {
    boolean isRunning;
    synchronized (this) {
      isRunning = verdict == null;
      isOver = true;
      spool.discard();
    }
    if (isRunning) {
      requireNonNull(admitted).cancel();
      shared.cancelled().increment();
    }
  }

  private void end(Verdict reached) {
    finish();
    if (!response.headWritten()) {
      response.putHeader(HttpHeaders.CONTENT_TYPE, CONTENT_TYPE);
    }
    List<ByteBuffer> last;
    synchronized (this) {
      while (spool.poll() instanceof Spool.Part part) {
        write(part);
      }
      last = spool.finish(reached, request.today(), id(), request.profile());
    }
    call.exchange().sent(response.end(wrap(last)));
    shared.noteEnd(call, id(), reached);
  }

  private void finish() {
    isEnded = true;
    vertx.cancelTimer(lingerTimer);
    vertx.cancelTimer(timer);
  }

  private void setTimer(Duration delay, Runnable action) {
    vertx.cancelTimer(timer);
    timer =
        vertx.setTimer(
            Math.max(1, delay.toMillis()),
            _ -> {
              timer = NO_TIMER;
              action.run();
            });
  }

  private void onLoop(Runnable action) {
    try {
      call.exchange().loop().runOnContext(_ -> action.run());
    } catch (RejectedExecutionException e) {
      LOG.debug("an answer outlived the server, and its connection is closed");
    }
  }

  private void logEnd(String how) {
    LOG.info("query {} at {} by {}: {}", id(), call.peer().name(), call.caller().name(), how);
  }

  private String id() {
    return HexFormat.of().toHexDigits(requireNonNull(admitted).queryId());
  }

  /** The verdict on a query that the origin itself ended, or never began. */
  static Verdict unfinished(Call call, Missing.Reason reason, String detail, long rows) {
    var stats =
        new Verdict.Stats(rows, 0, 0, 0, 0, 0, 0, 0, 0, call.exchange().sinceArrival().toMillis());
    var missing = new Missing(call.peer().name().toString(), reason, detail);
    return new Verdict(List.of(missing), Map.of(), stats, Map.of());
  }

  static Buffer wrap(List<ByteBuffer> lines) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(lines.toArray(ByteBuffer[]::new)));
  }
}
