package org.peerlog.datalog.language.parser;

import java.util.HexFormat;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.error.Spelling;
import org.peerlog.datalog.language.grammar.DatalogLexer;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/** What single tokens mean. */
public final class Tokens {
  private static final int LONGEST_QUOTE = 40;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int HEX_DIGITS = 4;

  private Tokens() {}

  public static Span span(Token token) {
    return new Span(token.getLine(), token.getCharPositionInLine() + 1);
  }

  public static Span span(ParserRuleContext context) {
    return span(context.getStart());
  }

  /** For a message: in backquotes, and cut short if it is long. */
  public static String quoted(String text) {
    return text.codePointCount(0, text.length()) <= LONGEST_QUOTE
        ? "`" + text + "`"
        : "`" + text.substring(0, text.offsetByCodePoints(0, LONGEST_QUOTE)) + "…`";
  }

  /** The name of a relation, a column or a variable. */
  public static String name(ParserRuleContext context) {
    String name = context.getStart().getText();
    if (name.length() > LanguageLimits.NAME_LENGTH) {
      throw LanguageLimits.exceeded(
          span(context), LanguageLimits.NAME_LENGTH, "characters in this name", "shorten it");
    }
    return name;
  }

  static Numeric number(String written, Span span) {
    Numeric number = Numeric.parse(written);
    if (number == null) {
      throw new InvalidException(
          "bad_number",
          span,
          quoted(written) + " is out of range: a number has " + Numeric.RANGE,
          "use a shorter number, or put it in quotes as text");
    }
    return number;
  }

  static Date date(Token token) {
    Date date = Date.parse(token.getText());
    if (date == null) {
      throw badDate(token.getText(), span(token));
    }
    return date;
  }

  static InvalidException badDate(String written, Span span) {
    return new InvalidException(
        "bad_date",
        span,
        quoted(written) + " is not a date",
        "write %s; for arithmetic, put spaces around the signs".formatted(Type.DATE.description()));
  }

  /**
   * @param parameters null in a peer's rules, which have none
   */
  static Term parameter(Token token, @Nullable Map<String, Term> parameters) {
    if (parameters == null) {
      throw new InvalidException(
          "misplaced",
          span(token),
          "only a query can have parameters",
          "write a constant or a variable here");
    }
    String name = token.getText().substring(1);
    Term value = parameters.get(name);
    if (value == null) {
      throw new InvalidException(
          "unknown_parameter",
          span(token),
          "no value is given for " + quoted(token.getText()),
          Spelling.suggest(
              name,
              parameters.keySet().stream(),
              "add it to the query's parameters, without the `$`"));
    }
    return value;
  }

  /** A bare name, or text in quotes. */
  public static Text text(Token token) {
    String text = token.getType() == DatalogLexer.STRING ? unescape(token) : token.getText();
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new InvalidException(
          "bad_escape",
          span(token),
          "this text holds half of a surrogate pair",
          "write the character itself, or both of its escapes");
    }
    Text value = Value.of(text);
    if (!SizeLimits.fits(value)) {
      throw LanguageLimits.exceeded(
          span(token), SizeLimits.TEXT_BYTES, "bytes in this text", "shorten it");
    }
    return value;
  }

  private static String unescape(Token token) {
    String raw = token.getText();
    var text = new StringBuilder(raw.length());
    int at = 1;
    while (at < raw.length() - 1) {
      char next = raw.charAt(at++);
      if (next != '\\') {
        text.append(next);
        continue;
      }
      char letter = raw.charAt(at++);
      int simple = ESCAPES.indexOf(letter);
      if (simple >= 0) {
        text.append(ESCAPED.charAt(simple));
      } else if (letter == 'u' && hexFollows(raw, at)) {
        text.append((char) HexFormat.fromHexDigits(raw, at, at + HEX_DIGITS));
        at += HEX_DIGITS;
      } else {
        throw new InvalidException(
            "bad_escape",
            new Span(token.getLine(), span(token).column() + raw.codePointCount(0, at - 2)),
            "this is not one of JSON's escapes",
            "write a backslash itself as \\\\");
      }
    }
    return text.toString();
  }

  private static boolean hexFollows(String raw, int at) {
    return at + HEX_DIGITS < raw.length()
        && raw.substring(at, at + HEX_DIGITS).chars().allMatch(HexFormat::isHexDigit);
  }
}
