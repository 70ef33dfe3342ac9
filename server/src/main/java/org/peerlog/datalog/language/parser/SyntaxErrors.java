package org.peerlog.datalog.language.parser;

import static org.peerlog.datalog.language.grammar.DatalogLexer.ASK;
import static org.peerlog.datalog.language.grammar.DatalogLexer.AT;
import static org.peerlog.datalog.language.grammar.DatalogLexer.BY;
import static org.peerlog.datalog.language.grammar.DatalogLexer.CLOSE;
import static org.peerlog.datalog.language.grammar.DatalogLexer.CLOSE_BRACE;
import static org.peerlog.datalog.language.grammar.DatalogLexer.COLON;
import static org.peerlog.datalog.language.grammar.DatalogLexer.COMMA;
import static org.peerlog.datalog.language.grammar.DatalogLexer.DECL;
import static org.peerlog.datalog.language.grammar.DatalogLexer.DIVIDE;
import static org.peerlog.datalog.language.grammar.DatalogLexer.DOT;
import static org.peerlog.datalog.language.grammar.DatalogLexer.EQUAL;
import static org.peerlog.datalog.language.grammar.DatalogLexer.IF;
import static org.peerlog.datalog.language.grammar.DatalogLexer.INTEGER;
import static org.peerlog.datalog.language.grammar.DatalogLexer.LIMIT;
import static org.peerlog.datalog.language.grammar.DatalogLexer.MINUS;
import static org.peerlog.datalog.language.grammar.DatalogLexer.NAME;
import static org.peerlog.datalog.language.grammar.DatalogLexer.NOT;
import static org.peerlog.datalog.language.grammar.DatalogLexer.OPEN;
import static org.peerlog.datalog.language.grammar.DatalogLexer.OPEN_BRACE;
import static org.peerlog.datalog.language.grammar.DatalogLexer.OPEN_STRING;
import static org.peerlog.datalog.language.grammar.DatalogLexer.PLUS;
import static org.peerlog.datalog.language.grammar.DatalogLexer.QUESTION;
import static org.peerlog.datalog.language.grammar.DatalogLexer.SELF;
import static org.peerlog.datalog.language.grammar.DatalogLexer.STRAY;
import static org.peerlog.datalog.language.grammar.DatalogLexer.STRING;
import static org.peerlog.datalog.language.grammar.DatalogLexer.TIMES;
import static org.peerlog.datalog.language.grammar.DatalogLexer.TO;
import static org.peerlog.datalog.language.grammar.DatalogLexer.TODAY;
import static org.peerlog.datalog.language.grammar.DatalogLexer.VARIABLE;
import static org.peerlog.datalog.language.grammar.DatalogLexer.VOCABULARY;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.DefaultErrorStrategy;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.grammar.DatalogParser.ArgumentsContext;
import org.peerlog.datalog.language.grammar.DatalogParser.LiteralContext;

/** Stops at the first syntax error, and words it for a person. */
final class SyntaxErrors extends DefaultErrorStrategy {
  private static final int[] PUNCTUATION = {
    OPEN, AT, COMMA, CLOSE, OPEN_BRACE, CLOSE_BRACE, COLON, IF, ASK, DOT
  };

  private static final Pattern ENDING_WORD =
      Pattern.compile("(?=[A-Z])(?i)(order|by|asc|desc|limit)");

  // The parser's first choice at the current token. By the time it fails it has left the optional
  // parts behind, and would say that it wants `)` where `,` would do as well.
  private int choiceToken = -1;
  private int choiceState;
  private @Nullable ParserRuleContext choiceContext;

  @Override
  public void sync(Parser parser) {
    int token = parser.getInputStream().index();
    if (token != choiceToken) {
      choiceToken = token;
      choiceState = parser.getState();
      choiceContext = parser.getContext();
    }
  }

  @Override
  public Token recoverInline(Parser parser) {
    throw refusal(parser, parser.getCurrentToken(), expectedHere(parser));
  }

  @Override
  public void reportError(Parser parser, RecognitionException failure) {
    Token found = failure.getOffendingToken();
    if (failure instanceof NoViableAltException ahead
        && found.getTokenIndex() != parser.getCurrentToken().getTokenIndex()) {
      var expected = new IntervalSet();
      ahead
          .getDeadEndConfigs()
          .forEach(way -> expected.addAll(parser.getATN().nextTokens(way.state)));
      throw refusal(parser, found, expected);
    }
    throw refusal(parser, found, expectedHere(parser));
  }

