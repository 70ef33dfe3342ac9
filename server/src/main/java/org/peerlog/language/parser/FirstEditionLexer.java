package org.peerlog.language.parser;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.Token;
import org.peerlog.language.grammar.DatalogLexer;
import org.peerlog.value.Date;

/** Reads the tokens of stored rules of the {@link Edition#FIRST first edition}. */
final class FirstEditionLexer extends DatalogLexer {
  private static final int YEAR_DIGITS = 4;

  FirstEditionLexer(CharStream text) {
    super(text);
  }

  @Override
  public Token emit() {
    if (getType() == TODAY) {
      setType(NAME);
    } else if (getType() == DATE && Date.parse(getText()) == null) {
      getInputStream().seek(_tokenStartCharIndex + YEAR_DIGITS);
      setCharPositionInLine(_tokenStartCharPositionInLine + YEAR_DIGITS);
      setType(INTEGER);
    }
    return super.emit();
  }
}
