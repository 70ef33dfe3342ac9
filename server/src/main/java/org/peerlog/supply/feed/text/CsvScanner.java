package org.peerlog.supply.feed.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Splits bytes into the fields of RFC 4180, and refuses whatever is not that. A line may end with
 * CRLF, LF or CR. It needs no decoding: in UTF-8, an ASCII byte is never part of another character.
 */
public final class CsvScanner {

  private static final int END = -1;
  private static final byte CONTROL_Z = 0x1A;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream in;
  private final char separator;
  private final boolean isLenient;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;
  private boolean started;

  private final byte[] field = new byte[SizeLimits.TEXT_BYTES];
  private int length;
  private boolean isQuoted;
  private boolean endsInput;
  private int rowBytes;
  private long line = 1;
  private long rowLine = 1;
  private int fieldsInRow;

  public CsvScanner(InputStream in) {
    this(in, ',', false);
  }

  /**
   * @param separator an ASCII character
   * @param isLenient whether a field that does not start with a quote may hold one, as in {@code
   *     1/2" bolt}, spaces may stand around one that does, and Ctrl-Z may end the input
   */
  public CsvScanner(InputStream in, char separator, boolean isLenient) {
    this.in = in;
    this.separator = separator;
    this.isLenient = isLenient;
  }

  /** Begins the next row, unless the input has ended. */
  public boolean nextRow() throws IOException {
    if (!started) {
      started = true;
      limit = in.readNBytes(buffer, 0, BYTE_ORDER_MARK.length);
      position =
          Arrays.equals(buffer, 0, limit, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? limit : 0;
    }
    rowLine = line;
    rowBytes = 0;
    fieldsInRow = 0;
    return peek() != END;
  }

  /** At the start of a row: passes over its line, if there is nothing on it. */
  public boolean skipBlankLine() throws IOException {
    if (peek() != '\r' && peek() != '\n') {
      return false;
    }
    endLine(next());
    return true;
  }

  /** Reads a field, and says whether its row has another. */
  public boolean nextField() throws IOException {
    length = 0;
    fieldsInRow++;
    int first = next();
    for (; isLenient && first == ' '; first = next()) {
      append(first);
    }
    isQuoted = first == '"';
    int after = isQuoted ? readQuotedAfterSpaces() : readPlain(first);
    endsInput = after == END;
    rowBytes += length;
    if (after == '\r' || after == '\n') {
      endLine(after);
    } else if (after != separator && after != END) {
      throw badQuote("something follows a closing quote");
    }
    return after == separator;
  }

  /** The field's bytes are the first {@link #length}, until the next is read. */
  public byte[] field() {
    return field;
  }

  public int length() {
    return length;
  }

  public boolean isQuoted() {
    return isQuoted;
  }

  /** Whether nothing follows the field, not even the end of its line. */
  public boolean endsInput() {
    return endsInput;
  }

  int rowBytes() {
    return rowBytes;
  }

  /** The line on which the row began, and the field's number as the column. */
  public Span place() {
    return new Span(Math.clamp(rowLine, 1, Integer.MAX_VALUE), Math.max(1, fieldsInRow));
  }

  public InvalidException invalid(String problem, String fix) {
    return new InvalidException(new Diagnostic("bad_csv", place(), problem, fix));
  }

  private int readPlain(int first) throws IOException {
    int next = first;
    while (!endsField(next)) {
      if (next == '"' && !isLenient) {
        throw badQuote("a field has a quote but does not start with one");
      }
      append(next);
      next = next();
    }
    return next;
  }

  /** After a space, quotes may also enclose just a first word, as in {@code "A" grade}. */
  private int readQuotedAfterSpaces() throws IOException {
    int spacesBefore = length;
    length = 0;
    int after = readQuoted();
    int spacesAfter = 0;
    for (; isLenient && after == ' ' && spacesAfter < field.length; after = next()) {
      spacesAfter++;
    }
    if (spacesBefore == 0 || endsField(after)) {
      return after;
    }
    String word = new String(field, 0, length, ISO_8859_1);
    if (word.chars().anyMatch(next -> next == '"' || endsField(next))) {
      return after;
    }
    isQuoted = false;
    length = 0;
    (" ".repeat(spacesBefore) + '"' + word + '"' + " ".repeat(spacesAfter))
        .chars()
        .forEach(this::append);
    return readPlain(after);
  }

  private boolean endsField(int next) {
    return next == separator || next == '\n' || next == '\r' || next == END;
  }

  private int readQuoted() throws IOException {
    while (true) {
      int next = next();
      if (next == END) {
        throw badQuote("a quote is never closed");
      }
      if (next == '"') {
        next = next();
        if (next != '"') {
          return next;
        }
      }
      line += next == '\n' ? 1 : 0;
      append(next);
    }
  }

  private void endLine(int terminator) throws IOException {
    line++;
    if (terminator == '\r' && peek() == '\n') {
      position++;
    }
  }

  private void append(int next) {
    if (length == field.length) {
      throw invalid(SizeLimits.LONG_TEXT, "shorten it, or look for a quote that is never closed");
    }
    field[length++] = (byte) next;
  }

  private int next() throws IOException {
    return position < limit || fill() ? buffer[position++] & 0xFF : END;
  }

  private int peek() throws IOException {
    return position < limit || fill() ? buffer[position] & 0xFF : END;
  }

  private boolean fill() throws IOException {
    position = 0;
    limit = Math.max(0, in.read(buffer, 0, buffer.length - 1));
    if (isLenient && limit > 0 && buffer[limit - 1] == CONTROL_Z) {
      limit += in.read(buffer, limit, 1) == END ? -1 : 1;
    }
    return limit > 0;
  }

  private InvalidException badQuote(String problem) {
    return invalid(problem, "put the whole field in quotes, and double each quote inside it");
  }
}
