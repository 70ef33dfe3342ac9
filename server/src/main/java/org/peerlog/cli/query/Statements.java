package org.peerlog.cli.query;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.impl.DefaultParser;

/** Tells the line editor where a query ends and what a word is. The peer does the real parsing. */
final class Statements extends DefaultParser {
  private static final Pattern TEXT_OR_COMMENT = Pattern.compile("\"(?:[^\"\\\\\n]|\\\\.)*+\"|%.*");
  private static final Pattern ARGUMENT = Pattern.compile("(?:[^\\s\"]|\"[^\"]*+\")++");

  Statements() {
    setEscapeChars((char[]) null);
    setQuoteChars(new char[0]);
  }

  /** Rules alone are not yet a query, so the editor goes on to another line. */
  static boolean isFinished(String text) {
    String code = code(text);
    return code.isEmpty() || code.startsWith("\\") || (code.contains("?-") && code.endsWith("."));
  }

  static boolean isEmpty(String text) {
    return code(text).isEmpty();
  }

  /** Splits at spaces outside double quotes, and drops the quotes. */
  static List<String> arguments(String line) {
    var arguments = new ArrayList<String>();
    for (Matcher found = ARGUMENT.matcher(line); found.find(); ) {
      arguments.add(found.group().replace("\"", ""));
    }
    return arguments;
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    // An empty line sends whatever there is, so that a mistake gets the peer's error message.
    if (context == ParseContext.ACCEPT_LINE && !isFinished(line) && !line.endsWith("\n")) {
      throw new EOFError(-1, -1, "the query goes on");
    }
    return super.parse(line, cursor, context);
  }

  @Override
  public boolean isDelimiterChar(CharSequence line, int position) {
    char c = line.charAt(position);
    return !Character.isLetterOrDigit(c) && c != '_' && c != '\\';
  }

  private static String code(String text) {
    return TEXT_OR_COMMENT.matcher(text).replaceAll("").strip();
  }
}
