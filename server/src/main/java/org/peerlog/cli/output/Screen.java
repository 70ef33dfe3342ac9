package org.peerlog.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;

/** The standard streams, always in UTF-8, and whether a person is looking at them. */
public final class Screen {
  /** For results. Buffered, since an answer may have millions of lines. */
  public static final PrintWriter OUT = new StandardStream(FileDescriptor.out, false);

  public static final PrintWriter ERR = new StandardStream(FileDescriptor.err, true);

  /** The launcher lists the streams that are terminals; Java can't tell them apart. */
  private static final String TERMINALS = System.getProperty("peerlog.terminals", "");

  static final class StandardStream extends PrintWriter {
    StandardStream(FileDescriptor stream, boolean flushesLines) {
      super(new FileOutputStream(stream), flushesLines, UTF_8);
    }

    /** Sends what follows elsewhere, for a test to read. Returns where it went until now. */
    Writer divert(Writer other) {
      flush();
      Writer former = out;
      out = other;
      return former;
    }
  }

  private Screen() {}

  public static boolean inIsTerminal() {
    return TERMINALS.contains("0");
  }

  public static boolean outIsTerminal() {
    return TERMINALS.contains("1");
  }

  public static boolean errIsTerminal() {
    return TERMINALS.contains("2");
  }

  /** Prints one line of a result at once. */
  public static void say(String line) {
    OUT.println(line);
    OUT.flush();
  }

  /** Tells the person something that is no part of the result, after all that was printed. */
  public static void note(String lines) {
    OUT.flush();
    lines.lines().forEach(line -> ERR.println(harmless(line)));
  }

  /** Facts come from other companies, and must not be able to move the cursor or forge a line. */
  public static String harmless(String text) {
    if (text.chars().noneMatch(Screen::isControl)) {
      return text;
    }
    var shown = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (c) {
        case '\n' -> shown.append("\\n");
        case '\t' -> shown.append("\\t");
        default -> shown.append(isControl(c) ? "\\u%04x".formatted((int) c) : String.valueOf(c));
      }
    }
    return shown.toString();
  }

  /** Such as "1 row" and "12,000 rows". */
  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  private static boolean isControl(int c) {
    boolean reordersText = (c >= 0x202a && c <= 0x202e) || (c >= 0x2066 && c <= 0x2069);
    boolean breaksLine = c == 0x2028 || c == 0x2029;
    return Character.isISOControl(c) || reordersText || breaksLine;
  }
}
