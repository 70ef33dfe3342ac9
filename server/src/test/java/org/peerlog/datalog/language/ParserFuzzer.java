package org.peerlog.datalog.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.peerlog.datalog.value.Invariants.check;

import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;

/**
 * Any text is a program, a query, or refused at a place inside it; and an auditor's refusal never
 * brings up a private name. Run by {@code tools/fuzz}.
 */
public final class ParserFuzzer {
  private static final String PRIVATE = "secret";
  private static final Program PEER =
      Program.parse(".decl e(x: int, y: text). n(1). secret(1, 2). .export e, n.");

  private ParserFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    String text = new String(input, UTF_8);
    try {
      Program.parse(text);
    } catch (InvalidException refusal) {
      checkPlace(text, refusal.diagnostic());
    }
    try {
      Query.parse(text, PEER, false);
    } catch (InvalidException refusal) {
      checkPlace(text, refusal.diagnostic());
      String message = refusal.diagnostic().message();
      check(text.contains(PRIVATE) || !message.contains(PRIVATE), "a leak: %s", message);
    }
  }

  private static void checkPlace(String text, Diagnostic refusal) {
    String[] lines = text.split("\n", -1);
    check(
        refusal.span() instanceof Span(int line, int column)
            && line >= 1
            && line <= lines.length
            && column >= 1
            && column <= lines[line - 1].codePoints().count() + 1,
        "%s points outside the text",
        refusal);
  }
}
