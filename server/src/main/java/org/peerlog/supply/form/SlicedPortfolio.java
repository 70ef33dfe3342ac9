package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Value;

/**
 * Answers a portfolio of any size in bounded memory. It asks for all the products at once. If that
 * outgrows a share of the memory, it asks for one range of products after another, and keeps only
 * their findings.
 *
 * <p>Invariant: the slices are one {@link Queries.Series}, and once a verdict has given a peer's
 * version, every later slice is asked as of that version. So the whole answer rests on the first
 * version of each peer that any slice read.
 *
 * <p>One slice runs at a time, and its end starts the next, so the state needs no lock.
 */
final class SlicedPortfolio implements Queries.Admitted {
  /** A slice may hold this share of the node's memory for requests. */
  private static final double MEMORY_SHARE = 0.25;

  private final long queryId;
  private final Function<ProductRange, String> sliceText;
  private final FormRequest request;
  private final FormRequest.Series series;
  private final String origin;
  private final MemoryAccount memory;
  private final SlicePlanner planner;
  private final MergedFindings merged;

  /**
   * Dropped as it starts, since it leads to its slice's rows, which are no longer charged later.
   */
  private Queries.@Nullable Admitted whole;

  private Verdict soFar = Verdict.EMPTY;
  private boolean isFirst = true;
  private volatile Queries.@Nullable Client client;
  private volatile @Nullable Slice running;
  private volatile boolean isCancelled;

  /**
   * @param whole the form's query for all the products
   * @param sliceText gives its text for some of them
   */
  SlicedPortfolio(
      Queries.Admitted whole, Function<ProductRange, String> sliceText, FormRequest request) {
    this.whole = whole;
    queryId = whole.queryId();
    this.request = request;
    this.sliceText = sliceText;
    origin = request.origin();
    memory = request.memory();
    planner = new SlicePlanner(memory);
    merged = new MergedFindings(memory);
    series = request.beginSeries(whole);
  }

  @Override
  public long queryId() {
    return queryId;
  }

  @Override
  public void start(Queries.Client listener) {
    client = listener;
    listener.began(() -> running instanceof Slice slice ? slice.withEarlier() : Verdict.EMPTY);
    Queries.Admitted first = requireNonNull(whole);
    whole = null;
    run(first);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    if (running instanceof Slice slice) {
      slice.stop();
    }
    series.end();
  }

  private void conclude(Verdict verdict) {
    series.end();
    client().verdict(verdict);
  }

  private void run(Queries.Admitted admitted) {
    var slice = new Slice(admitted);
    running = slice;
    if (isCancelled) {
      slice.stop();
    } else {
      slice.query.start(slice);
    }
  }

  /** The request's deadline ends the tries, by cancelling. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure becomes the verdict.
  private void askNext(Duration pause) {
    isFirst = false;
    if (isCancelled) {
      return;
    }
    series
        .admit(sliceText.apply(planner.range()), soFar.versions(), pause)
        .whenComplete(
            (admission, _) -> {
              switch (admission) {
                case Queries.Admitted admitted -> run(admitted);
                case Queries.Busy busy -> askNext(busy.retryAfter());
                case null -> conclude(unaudited(Missing.Reason.LIMIT));
              }
            });
  }

  private Verdict unaudited(Missing.Reason reason) {
    var rest = new Missing(origin, reason, "not every product was audited");
    return soFar.withMissing(Stream.concat(soFar.missing().stream(), Stream.of(rest)).toList());
  }

  private Queries.Client client() {
    return requireNonNull(client);
  }

  private static boolean has(List<Missing> missing, Missing.Reason reason) {
    return missing.stream().anyMatch(each -> each.reason() == reason);
  }

  /** One query, for a range of products. Only the last has rows, which are those of them all. */
  private final class Slice implements Queries.Client {
    private final ProductRange range = planner.range();
    private final boolean isIndivisible = planner.isIndivisible();
    private final MemoryAccount room = memory.openAnother();
    private final Queries.Admitted query;

    /** Whether it is being summed up, or has been given up. Only one of the two may happen. */
    private final AtomicBoolean isDecided = new AtomicBoolean();

    private final Verdict earlier = soFar;
    private volatile Supplier<Verdict> own = () -> Verdict.EMPTY;
    private boolean isSummedUp;
    private double fullness;

