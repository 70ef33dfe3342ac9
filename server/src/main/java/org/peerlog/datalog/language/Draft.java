package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.error.Spelling;

/** What a text has said about one relation so far. */
final class Draft {
  final String name;
  final int arity;
  final List<Rule> rules = new ArrayList<>();

  /** The column orders of its indexes. */
  final Set<List<Integer>> orders = new LinkedHashSet<>();

  /** The columns that each of its `.mode` statements requires. */
  final Set<Long> required = new LinkedHashSet<>();

  @Nullable Declaration declaration;
  Export export = new Export.Private();

  Draft(String name, int arity) {
    this.name = name;
    this.arity = arity;
  }

  /** Gives its indexes the next ordinals, and adds them to the program's. */
  Relation finish(List<Index> indexes) {
    int first = indexes.size();
    orders.forEach(order -> indexes.add(new Index(indexes.size(), name, order)));
    Declaration indexed =
        declaration == null
            ? null
            : new Declaration(
                declaration.columns(),
                List.copyOf(indexes.subList(first, indexes.size())),
                declaration.span());
    return new Relation(name, arity, indexed, List.copyOf(rules), export, modes());
  }

  Modes modes() {
    return required.isEmpty() ? Modes.ANY : new Modes(List.copyOf(required));
  }

  static void checkArity(String name, int arity, int given, Span span) {
    if (arity != given) {
      throw new InvalidException(
          "wrong_arity",
          span,
          "`%s` has %d column%s, not %d".formatted(name, arity, arity == 1 ? "" : "s", given),
          "give it the same number everywhere; in a body, `_` fills a column that doesn't matter");
    }
  }

  static InvalidException unknown(String name, Span span, Stream<String> known, String otherwise) {
    return new InvalidException(
        "unknown_relation",
        span,
        "there is no relation `" + name + "` here",
        Spelling.suggest(name, known, otherwise));
  }
}
