package org.peerlog.server.http.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.FindingCounts;

/**
 * Writes an answer as lines of JSON or as one document, in memory. Text is UTF-8 already, so a cell
 * is copied, never decoded. Batches that follow one another share a line. Not thread-safe.
 */
public final class AnswerLines {
  private static final JsonFactory JSON = new JsonFactoryBuilder().rootValueSeparator("").build();

  // Rows are nearly all of an answer, so they are written without the generator.
  private static final byte[] FIRST_ROW = "{\"rows\":[[".getBytes(US_ASCII);
  private static final byte[] FIRST_ROW_OF_DOCUMENT = "[".getBytes(US_ASCII);
  private static final byte[] DATE = "{\"date\":\"0000-00-00\"},".getBytes(US_ASCII);
  private static final int DATE_OFFSET = 9;
  private static final byte[] TIME = "0000-00-00T00:00:00Z".getBytes(US_ASCII);
  private static final int SECONDS_A_DAY = 86_400;
  private static final short END_OF_TEXT = ',' << Byte.SIZE | '"';
  private static final byte[] END_OF_ROWS = "]}\n".getBytes(US_ASCII);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle PAIRS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  /** With its quotes, its comma, and what the last word may write beyond it. */
  private static final int LONGEST_PLAIN_VALUE = Byte.MAX_VALUE + 2 * Long.BYTES;

  /** Enough for most verdicts. */
  private static final int SPARE_BYTES = 2 << 10;

  private static final long EACH_BYTE = 0x0101010101010101L;

  private final Memory written = new Memory();
  private final JsonGenerator json;
  private final boolean isDocument;
  private final ByteReader in = Row.EMPTY.reader();
  private boolean inRows;
  private @Nullable Integer admitted;

  /** What a verdict needs, to be saved with its rows as a signed record. */
  public record Signed(String askedAt, String signature) {}

  public AnswerLines(List<String> columns) {
    this(columns, false);
  }

