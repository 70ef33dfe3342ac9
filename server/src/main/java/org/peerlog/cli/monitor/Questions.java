package org.peerlog.cli.monitor;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RowListener;
import org.peerlog.client.Wait;

/**
 * Asks one run's questions, within its time and its heap.
 *
 * <p>Invariant: an answer that the heap could not compare is a {@link Failure}, which the digest
 * tells of. Running out of memory would end the command with no digest.
 */
final class Questions implements Asker {
  /** A row at its most costly: in an answer and its record, the comparison, and the digest. */
  private static final long ROW_BYTES = 800;

  /** A finding that the state has, while it is compared. */
  private static final long SAVED_ROW_BYTES = 500;

  /** One lot that a notice affects. Other findings share their products' names. */
  private static final long LOT_BYTES = 150;

  private static final long OTHER_BYTES = 48 << 20;

  private final PeerClient peer;
  private final Duration deadline;
  private long freeBytes;

  /** What later questions are allowed first, once a member is known to be out of reach. */
  private Duration share;

  /** How long the last answer's walk went on finding parts. */
  private Duration lastWalk = Duration.ZERO;

  Questions(PeerClient peer, Duration deadline, long heapBytes, Reported saved) {
    this.peer = peer;
    this.deadline = deadline;
    this.share = deadline;
    this.freeBytes =
        heapBytes
            - OTHER_BYTES
            - bytesOf(saved.open().stream().map(Reported.Open::row), SAVED_ROW_BYTES)
            - bytesOf(saved.expiring().stream(), SAVED_ROW_BYTES);
  }

  Duration lastWalk() {
    return lastWalk;
  }

  /** So many more questions are to wait for one deadline in all, besides their walks. */
  void shareOneDeadline(int questions, Duration walk) {
    Duration each = deadline.dividedBy(questions).plus(walk.multipliedBy(2));
    share = each.compareTo(deadline) < 0 && each.toMillis() > 0 ? each : deadline;
  }

  /** The run keeps these rows to its end. */
  void keep(List<FindingRow> rows) {
    freeBytes -= bytesOf(rows.stream(), ROW_BYTES);
  }

  private static long bytesOf(Stream<FindingRow> rows, long each) {
    return rows.mapToLong(row -> each + (row.isNotice() ? LOT_BYTES * row.products().size() : 0))
        .sum();
  }

  @Override
  public Answer ask(Query query, BiPredicate<List<String>, List<Object>> isWanted)
      throws IOException {
    PatientAsker asker = within -> new Collector(isWanted).collect(query.within(within));
    return asker.ask(share, deadline);
  }

  /** Keeps each text once, since most of a large answer's are the same few. */
  private final class Collector implements RowListener {
    private final BiPredicate<List<String>, List<Object>> isWanted;
    private final List<List<Object>> rows = new ArrayList<>();
    private final Map<Object, Object> values = new HashMap<>();
    private final long startNanos = System.nanoTime();
    private List<String> columns = List.of();
    private long bytes;
    private long parts;

    Collector(BiPredicate<List<String>, List<Object>> isWanted) {
      this.isWanted = isWanted;
    }

    Answer collect(Query query) throws IOException {
      lastWalk = Duration.ZERO;
      Outcome outcome = peer.stream(query, this);
      return new Answer(columns, outcome instanceof Outcome.Failed ? List.of() : rows, outcome);
    }

    @Override
    public void columns(List<String> names) {
      columns = names;
    }

    @Override
    public void rows(List<List<Object>> batch) {
      for (List<Object> row : batch) {
        if (isWanted.test(columns, row)) {
          rows.add(row.stream().map(this::shared).toList());
          bytes += ROW_BYTES;
        }
      }
      if (!rows.isEmpty() && bytes > freeBytes) {
        throw new Failure(
            Exit.FAILED,
            ("an answer has over %,d rows, which is too many for this command's memory; give it"
                    + " more, as with PEERLOG_JAVA_OPTS=-Xmx8g")
                .formatted(rows.size()));
      }
    }

    private Object shared(Object value) {
      Object known = values.putIfAbsent(value, value);
      if (known == null && value instanceof String text) {
        bytes += 2L * text.length();
      }
      return known == null ? value : known;
    }

    @Override
    public void waiting(List<Wait> peers) {
      Verdicts.reportWaiting(peers);
    }

    @Override
    public void progress(long read) {
      if (read > parts) {
        parts = read;
        lastWalk = Duration.ofNanos(System.nanoTime() - startNanos);
      }
    }

    @Override
    public boolean startOver() {
      rows.clear();
      values.clear();
      bytes = 0;
      return true;
    }
  }
}
