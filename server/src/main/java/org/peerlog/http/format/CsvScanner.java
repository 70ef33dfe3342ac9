package org.peerlog.http.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.peerlog.language.error.Diagnostic;
import org.peerlog.language.error.InvalidException;
import org.peerlog.language.error.Span;
import org.peerlog.value.SizeLimits;

/**
 * Splits bytes into the fields of RFC 4180, and refuses whatever is not that. A line may end with
 * CRLF, LF or CR. It needs no decoding: in UTF-8, an ASCII byte is never part of another character.
 */
final class CsvScanner {

  private static final int END = -1;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream in;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;
  private boolean started;

  private final byte[] field = new byte[SizeLimits.TEXT_BYTES];
  private int length;
  private int rowBytes;
  private long line = 1;
  private long rowLine = 1;
  private int fieldsInRow;

  CsvScanner(InputStream in) {
    this.in = in;
  }

  /** Begins the next row, unless the input has ended. */
  boolean nextRow() throws IOException {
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
  boolean skipBlankLine() throws IOException {
    if (peek() != '\r' && peek() != '\n') {
      return false;
    }
    endLine(next());
    return true;
  }

  /** Reads a field, and says whether its row has another. */
  boolean nextField() throws IOException {
    length = 0;
    fieldsInRow++;
    int first = next();
    int after = first == '"' ? readQuoted() : readPlain(first);
    rowBytes += length;
    switch (after) {
      case ',', END -> {}
      case '\r', '\n' -> endLine(after);
      default -> throw badQuote("something follows a closing quote");
    }
    return after == ',';
  }

  /** The field's bytes are the first {@link #length}, until the next is read. */
  byte[] field() {
    return field;
  }

  int length() {
    return length;
  }

  int rowBytes() {
    return rowBytes;
  }

  /** The line on which the row began, and the field's number as the column. */
  Span place() {
    return new Span(Math.clamp(rowLine, 1, Integer.MAX_VALUE), Math.max(1, fieldsInRow));
  }

  InvalidException invalid(String problem, String fix) {
    return new InvalidException(new Diagnostic("bad_csv", place(), problem, fix));
  }

  private int readPlain(int first) throws IOException {
    int next = first;
    while (next != ',' && next != '\n' && next != '\r' && next != END) {
      if (next == '"') {
        throw badQuote("a field has a quote but does not start with one");
      }
      append(next);
      next = next();
    }
    return next;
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
    limit = Math.max(0, in.read(buffer));
    return limit > 0;
  }

  private InvalidException badQuote(String problem) {
    return invalid(problem, "put the whole field in quotes, and double each quote inside it");
  }
}