    Slice(Queries.Admitted admitted) {
      room.partOf(admitted.queryId());
      room.limitTo(isIndivisible ? 1 : MEMORY_SHARE);
      room.onRevoked(() -> Thread.startVirtualThread(this::lostItsMemory));
      query = request.summed(newSummary(), this::newSummary, admitted);
    }

    private Summary newSummary() {
      var portfolio = (Portfolio) request.summary(room);
      return new SliceSummary(portfolio, planner, missing -> rowsWithout(portfolio, missing));
    }

    Verdict withEarlier() {
      return earlier.followedBy(own.get());
    }

    void stop() {
      query.cancel();
      room.close();
    }

    private Stream<Value[]> rowsWithout(Portfolio portfolio, List<Missing> missing) {
      isSummedUp =
          !isTooLarge(missing) && !has(missing, Missing.Reason.BUSY) && !isDecided.getAndSet(true);
      return isSummedUp ? sumUp(portfolio, missing) : Stream.empty();
    }

    private Stream<Value[]> sumUp(Portfolio portfolio, List<Missing> missing) {
      fullness = room.share() / MEMORY_SHARE;
      room.limitTo(1);
      if (range.equals(ProductRange.ALL)) {
        return portfolio.rows(missing);
      }
      portfolio.addTo(merged, missing);
      return isLast(missing) ? merged.rows() : Stream.empty();
    }

    @Override
    public void verdict(Verdict verdict) {
      room.close();
      if (isSummedUp) {
        goOn(verdict);
      } else if (!isDecided.getAndSet(true)) {
        giveUp(verdict);
      }
    }

    private void goOn(Verdict verdict) {
      soFar = soFar.followedBy(verdict);
      if (!isLast(verdict.missing())) {
        planner.advance(fullness);
        askNext(Duration.ZERO);
      } else if (range.before() == null) {
        conclude(soFar);
      } else {
        boolean isLate = isLate(verdict.missing());
        conclude(unaudited(isLate ? Missing.Reason.DEADLINE : Missing.Reason.LIMIT));
      }
    }

    private void giveUp(Verdict verdict) {
      Verdict all = soFar.followedBy(verdict);
      soFar = all.withMissing(soFar.missing());
      if (isTooLarge(verdict.missing())) {
        planner.shrink();
        askNext(Duration.ZERO);
      } else if (verdict.isBusy() && !isFirst) {
        askNext(Queries.Busy.FOR_A_SECOND.retryAfter());
      } else {
        conclude(all);
      }
    }

    private void lostItsMemory() {
      if (!isDecided.getAndSet(true)) {
        stop();
        var reason = room.loss().isTooLargeAlone() ? Missing.Reason.LIMIT : Missing.Reason.BUSY;
        var lack = new Missing(origin, reason, "there is not enough memory for the portfolio");
        giveUp(own.get().withMissing(List.of(lack)));
      }
    }

    @Override
    public void refused(Queries.Busy busy) {
      if (isDecided.getAndSet(true)) {
        return;
      }
      room.close();
      if (isFirst) {
        series.end();
        client().refused(busy);
      } else {
        askNext(busy.retryAfter());
      }
    }

    @Override
    public void began(Supplier<Verdict> ofSlice) {
      own = ofSlice;
    }

    @Override
    public void rows(List<Row> rows) {
      client().rows(rows);
    }

    @Override
    public void block(RowBlock rows) {
      client().block(rows);
    }

    @Override
    public void confirmed() {
      client().confirmed();
    }

    @Override
    public boolean hasSomethingToSend() {
      return isFirst && client().hasSomethingToSend();
    }

    @Override
    public boolean mayBeRefused() {
      return !isFirst || client().mayBeRefused();
    }

    @Override
    public void waiting(List<Wait> peers) {
      client().waiting(peers);
    }

    /** A range that seemed to have one product may have shown more before it failed. */
    private boolean isTooLarge(List<Missing> missing) {
      return !(isIndivisible && planner.isIndivisible())
          && has(missing, Missing.Reason.LIMIT)
          && !isLate(missing);
    }

    private static boolean isLate(List<Missing> missing) {
      return has(missing, Missing.Reason.DEADLINE) || has(missing, Missing.Reason.UNREACHABLE);
    }

    private boolean isLast(List<Missing> missing) {
      return range.before() == null
          || isLate(missing)
          || has(missing, Missing.Reason.LIMIT)
          || has(missing, Missing.Reason.BUSY);
    }
  }
}
