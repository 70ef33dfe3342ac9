package org.peerlog.datalog.language.parser;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.language.grammar.DatalogParser.NameContext;
import org.peerlog.datalog.language.grammar.DatalogParser.StatementContext;

/**
 * One statement of a program as it was written, for tools that edit the text.
 *
 * @param relations those that it defines, declares, exports or gives a mode
 * @param key its tokens, without the spaces and comments between them
 * @param start its index in the program's text
 */
public record Statement(Kind kind, List<String> relations, String key, String text, int start) {
  public enum Kind {
    FACT,
    RULE,
    DECLARATION,
    EXPORT,
    OTHER
  }

  /** The statements of a program that a peer has accepted. */
  public static List<Statement> in(String program) {
    List<StatementContext> parsed = new ArrayList<>();
    StatementParser.read(program, Strictness.STORED_RULES, parsed::add);
    List<Statement> all = new ArrayList<>();
    int end = 0;
    int codePoints = 0; // The lexer counts these, and a string counts UTF-16 units.
    for (StatementContext each : parsed) {
      int first = each.getStart().getStartIndex();
      int start = program.offsetByCodePoints(end, first - codePoints);
      codePoints = each.getStop().getStopIndex() + 1;
      end = program.offsetByCodePoints(start, codePoints - first);
      all.add(of(each, program.substring(start, end), start));
    }
    return all;
  }

  private static Statement of(StatementContext parsed, String text, int start) {
    Kind kind = Kind.OTHER;
    List<NameContext> names = List.of();
    if (parsed.clause() != null) {
      kind = parsed.clause().body() == null ? Kind.FACT : Kind.RULE;
      names = List.of(parsed.clause().head().name());
    } else if (parsed.declaration() != null) {
      kind = Kind.DECLARATION;
      names = List.of(parsed.declaration().name());
    } else if (parsed.export() != null) {
      kind = Kind.EXPORT;
      names = parsed.export().name();
    } else if (parsed.callMode() != null) {
      names = List.of(parsed.callMode().name());
    }
    return new Statement(
        kind, names.stream().map(Tokens::name).toList(), parsed.getText(), text, start);
  }
}
