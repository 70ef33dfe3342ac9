package org.peerlog.supply.feed.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;

/** Strict UTF-8. The JDK's defaults put "?" for what is malformed, which would alter a fact. */
public final class Utf8 {
  private Utf8() {}

  /**
   * @throws InvalidException with the place of the first byte that is not UTF-8
   */
  public static String decode(byte[] bytes) {
    if (isAscii(bytes)) {
      return new String(bytes, UTF_8);
    }
    var text = CharBuffer.allocate(bytes.length);
    if (UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true).isError()) {
      String before = text.flip().toString();
      int line = 1 + (int) before.chars().filter(c -> c == '\n').count();
      throw malformed(new Span(line, before.length() - before.lastIndexOf('\n')));
    }
    return text.flip().toString();
  }

  public static boolean isValid(byte[] bytes) {
    return isAscii(bytes) || Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
  }

  public static boolean isAscii(byte[] bytes) {
    int seen = 0;
    for (byte next : bytes) {
      seen |= next;
    }
    return seen >= 0;
  }

  public static boolean isWhole(String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        return false;
      }
      at += Character.charCount(point);
    }
    return true;
  }

  public static InvalidException malformed(Span where) {
    return new InvalidException(
        new Diagnostic("not_utf8", where, "the text is not UTF-8", "save it as UTF-8, and resend"));
  }
}
