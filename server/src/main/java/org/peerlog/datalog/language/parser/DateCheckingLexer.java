package org.peerlog.datalog.language.parser;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.peerlog.datalog.language.grammar.DatalogLexer;

/**
 * Refuses a date that is written in another form than ours. Read as arithmetic, {@code 04-04-2027}
 * would be a number that equals no date, and its query would have a complete, empty answer.
 */
final class DateCheckingLexer extends DatalogLexer {
  private static final int LONGEST_DATE = 24;

  private static final Pattern MISTYPED_DATE =
      Pattern.compile(
          """
          (?: YEAR [-/.] DAY [-/.] DAY
            | DAY [-/.] DAY [-/.] YEAR
            | (?: DAY [-/.] MONTH | MONTH [-/.] DAY ) [-/.] \\d\\d
            | [2-3]\\d [-/.] MONTH [-/.] [1-3]\\d
            | \\d+ [-/] (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]* [-/] \\d+
            # Nobody pads a number with a zero in order to subtract or divide it.
            | (?= (?:\\d+ [-/])* 0\\d ) \\d+ (?: [-/] \\d+ )+
          ) (?! \\.? \\d )
          """
              .replace("YEAR", "(?:(?:19|2\\d)\\d\\d|9999)")
              .replace("MONTH", "(?:0?[1-9]|1[0-2])")
              .replace("DAY", "(?:0?[1-9]|[1-3]\\d)"),
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** The months that {@link #MISTYPED_DATE} misses, since they have no leading zero. */
  private static final Pattern LATE_MONTH =
      Pattern.compile(
          "(?:YEAR[-/]1[0-2]|1[0-2][-/]YEAR)(?!\\.?\\d)".replace("YEAR", "(?:19|20|21)\\d\\d"));

  private final List<Pattern> refused;

  DateCheckingLexer(CharStream text, Strictness strictness) {
    super(text);
    refused = strictness == Strictness.NEW_TEXT ? List.of(MISTYPED_DATE, LATE_MONTH) : List.of();
  }

  @Override
  public Token emit() {
    Token token = super.emit();
    if (token.getType() == INTEGER || token.getType() == DECIMAL) {
      int start = token.getStartIndex();
      String ahead = getInputStream().getText(Interval.of(start, start + LONGEST_DATE));
      for (Pattern form : refused) {
        Matcher date = form.matcher(ahead);
        if (date.lookingAt()) {
          throw Tokens.badDate(date.group(), Tokens.span(token));
        }
      }
    }
    return token;
  }
}