  private IntervalSet expectedHere(Parser parser) {
    return parser.getInputStream().index() == choiceToken
        ? parser.getATN().getExpectedTokens(choiceState, choiceContext)
        : parser.getExpectedTokens();
  }

  private static InvalidException refusal(Parser parser, Token found, IntervalSet expected) {
    String problem =
        switch (found.getType()) {
          case Token.EOF -> "the text ends in the middle of a statement";
          case OPEN_STRING -> "this text has no closing quote";
          default -> "unexpected " + Tokens.quoted(found.getText());
        };
    String hint = hint(parser, found, expected);
    return new InvalidException(
        "syntax", Tokens.span(found), problem, hint != null ? hint : "expected " + words(expected));
  }

  /** For the mistakes that people make, something better than a list of tokens. */
  private static @Nullable String hint(Parser parser, Token found, IntervalSet expected) {
    if (expected.contains(DECL) && !expected.contains(NAME)) {
      return "the directives are `.decl`, `.index`, `.mode` and `.export`";
    }
    if (expected.contains(QUESTION)) {
      return "write `+` for a column that callers must give, and `?` for any other";
    }
    boolean isAtEnding =
        !expected.contains(NAME) && (expected.contains(LIMIT) || expected.contains(BY));
    if (isAtEnding && ENDING_WORD.matcher(found.getText()).matches()) {
      return "write it in lower case, as in `?- item(X) order by X desc limit 10.`";
    }
    ParserRuleContext in = parser.getContext();
    Token previous = parser.getTokenStream().LT(-1);
    if (found.getType() == MINUS && previous != null && previous.getType() == NAME) {
      return "a name with a hyphen needs quotes, as in \"rivet-co\"";
    }
    return switch (found.getType()) {
      case OPEN_STRING -> "close it on the same line, and write a line break as \\n";
      case QUESTION -> "a query starts with `?-`";
      case TODAY -> "`today` is reserved for the date of the query; choose another name";
      case OPEN ->
          previous != null && previous.getType() == NAME && expected.contains(PLUS)
              ? "the functions are `ratio`, `lower`, `upper`, `trim`, `concat` and `text`"
              : null;
      case STRAY -> strayHint(found.getText());
      case SELF -> "`self` is reserved for the name of the rule's own peer";
      case NOT -> "`not` is reserved: it stands before an atom in a body";
      case VARIABLE -> expected.contains(NAME) ? "a name starts with a lower-case letter" : null;
      case AT ->
          expected.contains(OPEN) ? "a head is always local: remove the `@` and the peer" : null;
      case MINUS, PLUS, TIMES, DIVIDE ->
          in instanceof ArgumentsContext
              ? "arithmetic appears only in comparisons: name the result, as in `Y = X + 1`"
              : null;
      case DOT, COMMA ->
          in instanceof LiteralContext && expected.contains(AT)
              ? "an atom needs parentheses even with no arguments, as in `flag()`"
              : null;
      default -> null;
    };
  }

  private static String strayHint(String character) {
    return switch (character) {
      case "'", "“", "”" -> "text goes in straight double quotes";
      case "!", "~", "\\" -> "negation is written `not`, and inequality `!=`";
      case ";", "|" -> "write one rule for each alternative";
      case "#" -> "a comment starts with `%`";
      default -> "remove it, or put the text in double quotes";
    };
  }

  private static String words(IntervalSet expected) {
    List<String> words = new ArrayList<>();
    if (expected.contains(NAME)) {
      words.add("a name");
    }
    if (expected.contains(VARIABLE)) {
      words.add("a variable");
    }
    if (expected.contains(INTEGER)) {
      words.add("a number");
    }
    if (expected.contains(STRING)) {
      words.add("text in quotes");
    }
    for (int token : PUNCTUATION) {
      if (expected.contains(token)) {
        words.add(VOCABULARY.getLiteralName(token).replace('\'', '`'));
      }
    }
    if (expected.contains(TO) && !expected.contains(NAME)) {
      words.add("`to`");
    }
    if (expected.contains(BY) && !expected.contains(NAME)) {
      words.add("`by`");
    }
    if (expected.contains(EQUAL) || expected.contains(PLUS)) {
      words.add("an operator");
    }
    if (words.size() < 2) {
      return words.isEmpty() ? "something else" : words.getFirst();
    }
    return String.join(", ", words.subList(0, words.size() - 1)) + " or " + words.getLast();
  }
}
