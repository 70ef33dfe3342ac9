package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.ReusedThreads;

/**
 * Gives a query's rows to a {@link Summary}, and at the verdict gives the summary's to the client.
 *
 * <p>Invariant: if a row of either is dropped, then the verdict is incomplete. A summary that has
 * lacked room for a row gives none, since that row might have overturned a pass.
 */
public final class SummaryAnswer implements Queries.Admitted, Queries.Client {
  private static final int BATCH_BYTES = 16 << 10;
  private static final int USUAL_ROW_BYTES = 256;
  private static final int USUAL_KEY_BYTES = 24;
  private static final int STEPS_PER_CHECK = 50_000;

  /** A walk of so many parts takes a second or more, and then reports its progress. */
  private static final int LONG_WALK_PARTS = 100_000;

  private static final int PARTS_PER_REPORT = 20_000;

  /** Summing up more than this takes longer than some milliseconds. */
  private static final int SMALL_BYTES = 256 << 10;

  private static final Executor SUMMING_THREADS = new ReusedThreads("summary");

  private final Queries.Admitted query;
  private final Supplier<Summary> newSummary;
  private final String origin;
  private final BooleanSupplier isLate;
  private volatile Queries.@Nullable Client client;
  private @Nullable Form asked;
  private Summary summary;
  private long takenBytes;
  private long parts;
  private long uncheckedSteps;
  private volatile boolean isDropped;
  private volatile boolean isTooLargeAlone;

  /**
   * @param newSummary gives an empty one in its place, should the query discard its rows
   * @param isLate whether it is time to send the verdict, even if some rows have not been sent
   */
  public SummaryAnswer(
      Queries.Admitted query,
      Summary summary,
      Supplier<Summary> newSummary,
      Text origin,
      BooleanSupplier isLate) {
    this.query = query;
    this.newSummary = newSummary;
    this.summary = summary;
    this.origin = origin.toString();
    this.isLate = isLate;
  }

  @Override
  public long queryId() {
    return query.queryId();
  }

  @Override
  public void start(Queries.Client listener) {
    client = listener;
    query.start(this);
  }

  @Override
  public void cancel() {
    isDropped = true;
    query.cancel();
  }

  @Override
  public void began(Supplier<Verdict> soFar) {
    client().began(soFar);
  }

  @Override
  public void progress(long subgoals) {
    client().progress(subgoals);
  }

  @Override
  public void rows(List<Row> rows) {
    if (isDropped) {
      return; // The summary may have been left in the middle of a row.
    }
    try {
      for (Row row : rows) {
        takenBytes += row.length();
      }
      summary.addAll(rows);
    } catch (MemoryLimitException e) {
      drop(e);
      throw e;
    }
  }

  @Override
  public void block(RowBlock rows) {
    rows(rows.toList());
  }

  @Override
  public boolean discardRows() {
    if (isDropped) {
      return false;
    }
    summary = newSummary.get();
    parts = 0;
    return true;
  }

  private void drop(MemoryLimitException lack) {
    isTooLargeAlone = lack.isTooLargeAlone();
    isDropped = true;
  }

  @Override
  public @Nullable KeyedRows keyedRows() {
    return summary.keyedRows() instanceof KeyedRows inner ? new WatchedRows(inner) : null;
  }

  /** Does for the summary's keyed rows what {@link #rows} does for the others. */
  private final class WatchedRows implements KeyedRows {
    private final KeyedRows inner;

    WatchedRows(KeyedRows inner) {
      this.inner = inner;
    }

    @Override
    public Row kind() {
      return inner.kind();
    }

    @Override
    public RowSet keys() {
      return inner.keys();
    }

    @Override
    public void add(int key, Row rest, IntArrayList calls) {
      if (isDropped) {
        return;
      }
      try {
        takenBytes += USUAL_KEY_BYTES + rest.length();
        inner.add(key, rest, calls);
        if (rest.leadingSmallNumber() == Dossiers.SUMMARY
            && ++parts % PARTS_PER_REPORT == 0
            && parts >= LONG_WALK_PARTS) {
          progress(parts);
        }
      } catch (MemoryLimitException e) {
        drop(e);
        throw e;
      }
    }
  }

