package org.peerlog.http.query;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.value.Date;
import org.peerlog.value.Row;

/** The lines of one answer that have not been sent, cut into parts. Not thread-safe. */
final class Spool {
  private static final int PART_BYTES = 56 << 10;

  record Part(ByteBuffer lines, int rows) {}

  private final AnswerLines lines;
  private final Deque<Part> parts = new ArrayDeque<>();
  private long partsBytes;
  private int uncutRows;

  Spool(List<String> columns) {
    this.lines = new AnswerLines(columns);
  }

  /** Returns whether that has filled a part. */
  boolean add(List<Row> rows) {
    boolean filled = false;
    for (Row row : rows) {
      lines.row(row);
      uncutRows++;
      if (lines.size() >= PART_BYTES) {
        cut();
        filled = true;
      }
    }
    return filled;
  }

  void waiting(List<Wait> peers) {
    lines.waiting(peers);
    cut();
  }

  boolean hasUncutRows() {
    return uncutRows > 0;
  }

  /** Makes a part of the lines so far, if there are any. */
  void cut() {
    if (lines.size() > 0) {
      var part = new Part(lines.take(), uncutRows);
      uncutRows = 0;
      parts.add(part);
      partsBytes += part.lines().capacity();
    }
  }

  @Nullable Part poll() {
    Part part = parts.poll();
    partsBytes -= part == null ? 0 : part.lines().capacity();
    return part;
  }

  /** The memory that the parts hold. */
  long partsBytes() {
    return partsBytes;
  }

  /** Drops all that has not been polled. */
  void discard() {
    parts.clear();
    partsBytes = 0;
    var _ = lines.take();
  }

  /** The lines that are in no part, and then the verdict. */
  ByteBuffer finish(Verdict verdict, Date today, String queryId, boolean wantsProfile) {
    return lines.finish(verdict, today, queryId, wantsProfile);
  }
}
