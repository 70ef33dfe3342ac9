package org.peerlog.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.peerlog.language.Declaration;
import org.peerlog.language.Diagnostic;
import org.peerlog.language.InvalidException;
import org.peerlog.language.Span;
import org.peerlog.value.Text;
import org.peerlog.value.Type;
import org.peerlog.value.Value;

/**
 * One relation's rows from a CSV stream of any length, in chunks of bounded size.
 *
 * <p>Invariant: a row is given out only if it is exactly what RFC 4180 and UTF-8 say that the bytes
 * mean. Readers that guess turn a cut or garbled file into facts that nobody asserted.
 */
public final class CsvRows {
  private static final int CHUNK_ROWS = 32_768;
  private static final int CHUNK_CHARS = 2 << 20;
  private static final int MAX_ROW_CHARS = 4 << 20;

  /** No UTF-8 decodes to this, so it marks bad bytes until their field and line are known. */
  private static final String NOT_UTF8 = "\uDC00";

  private final List<Declaration.Column> columns;
  private final Iterator<Boolean> records;
  private List<Value[]> chunk = new ArrayList<>();
  private long chunkChars;
  private long line = 1;
  private boolean inHeader = true;

  /** Reads nothing yet, and never closes the stream. */
  public CsvRows(InputStream in, List<Declaration.Column> columns) {
    this.columns = columns;
    var decoder = UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
    this.records =
        CsvReader.builder()
            .skipEmptyLines(false)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_ROW_CHARS)
            .build(
                new Fields(), new Source(new InputStreamReader(in, decoder.replaceWith(NOT_UTF8))))
            .iterator();
  }

  /**
   * The next rows; none at the end.
   *
   * @throws InvalidException with the line on which the bad row starts
   * @throws UncheckedIOException if the stream fails
   */
  public List<Value[]> nextChunk() {
    chunk = new ArrayList<>();
    chunkChars = 0;
    try {
      while (chunk.size() < CHUNK_ROWS && chunkChars < CHUNK_CHARS && records.hasNext()) {
        var _ = records.next();
      }
    } catch (CsvParseException e) {
      throw explain(e);
    }
    if (inHeader) {
      throw wrongHeader(1, "the file is empty");
    }
    return chunk;
  }

  private RuntimeException explain(CsvParseException wrapper) {
    Throwable cause = wrapper.getCause() == null ? wrapper : wrapper.getCause();
    if (cause instanceof InvalidException invalid) {
      return invalid;
    }
    if (!(cause instanceof CsvParseException)) {
      return new IllegalStateException(cause);
    }
    return String.valueOf(cause.getMessage()).contains("buffer size")
        ? tooLong()
        : badQuote(1, "something follows a closing quote");
  }

  private InvalidException invalid(int field, String problem, String fix) {
    var span = new Span(Math.clamp(line, 1, Integer.MAX_VALUE), field);
    return new InvalidException(new Diagnostic("bad_csv", span, problem, fix));
  }

  private InvalidException wrongHeader(int field, String problem) {
    return invalid(field, problem, "the first line must be: " + header());
  }

  private InvalidException badQuote(int field, String problem) {
    return invalid(
        field, problem, "put the whole field in quotes, and double each quote inside it");
  }

  private InvalidException tooLong() {
    return invalid(
        1,
        "the row is longer than " + MAX_ROW_CHARS + " characters",
        "look for a quote that is never closed");
  }

  private String header() {
    return columns.stream().map(Declaration.Column::name).collect(Collectors.joining(","));
  }

  /** Drops a byte order mark, and refuses to end inside quotes, which the parser would allow. */
  private final class Source extends FilterReader {
    private boolean started;
    private int quotes;

    Source(Reader in) {
      super(in);
    }

    @Override
    public int read(char[] chars, int offset, int length) throws IOException {
      int count = in.read(chars, offset, started ? length : 1);
      if (!started) {
        started = true;
        if (count == 1 && chars[offset] == '\uFEFF') {
          return read(chars, offset, length);
        }
      }
      for (int i = 0; i < count; i++) {
        quotes ^= chars[offset + i] == '"' ? 1 : 0;
      }
      if (count < 0 && quotes != 0) {
        throw badQuote(1, "a quote is never closed");
      }
      return count;
    }
  }

  /** Turns fields into values straight from the parser's buffer, and adds each row to the chunk. */
  private final class Fields extends CsvCallbackHandler<Boolean> {
    private Value[] row = Value.NONE;
    private int count;
    private int rowChars;
    private boolean isBlank;

    @Override
    protected void beginRecord(long startingLine) {
      line = startingLine;
      row = new Value[columns.size()];
      count = 0;
      rowChars = 0;
      isBlank = false;
    }

    @Override
    protected void addField(char[] chars, int offset, int length, boolean quoted) {
      if (count == columns.size()) {
        throw wrongWidth("more");
      }
      rowChars += length;
      if (rowChars > MAX_ROW_CHARS) {
        throw tooLong();
      }
      Declaration.Column column = columns.get(count);
      if (inHeader) {
        var name = new String(chars, offset, length);
        if (!name.equals(column.name())) {
          throw wrongHeader(count + 1, "the header has \"" + JsonInput.brief(name) + '"');
        }
      } else if (column.type() == Type.INT) {
        row[count] = integer(column, chars, offset, length);
      } else {
        row[count] = text(chars, offset, length, quoted);
      }
      count++;
    }

    /** A blank line is a row only where one can look like that: no columns, or a lone text. */
    @Override
    protected void setEmpty() {
      if (!inHeader && columns.size() == 1 && columns.getFirst().type() == Type.TEXT) {
        row[count++] = Value.of("");
      }
      isBlank = count < columns.size();
    }

    @Override
    protected Boolean buildRecord() {
      if (isBlank) {
        return true;
      }
      if (count < columns.size()) {
        throw wrongWidth("fewer");
      }
      if (!inHeader) {
        chunk.add(row);
        chunkChars += rowChars + count;
      }
      inHeader = false;
      return true;
    }

    private Value integer(Declaration.Column column, char[] chars, int offset, int length) {
      try {
        for (int i = 0; i < length; i++) {
          if (chars[offset + i] > '9') { // parseLong takes the digits of every script.
            throw new NumberFormatException();
          }
        }
        return Value.of(Long.parseLong(CharBuffer.wrap(chars, offset, length), 0, length, 10));
      } catch (NumberFormatException e) {
        throw invalid(
            count + 1,
            "%s is \"%s\""
                .formatted(column.name(), JsonInput.brief(new String(chars, offset, length))),
            "it is declared int, so write a whole number of at most 64 bits");
      }
    }

    private Value text(char[] chars, int offset, int length, boolean quoted) {
      for (int i = 0; !quoted && i < length; i++) {
        if (chars[offset + i] == '"') {
          throw badQuote(count + 1, "a field has a quote but does not start with one");
        }
      }
      Text text = Utf8.encode(chars, offset, length);
      if (text == null) {
        throw Utf8.malformed(new Span(Math.clamp(line, 1, Integer.MAX_VALUE), count + 1));
      }
      return text;
    }

    private InvalidException wrongWidth(String comparison) {
      return invalid(
          count + 1,
          "the line has %s than %d fields".formatted(comparison, columns.size()),
          "give exactly " + header() + ", and quote any field that has a comma");
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return count;
    }

    @Override
    protected void setComment(char[] chars, int offset, int length) {
      throw new AssertionError("comments are turned off");
    }
  }
}