  /**
   * Summing up a million rows would hold up the query's worker. On a virtual thread it would hold
   * up all other virtual threads of its core, since only the system takes turns away.
   */
  @Override
  public void verdict(Verdict verdict) {
    Runnable delivery = () -> Fuel.runPaidBy(this::pay, () -> deliver(verdict));
    if (takenBytes <= SMALL_BYTES && summary.isLinear()) {
      delivery.run();
    } else if (takenBytes <= SMALL_BYTES) {
      Thread.startVirtualThread(delivery);
    } else {
      SUMMING_THREADS.execute(delivery);
    }
  }

  /** Ends the work on rows that nobody waits for. Its memory is no longer charged by then. */
  private void pay(long steps, long unusedBytes) {
    uncheckedSteps += steps;
    if (uncheckedSteps > STEPS_PER_CHECK) {
      uncheckedSteps = 0;
      if (isDropped || isLate.getAsBoolean()) {
        throw new CancellationException();
      }
    }
  }

  /** Says that the summary is this form's, which must hear of the verdict. */
  public SummaryAnswer of(Form form) {
    asked = form;
    return this;
  }

  private void deliver(Verdict verdict) {
    List<Missing> missing = new ArrayList<>(verdict.missing());
    long delivered = 0;
    var counts = new Counts();
    try {
      if (asked != null) {
        asked.follow(verdict);
      }
      if (verdict.isComplete() && takenBytes > SMALL_BYTES) {
        confirmed(); // So that the rows can leave while more are made.
      }
      RowCursor rows =
          isDropped ? RowCursor.over(Stream.empty()) : summary.cursor(verdict.missing());
      var block = new ByteWriter((int) Math.min(takenBytes, BATCH_BYTES) + USUAL_ROW_BYTES);
      while (!isDropped && !verdict.isBusy() && rows.hasNext()) {
        if (isLate.getAsBoolean()) {
          throw new CancellationException();
        }
        int count = 0;
        var unsent = new Counts();
        for (block.clear(); block.size() < BATCH_BYTES && rows.hasNext(); count++) {
          unsent.add(rows.writeNext(block));
        }
        client().block(new RowBlock(block.array(), block.size(), count));
        delivered += count;
        counts.add(unsent);
      }
    } catch (MemoryLimitException e) {
      drop(e);
    } catch (UnreadableException e) {
      missing.add(new Missing(origin, Missing.Reason.UNREACHABLE, String.valueOf(e.getMessage())));
    } catch (CancellationException _) {
      missing.add(
          new Missing(origin, Missing.Reason.DEADLINE, "not every row was sent by the deadline"));
    }
    if (isDropped) {
      var reason = isTooLargeAlone ? Missing.Reason.LIMIT : Missing.Reason.BUSY;
      missing.removeIf(each -> each.reason() == reason && each.peer().equals(origin));
      missing.add(
          new Missing(origin, reason, "there is not enough memory to sort or sum up the answer"));
    }
    Verdict.Stats stats = verdict.stats().withRows(delivered);
    Verdict.Judged judged = summary instanceof Findings form ? counts.of(form) : null;
    client()
        .verdict(
            new Verdict(
                missing, verdict.versions(), stats, verdict.work(), summary.isOrdered(), judged));
  }

  private static final class Counts {
    long passed;
    long accepted;
    long findings;

    void add(@Nullable Result result) {
      passed += result == Result.PASS ? 1 : 0;
      accepted += result == Result.ACCEPTED ? 1 : 0;
      findings += result == Result.FINDING ? 1 : 0;
    }

    void add(Counts more) {
      passed += more.passed;
      accepted += more.accepted;
      findings += more.findings;
    }

    Verdict.Judged of(Findings form) {
      long expiring = form.columns().contains(Findings.DAYS_LEFT) ? passed + accepted : 0;
      return new FindingCounts(findings, accepted, expiring, form.covers(), form.values());
    }
  }

  @Override
  public void refused(Queries.Busy busy) {
    client().refused(busy);
  }

  @Override
  public void confirmed() {
    client().confirmed();
  }

  @Override
  public boolean hasSomethingToSend() {
    return client().hasSomethingToSend();
  }

  @Override
  public boolean mayBeRefused() {
    return client().mayBeRefused();
  }

  @Override
  public void waiting(List<Wait> peers) {
    client().waiting(peers);
  }

  /** A dossier shows that its part was reached. */
  @Override
  public boolean needsEveryOwnRow() {
    return summary.keyedRows() == null;
  }

  @Override
  public void awaitsPeer() {
    client().awaitsPeer();
  }

  private Queries.Client client() {
    return requireNonNull(client);
  }
}
