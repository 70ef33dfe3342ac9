package org.peerlog.http.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Verdict;
import org.peerlog.value.Int;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Writes an answer as lines of JSON. Text is UTF-8 already, so a cell is copied, never decoded.
 * Batches that follow one another share a line. Not thread-safe.
 */
public final class AnswerLines {
  private static final int FIRST_CAPACITY = 2048;
  private static final int LONGEST_INTEGER = 20;
  private static final int LONGEST_ESCAPE = 6;
  private static final byte[] NOTHING = {};
  private static final byte[] HEX = "0123456789abcdef".getBytes(US_ASCII);
  private static final boolean[] NEEDS_ESCAPE = new boolean[256];

  static {
    Arrays.fill(NEEDS_ESCAPE, 0, ' ', true);
    NEEDS_ESCAPE['"'] = true;
    NEEDS_ESCAPE['\\'] = true;
  }

  private byte[] bytes = NOTHING;
  private int size;
  private int nextCapacity = FIRST_CAPACITY;
  private boolean inRows;

  public void columns(List<String> names) {
    put("{\"columns\":[");
    for (String name : names) {
      putString(name).put(',');
    }
    close(']').put("}\n");
  }

  /** The row that is {@code width} cells from {@code from}. */
  public void row(Value[] cells, int from, int width) {
    if (!inRows) {
      put("{\"rows\":[");
      inRows = true;
    }
    if (!tryPlainRow(cells, from, from + width)) {
      put('[');
      for (int i = from; i < from + width; i++) {
        switch (cells[i]) {
          case Text text -> putText(text.utf8());
          case Int(long number) -> putNumber(number);
        }
        put(',');
      }
      close(']').put(',');
    }
  }

  /** Nearly every row fits and needs no escape, so copy first and check once, afterwards. */
  private boolean tryPlainRow(Value[] cells, int from, int to) {
    byte[] out = bytes;
    int at = size;
    byte separator = '[';
    boolean escapes = false;
    for (int i = from; i < to; i++) {
      if (!(cells[i] instanceof Text text) || out.length - at < text.utf8().length + 5) {
        return false;
      }
      byte[] utf8 = text.utf8();
      out[at] = separator;
      out[at + 1] = '"';
      System.arraycopy(utf8, 0, out, at + 2, utf8.length);
      for (byte next : utf8) {
        escapes |= NEEDS_ESCAPE[next & 0xFF];
      }
      at += utf8.length + 3;
      out[at - 1] = '"';
      separator = ',';
    }
    if (escapes || from == to) {
      return false;
    }
    out[at] = ']';
    out[at + 1] = ',';
    size = at + 2;
    return true;
  }

  /**
   * @param queryId null if the query never ran
   */
  public void verdict(Verdict verdict, @Nullable String queryId, boolean withWork) {
    endRows();
    put('{').key("status").putString(verdict.isComplete() ? "complete" : "incomplete");
    put(',').key("missing").put('[');
    for (Missing missing : verdict.missing()) {
      put('{').key("peer").putString(missing.peer());
      put(',').key("reason").putString(missing.reason().code());
      put(',').key("detail").putString(missing.detail()).put("},");
    }
    close(']').put(',').key("versions").put('{');
    verdict.versions().forEach(this::field);
    close('}').put(',').key("stats").put('{');
    Verdict.Stats stats = verdict.stats();
    field("rows", stats.rows());
    field("peers", stats.peers());
    field("messages", stats.messages());
    field("bytes", stats.bytes());
    field("facts_read", stats.factsRead());
    field("tuples_shipped", stats.tuplesShipped());
    field("hops", stats.hops());
    field("attempts", stats.attempts());
    field("elapsed_ms", stats.elapsedMillis());
    close('}');
    if (withWork) {
      put(',').key("work").put('{');
      verdict.work().forEach(this::work);
      close('}');
    }
    if (queryId != null) {
      put(',').key("query_id").putString(queryId);
    }
    put("}\n");
  }

  public int size() {
    return size;
  }

  /** Hands over all that was written, as whole lines, and starts afresh. */
  public ByteBuffer take() {
    endRows();
    var lines = ByteBuffer.wrap(bytes, 0, size);
    nextCapacity = Math.max(FIRST_CAPACITY, size + size / 8);
    bytes = NOTHING;
    size = 0;
    return lines;
  }

  private void work(String peer, Verdict.Work work) {
    key(peer).put('{');
    field("facts_read", work.factsRead());
    field("tuples_shipped", work.tuplesShipped());
    close('}').put(',');
  }

  private void endRows() {
    if (inRows) {
      close(']').put("}\n");
      inRows = false;
    }
  }

  private void field(String name, long value) {
    key(name).putNumber(value);
    put(',');
  }

  private AnswerLines key(String name) {
    return putString(name).put(':');
  }

  /** Every item is written with a comma after it, and the bracket takes the place of the last. */
  private AnswerLines close(char bracket) {
    if (bytes[size - 1] == ',') {
      size--;
    }
    return put(bracket);
  }

  private void putNumber(long number) {
    reserve(LONGEST_INTEGER);
    size = NumberOutput.outputLong(number, bytes, size);
  }

  private AnswerLines putString(String text) {
    putText(text.getBytes(UTF_8));
    return this;
  }

  private void putText(byte[] utf8) {
    reserve(utf8.length + 2);
    byte[] out = bytes;
    int at = size;
    out[at++] = '"';
    for (int i = 0; i < utf8.length; i++) {
      byte next = utf8[i];
      if (NEEDS_ESCAPE[next & 0xFF]) {
        size = at;
        reserve(LONGEST_ESCAPE + utf8.length - i);
        putEscape(next);
        out = bytes;
        at = size;
      } else {
        out[at++] = next;
      }
    }
    out[at++] = '"';
    size = at;
  }

  private void putEscape(byte special) {
    switch (special) {
      case '"', '\\' -> put('\\').put((char) special);
      case '\n' -> put("\\n");
      default -> put("\\u00").put((char) HEX[special >> 4]).put((char) HEX[special & 0xF]);
    }
  }

  private AnswerLines put(String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      put(ascii.charAt(i));
    }
    return this;
  }

  private AnswerLines put(char ascii) {
    reserve(1);
    bytes[size++] = (byte) ascii;
    return this;
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, Math.max(nextCapacity, 2 * bytes.length)));
    }
  }
}
