package org.peerlog.datalog.language.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.UnbufferedTokenStream;
import org.antlr.v4.runtime.atn.LexerATNSimulator;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.grammar.DatalogLexer;
import org.peerlog.datalog.language.grammar.DatalogParser;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;

/**
 * The generated parser, made safe for hostile text: it holds one statement at a time, and refuses
 * one that is too long or too deep before it can exhaust the heap or the stack.
 */
public final class StatementParser extends DatalogParser {
  /** What one token costs to read and to keep, apart from its text. */
  private static final int TOKEN_STEPS = 4;

  private static final int TOKEN_BYTES = 64;

  private static final int CHARACTERS_PER_PAYMENT = 1024;

  private int tokens;
  private int nesting;

  private StatementParser(DatalogLexer lexer) {
    super(new UnbufferedTokenStream<>(paying(lexer)));
    removeErrorListeners();
    setErrorHandler(new SyntaxErrors());
    getInterpreter().setPredictionMode(PredictionMode.SLL);
  }

  /** Hands over each statement in turn, and returns the place where the text ends. */
  public static Span read(String text, Strictness strictness, Consumer<StatementContext> reader) {
    if (text.length() > SizeLimits.SOURCE_BYTES
        || text.getBytes(UTF_8).length > SizeLimits.SOURCE_BYTES) {
      throw LanguageLimits.exceeded(
          new Span(1, 1),
          SizeLimits.SOURCE_BYTES,
          "bytes in all",
          "keep facts in a declared relation");
    }
    var parser =
        new StatementParser(new DateCheckingLexer(CharStreams.fromString(text), strictness));
    while (parser.getCurrentToken().getType() != Token.EOF) {
      parser.tokens = 0;
      reader.accept(parser.statement());
    }
    return parser.here();
  }

  @Override
  public Token consume() {
    if (++tokens > LanguageLimits.TOKENS) {
      throw LanguageLimits.exceeded(
          here(), LanguageLimits.TOKENS, "tokens in this statement", "split it up");
    }
    Token token = getCurrentToken();
    long length = (long) token.getStopIndex() - token.getStartIndex();
    Fuel.spend(TOKEN_STEPS, TOKEN_BYTES + 2 * length);
    return super.consume();
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int rule) {
    // The innermost factor is an operand, and no nesting.
    if (nests(context) && nesting++ > LanguageLimits.NESTING) {
      throw LanguageLimits.exceeded(
          here(),
          LanguageLimits.NESTING,
          "levels of nesting",
          "name an inner part, as in `Y = X + 1`");
    }
    super.enterRule(context, state, rule);
  }

  @Override
  public void exitRule() {
    if (nests(getContext())) {
      nesting--;
    }
    super.exitRule();
  }

  /** Makes the lexer spend fuel inside a token, since one text in quotes may take it seconds. */
  private static DatalogLexer paying(DatalogLexer lexer) {
    LexerATNSimulator usual = lexer.getInterpreter();
    lexer.setInterpreter(
        new LexerATNSimulator(
            lexer, usual.atn, usual.decisionToDFA, usual.getSharedContextCache()) {
          @Override
          public void consume(CharStream input) {
            if (input.index() % CHARACTERS_PER_PAYMENT == CHARACTERS_PER_PAYMENT - 1) {
              Fuel.spend(CHARACTERS_PER_PAYMENT / 4, 0);
            }
            super.consume(input);
          }
        });
    return lexer;
  }

  /** Every cycle in the grammar passes through one of these. */
  private static boolean nests(ParserRuleContext context) {
    return context instanceof FactorContext || context instanceof AggregateContext;
  }

  private Span here() {
    return Tokens.span(getCurrentToken());
  }
}