  /**
   * @param isDocument whether the columns, the rows and the verdict are fields of one object
   */
  public AnswerLines(List<String> columns, boolean isDocument) {
    this.isDocument = isDocument;
    try {
      json = JSON.createGenerator(written);
      json.writeStartObject();
      json.writeFieldName("columns");
      json.writeArray(columns.toArray(String[]::new), 0, columns.size());
      if (isDocument) {
        json.writeArrayFieldStart("rows");
        json.flush();
      } else {
        endLine();
      }
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  /** Makes room for them all at once. JSON is about half as long again as the rows are. */
  public void rows(RowBlock rows) {
    written.bytes.reserve(rows.length() + rows.length() * 3 / 4 + SPARE_BYTES);
    var row = new Row();
    for (var all = new ByteReader(rows.bytes(), 0, rows.length()); all.remaining() > 0; ) {
      row(all.getRow(row));
    }
  }

  public void row(Row row) {
    ByteWriter out = written.bytes;
    if (inRows) {
      out.putByte(',').putByte('[');
    } else {
      written.put(isDocument ? FIRST_ROW_OF_DOCUMENT : FIRST_ROW);
      inRows = true;
    }
    for (int at = plainValues(row, row.from());
        at < row.to();
        at = plainValues(row, in.position())) {
      in.wrap(row).skip(at - row.from());
      value(in.getValue());
      out.putByte(',');
    }
    out.truncate(out.size() - Integer.signum(row.length())); // The last comma.
    out.putByte(']');
  }

  /**
   * Writes dates, and short texts that need no escapes, each with a comma after it. Returns the
   * place of the first other value. Texts are checked and copied eight bytes at a time.
   */
  private int plainValues(Row row, int from) {
    ByteWriter out = written.bytes;
    byte[] bytes = row.bytes();
    byte[] text = out.array();
    int size = out.size();
    int at = from;
    values:
    for (int end = row.to(); at < end; ) {
      if (size + LONGEST_PLAIN_VALUE > text.length) {
        out.advance(size - out.size());
        out.reserve(LONGEST_PLAIN_VALUE);
        text = out.array();
      }
      // A short text's first byte is the length of the whole value; see ByteWriter.
      int length = bytes[at] - 1;
      if (length >= 0 && at + length + Long.BYTES < bytes.length) {
        int done = 0;
        do {
          long word = (long) WORDS.get(bytes, at + 1 + done);
          if (plainBytes(word) < Math.min(Long.BYTES, length - done)) {
            break values;
          }
          WORDS.set(text, size + 1 + done, word);
          done += Long.BYTES;
        } while (done < length);
        text[size] = '"';
        PAIRS.set(text, size + 1 + length, END_OF_TEXT);
        size += length + 3;
        at += length + 1;
        continue;
      }
      in.wrap(row).skip(at - row.from());
      if (!in.isAtDate()) {
        break;
      }
      System.arraycopy(DATE, 0, text, size, DATE.length);
      Date.write(in.getEpochDay(), text, size + DATE_OFFSET);
      size += DATE.length;
      at = in.position();
    }
    out.advance(size - out.size());
    return at;
  }

  /** How many of the word's bytes, from the lowest, are ASCII that JSON takes as it is. */
  private static int plainBytes(long word) {
    // Each term sets a byte's top bit. A borrow spoils only the bytes above the first such byte.
    long others =
        word
            | (word - ' ' * EACH_BYTE)
            | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
            | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE);
    return Long.numberOfTrailingZeros(others & (EACH_BYTE << 7)) / Byte.SIZE;
  }

  private void value(Value value) {
    if (!(value instanceof Text text)) {
      written.put(JsonValues.of(value).getBytes(US_ASCII));
      return;
    }
    written.write('"');
    // Decoding also mends bad UTF-8, which only a member that breaks the protocol can send.
    written.put(JsonStringEncoder.getInstance().quoteAsUTF8(text.toString()));
    written.write('"');
  }

  /** A line that says which peers the query is waiting for. */
  public void waiting(List<Wait> peers) {
    try {
      endRows();
      json.writeStartObject();
      json.writeArrayFieldStart("waiting");
      for (Wait wait : peers) {
        json.writeStartObject();
        json.writeStringField("peer", wait.peer());
        json.writeStringField("reason", wait.reason().code());
        json.writeEndObject();
      }
      json.writeEndArray();
      endLine();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  public void progress(long parts) {
    try {
      endRows();
      json.writeStartObject();
      json.writeObjectFieldStart("progress");
      json.writeNumberField("parts", parts);
      json.writeEndObject();
      endLine();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  /** Makes the verdict a form's, which says who was a member, and when each wrote its version. */
  public void endAsForm(int admitted) {
    this.admitted = admitted;
  }

  public int size() {
    return written.bytes.size();
  }

  /** Hands over all that was written, as whole lines. */
  public ByteBuffer take() {
    endRows();
    return written.take();
  }

  /**
   * Hands over the rest, with the verdict after it.
   *
   * @param queryId null if the query never ran
   */
  public ByteBuffer finish(
      Verdict verdict,
      Date today,
      @Nullable String queryId,
      boolean withWork,
      @Nullable Signed signed) {
    try {
      if (isDocument) {
        json.writeEndArray();
      } else {
        endRows();
        json.writeStartObject();
      }
      json.writeStringField("status", verdict.isComplete() ? "complete" : "incomplete");
      missing(verdict.missing());
      versions(verdict.versions());
      epochs(verdict.epochs());
      if (admitted != null) {
        json.writeNumberField("admitted", admitted);
        writtenAt(verdict.work());
      }
      json.writeStringField("today", today.toString());
      if (verdict.isOrdered()) {
        json.writeBooleanField("ordered", true);
      }
      if (verdict.judged() instanceof FindingCounts judged) {
        judged(judged);
      }
      stats(verdict.stats());
      if (withWork) {
        work(verdict.work());
      }
      if (queryId != null) {
        json.writeStringField("query_id", queryId);
      }
      if (signed != null) {
        json.writeStringField("asked_at", signed.askedAt);
        json.writeStringField("signature", signed.signature);
      }
      endLine();
      json.close();
      return written.take();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  private void missing(List<Missing> all) throws IOException {
    json.writeArrayFieldStart("missing");
    for (Missing missing : all) {
      json.writeStartObject();
      json.writeStringField("peer", missing.peer());
      json.writeStringField("reason", missing.reason().code());
      json.writeStringField("detail", missing.detail());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void judged(FindingCounts judged) throws IOException {
    json.writeNumberField("findings", judged.findings());
    json.writeNumberField("accepted", judged.accepted());
    json.writeNumberField("expiring", judged.expiring());
    if (!judged.covers().isEmpty()) {
      json.writeFieldName("covers");
      json.writeArray(judged.covers().toArray(String[]::new), 0, judged.covers().size());
    }
    if (judged.values() instanceof Map<String, Long> values) {
      json.writeObjectFieldStart("values");
      for (var value : values.entrySet()) {
        json.writeNumberField(value.getKey(), value.getValue());
      }
      json.writeEndObject();
    }
  }

  private void versions(Map<String, Long> versions) throws IOException {
    json.writeObjectFieldStart("versions");
    for (var peer : versions.entrySet()) {
      json.writeNumberField(peer.getKey(), peer.getValue());
    }
    json.writeEndObject();
  }

  private void epochs(Map<String, String> epochs) throws IOException {
    json.writeObjectFieldStart("epochs");
    for (var peer : epochs.entrySet()) {
      json.writeStringField(peer.getKey(), peer.getValue());
    }
    json.writeEndObject();
  }

  private void writtenAt(Map<String, Verdict.Work> work) throws IOException {
    json.writeObjectFieldStart("written_at");
    for (var peer : work.entrySet()) {
      long seconds = peer.getValue().writtenSeconds();
      if (seconds > 0) {
        json.writeFieldName(peer.getKey());
        time(seconds);
      }
    }
    json.writeEndObject();
  }

  /** As {@link Instant#toString} gives it, which is slow for a verdict with hundreds. */
  private void time(long seconds) throws IOException {
    if (!(Date.ofEpochDay(seconds / SECONDS_A_DAY) instanceof Date day)) {
      json.writeString(Instant.ofEpochSecond(seconds).toString());
      return;
    }
    byte[] text = TIME.clone();
    Date.write(day.epochDay(), text, 0);
    int rest = (int) (seconds % SECONDS_A_DAY);
    for (int at = TIME.length - 3; rest > 0; at -= 3, rest /= 60) {
      text[at] = (byte) ('0' + rest % 60 / 10);
      text[at + 1] = (byte) ('0' + rest % 10);
    }
    json.writeRawUTF8String(text, 0, text.length);
  }

  private void stats(Verdict.Stats stats) throws IOException {
    json.writeObjectFieldStart("stats");
    json.writeNumberField("rows", stats.rows());
    json.writeNumberField("peers", stats.peers());
    json.writeNumberField("messages", stats.messages());
    json.writeNumberField("bytes", stats.bytes());
    json.writeNumberField("facts_read", stats.factsRead());
    json.writeNumberField("tuples_shipped", stats.tuplesShipped());
    json.writeNumberField("confirmed", stats.confirmed());
    json.writeNumberField("hops", stats.hops());
    json.writeNumberField("attempts", stats.attempts());
    json.writeNumberField("elapsed_ms", stats.elapsedMillis());
    json.writeEndObject();
  }

  private void work(Map<String, Verdict.Work> work) throws IOException {
    json.writeObjectFieldStart("work");
    for (var peer : work.entrySet()) {
      json.writeObjectFieldStart(peer.getKey());
      json.writeNumberField("facts_read", peer.getValue().factsRead());
      json.writeNumberField("tuples_shipped", peer.getValue().tuplesShipped());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void endRows() {
    if (inRows && !isDocument) {
      written.put(END_OF_ROWS);
      inRows = false;
    }
  }

  private void endLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }

  /** Jackson also throws this when it is misused. That ends one answer; an error would halt us. */
  private static UncheckedIOException impossible(IOException e) {
    return new UncheckedIOException("memory can always be written", e);
  }

  /** Gives its array away instead of copying it. */
  private static final class Memory extends OutputStream {
    private ByteWriter bytes = new ByteWriter(256);

    @Override
    public void write(int next) {
      bytes.putByte(next);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      bytes.putRaw(source, offset, length);
    }

    void put(byte[] source) {
      write(source, 0, source.length);
    }

    ByteBuffer take() {
      var lines = ByteBuffer.wrap(bytes.array(), 0, bytes.size());
      bytes = new ByteWriter(0);
      return lines;
    }
  }
}
