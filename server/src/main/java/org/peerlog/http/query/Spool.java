package org.peerlog.http.query;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.value.Date;
import org.peerlog.value.Row;
import org.peerlog.value.Text;

/**
 * The lines of one answer that have not been sent. The engine is never made to wait for a client,
 * since its tables at every peer would wait too; so the lines wait here, in the request's account,
 * and if there are many, on disk. Not thread-safe.
 *
 * <p>A line is a list of pieces, and a long text is one piece that all its rows share. So a note of
 * 30 KB that is joined with 60,000 parts takes 30 KB here, and not the 1.8 GB that it takes to
 * send.
 */
final class Spool {
  private static final int PART_BYTES = 56 << 10;
  private static final int PIECE_OVERHEAD_BYTES = 96;

  /** For the line that is being written, and the parts that wait in the socket's queue. */
  private static final int STREAMING_BYTES = 4 * PART_BYTES;

  /**
   * What to send next.
   *
   * @param rows those of the lines that end in it
   */
  record Part(List<ByteBuffer> bytes, int rows) {}

  /**
   * @param rows those of its line, if it is the last piece of that
   */
  private record Piece(ByteBuffer bytes, long reservedBytes, boolean endsLine, int rows) {}

  private final List<String> columns;
  private final MemoryAccount memory;

  /** Whole lines, except that the first may be partly sent. */
  private final Deque<Piece> pieces = new ArrayDeque<>();

  /** The start of the line that is being written. */
  private final List<Piece> uncut = new ArrayList<>(0);

  /** Each as JSON. Forgotten whenever the client has caught up. */
  private final Map<Text, byte[]> longTexts = new HashMap<>();

  private AnswerLines lines;
  private long unsentBytes;
  private long longTextBytes;
  private long spilledBytes;
  private long uncutBytes;
  private int uncutRows;
  private boolean isStreaming;
  private boolean hasBegun;
  private boolean isInLine;

  Spool(List<String> columns, MemoryAccount memory) {
    this.columns = columns;
    this.memory = memory;
    this.lines = new AnswerLines(columns, this::addLongText);
  }

  /**
   * Returns whether that has filled a part.
   *
   * @throws MemoryLimitException after which only {@link #discard} makes the spool usable again. So
   *     may all that adds lines.
   */
  boolean add(List<Row> rows) {
    boolean filled = false;
    for (Row row : rows) {
      lines.row(row);
      uncutRows++;
      if (uncutBytes + lines.size() >= PART_BYTES) {
        memory.reserve(isStreaming ? 0 : STREAMING_BYTES);
        isStreaming = true;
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

  /** Makes the lines so far ready to send, if there are any. */
  void cut() {
    if (lines.size() > 0) {
      ByteBuffer last = lines.take();
      uncut.add(ownPiece(last, true, uncutRows));
      pieces.addAll(uncut);
      unsentBytes += uncutBytes;
      uncut.clear();
      uncutBytes = 0;
      uncutRows = 0;
    }
  }

  @Nullable Part poll() {
    if (pieces.isEmpty()) {
      return null;
    }
    List<ByteBuffer> bytes = new ArrayList<>(1);
    int rows = 0;
    for (int size = 0; size < PART_BYTES && pieces.peek() instanceof Piece piece; ) {
      ByteBuffer from = piece.bytes;
      int length = from.remaining() > 2 * PART_BYTES ? PART_BYTES : from.remaining();
      bytes.add(onHeap(from.slice(from.position(), length)));
      from.position(from.position() + length);
      size += length;
      unsentBytes -= length;
      isInLine = from.hasRemaining() || !piece.endsLine;
      if (!from.hasRemaining()) {
        memory.release(pieces.remove().reservedBytes);
        rows += piece.rows;
      }
    }
    hasBegun = true;
    if (pieces.isEmpty() && uncut.isEmpty()) {
      longTexts.clear();
      memory.release(longTextBytes);
      longTextBytes = 0;
    }
    return new Part(bytes, rows);
  }

  /** Of the lines that are ready to send. */
  long unsentBytes() {
    return unsentBytes;
  }

  /** How much more there is to send than the request holds, because rows share long texts. */
  long repeatedBytes() {
    return unsentBytes - memory.reservedBytes() - spilledBytes;
  }

  /** Drops all lines but the columns, and the rest of a line that is partly sent. */
  void discard() {
    List<Piece> rest = new ArrayList<>();
    while (isInLine && (rest.isEmpty() || !rest.getLast().endsLine)) {
      rest.add(pieces.remove());
    }
    pieces.clear();
    pieces.addAll(rest);
    unsentBytes = rest.stream().mapToLong(piece -> piece.bytes.remaining()).sum();
    uncut.clear();
    longTexts.clear();
    uncutBytes = 0;
    uncutRows = 0;
    lines = new AnswerLines(columns);
    if (hasBegun) {
      var _ = lines.take();
    }
  }

  /**
   * The lines that were never cut, and then the verdict. It follows all that {@link #poll} gives.
   */
  List<ByteBuffer> finish(Verdict verdict, Date today, String queryId, boolean wantsProfile) {
    List<ByteBuffer> last = new ArrayList<>(1);
    uncut.forEach(piece -> last.add(onHeap(piece.bytes)));
    last.add(lines.finish(verdict, today, queryId, wantsProfile));
    return last;
  }

  private void addLongText(ByteBuffer before, Text text) {
    byte[] escaped = longTexts.get(text);
    if (escaped == null) {
      long work = AnswerLines.bytesToEscape(text);
      long kept = (long) PIECE_OVERHEAD_BYTES + text.utf8().length;
      memory.reserve(kept + work);
      escaped = AnswerLines.escaped(text);
      long copy = work == 0 ? 0 : escaped.length;
      memory.release(work - copy);
      longTexts.put(text, escaped);
      longTextBytes += kept + copy;
    }
    uncut.add(ownPiece(before, false, 0));
    uncut.add(piece(ByteBuffer.wrap(escaped), 0, false, 0));
  }

  /** A piece that no other line shares. Once much is waiting, it is moved to disk. */
  private Piece ownPiece(ByteBuffer bytes, boolean endsLine, int rows) {
    if (memory.shouldSpill() && memory.spill(bytes.remaining()) instanceof MemorySegment disk) {
      try {
        spilledBytes += disk.byteSize();
        return piece(disk.asByteBuffer().put(bytes).flip(), 0, endsLine, rows);
      } catch (IllegalStateException _) { // The request has just ended, on another thread.
        throw MemoryLimitException.nodeIsFull();
      }
    }
    return piece(bytes, bytes.capacity(), endsLine, rows);
  }

  /** The socket may hold on to a part for longer than the request's spilled memory lasts. */
  private static ByteBuffer onHeap(ByteBuffer bytes) {
    return bytes.isDirect() ? ByteBuffer.allocate(bytes.remaining()).put(bytes).flip() : bytes;
  }

  private Piece piece(ByteBuffer bytes, long ownBytes, boolean endsLine, int rows) {
    memory.reserve(PIECE_OVERHEAD_BYTES + ownBytes);
    uncutBytes += bytes.remaining();
    return new Piece(bytes, PIECE_OVERHEAD_BYTES + ownBytes, endsLine, rows);
  }
}
