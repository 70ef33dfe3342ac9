package org.peerlog.node.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Load;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.language.ast.Ordering;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.value.Decimal;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Holds back a query's rows until its verdict, and then gives them to its client in order. Under a
 * limit it keeps only that many. Rows are put in their places as they come, so the sorting is done
 * in small steps and within the deadline.
 *
 * <p>Invariant: if a row that belongs in the answer is dropped for want of memory, then the verdict
 * is incomplete.
 */
final class OrderedAnswer implements Queries.Admitted, Queries.Client {
  private static final int BATCH_BYTES = 256 << 10;

  // Estimates of the heap: a tree node and an array; a value's objects; a BigDecimal's.
  private static final int ROW_BYTES = 56;
  private static final int CELL_BYTES = 48;
  private static final int DECIMAL_BYTES = 112;

  private final Queries.Admitted query;
  private final String origin;
  private final int width;
  private final Ordering ordering;
  private final MemoryAccount memory;
  private final Executor executor;
  private volatile Queries.@Nullable Client client;

  // Guarded by this.
  private final TreeSet<Value[]> rows;
  private boolean hasDroppedRows;
  private boolean isOver;

  OrderedAnswer(
      Queries.Admitted query,
      Question question,
      Ordering ordering,
      MemoryBudget budget,
      Executor executor) {
    this.query = query;
    this.origin = question.origin().name().toString();
    this.width = question.answerWidth();
    this.ordering = ordering;
    this.rows = new TreeSet<>(ordering);
    this.executor = executor;
    this.memory = budget.open(question.asker());
    memory.partOf(query.queryId());
  }

  @Override
  public long queryId() {
    return query.queryId();
  }

  @Override
  public void start(Queries.Client listener) {
    client = listener;
    memory.onRevoked(() -> executor.execute(this::dropRows));
    query.start(this);
  }

  @Override
  public void cancel() {
    query.cancel();
    dropRows();
  }

  @Override
  public synchronized void rows(List<Row> found) {
    try {
      for (Row row : found) {
        keep(row.values(width));
      }
    } catch (MemoryLimitException e) {
      dropRows();
      throw e;
    }
  }

  private void keep(Value[] row) {
    if (rows.size() < ordering.limit()) {
      memory.reserve(bytesOf(row));
      rows.add(row);
    } else if (!rows.isEmpty() && ordering.compare(row, rows.last()) < 0) {
      memory.resize(bytesOf(rows.removeLast()), bytesOf(row));
      rows.add(row);
    }
  }

  /** After this the account is closed, so any further row ends the query. */
  private synchronized void dropRows() {
    hasDroppedRows |= !rows.isEmpty();
    rows.clear();
    memory.close();
  }

  @Override
  public void verdict(Verdict verdict) {
    if (end()) {
      executor.execute(() -> deliver(verdict));
    }
  }

  @Override
  public void refused(Queries.Busy busy) {
    if (end()) {
      dropRows();
      client().refused(busy);
    }
  }

  /** Of a verdict and a refusal, the first counts. */
  private synchronized boolean end() {
    boolean isFirst = !isOver;
    isOver = true;
    return isFirst;
  }

  private void deliver(Verdict verdict) {
    long delivered = 0;
    try (memory) {
      if (verdict.isBusy()) {
        dropRows();
      } else if (verdict.isComplete()) {
        client().confirmed(); // So that the rows can leave while more are handed over.
      }
      for (List<Value[]> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
        client().rows(batch.stream().map(Row::of).toList());
        delivered += batch.size();
      }
    } catch (MemoryLimitException _) {
      synchronized (this) {
        hasDroppedRows = true;
      }
    }
    client()
        .verdict(
            new Verdict(
                missing(verdict),
                verdict.versions(),
                verdict.stats().withRows(delivered),
                verdict.work(),
                /* isOrdered= */ true));
  }

  private synchronized List<Value[]> nextBatch() {
    List<Value[]> batch = new ArrayList<>();
    long bytes = 0;
    while (bytes < BATCH_BYTES && !rows.isEmpty()) {
      batch.add(rows.removeFirst());
      bytes += bytesOf(batch.getLast());
    }
    memory.release(bytes);
    return batch;
  }

  private synchronized List<Missing> missing(Verdict verdict) {
    List<Missing> missing = new ArrayList<>(verdict.missing());
    if (hasDroppedRows) {
      boolean isBusy = !memory.loss().isTooLargeAlone();
      missing.removeIf(each -> each.reason() == Missing.Reason.LIMIT && each.peer().equals(origin));
      missing.add(
          new Missing(
              origin,
              isBusy ? Missing.Reason.BUSY : Missing.Reason.LIMIT,
              "there is not enough memory to sort the answer; give a smaller `limit`, or leave out"
                  + " `order by`"));
    }
    return missing;
  }

  private static long bytesOf(Value[] row) {
    long bytes = ROW_BYTES + (long) CELL_BYTES * row.length;
    for (Value cell : row) {
      bytes +=
          cell instanceof Text text
              ? text.utf8().length
              : cell instanceof Decimal ? DECIMAL_BYTES : 0;
    }
    return bytes;
  }

  @Override
  public void confirmed() {
    client().confirmed();
  }

  @Override
  public boolean mayBeRefused() {
    return client().mayBeRefused();
  }

  @Override
  public void progress(Load load) {
    client().progress(load);
  }

  @Override
  public void waiting(List<Wait> peers) {
    client().waiting(peers);
  }

  @Override
  public void awaitsPeer() {
    client().awaitsPeer();
  }

  private Queries.Client client() {
    return requireNonNull(client);
  }
}
