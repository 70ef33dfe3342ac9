package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.check.Kinds;
import org.peerlog.datalog.language.check.Safety;
import org.peerlog.datalog.language.check.Stratification;
import org.peerlog.datalog.language.check.Use;
import org.peerlog.datalog.language.error.InvalidException;

/**
 * A change to the rules of a program that leaves its text, stored relations, exports and modes as
 * they are. See {@link ProgramExtension#amended}.
 *
 * @param dropped the {@linkplain Rewrite#shapeOf shapes} of the rules that cease to count
 * @param helpers private relations that the program lacks, without their rules
 * @param added rules for the program's relations and the helpers
 */
public record Amendment(Set<Rule> dropped, List<Relation> helpers, List<Rule> added) {
  /**
   * @throws InvalidException if the result would be no valid program
   */
  public Program applyTo(Program written) {
    Map<String, Relation> relations = new LinkedHashMap<>();
    Stream.concat(written.relations().stream(), helpers.stream())
        .forEach(each -> relations.put(each.name(), withAmendedRules(each)));
    for (Rule rule : added) {
      Use.in(rule.body()).forEach(use -> modesOf(use.atom(), relations));
      Safety.check(rule, modesOf(rule.head(), relations), atom -> modesOf(atom, relations));
    }
    List<Relation> all = List.copyOf(relations.values());
    var kinds = new Kinds();
    Stratification.check(all).forEach(kinds::add);
    return new Program(written, all, kinds);
  }

  private Relation withAmendedRules(Relation relation) {
    String name = relation.name();
    List<Rule> rules = new ArrayList<>(relation.rules());
    if (dropped.stream().anyMatch(rule -> rule.head().relation().equals(name))) {
      rules.removeIf(rule -> dropped.contains(Rewrite.shapeOf(rule)));
    }
    added.stream().filter(rule -> rule.head().relation().equals(name)).forEach(rules::add);
    return new Relation(
        name,
        relation.arity(),
        relation.declaration(),
        List.copyOf(rules),
        relation.export(),
        relation.modes());
  }

  /** Also checks that the atom names a relation with as many columns. */
  private static Modes modesOf(Atom atom, Map<String, Relation> relations) {
    if (!(relations.get(atom.relation()) instanceof Relation relation)) {
      throw Draft.unknown(atom.relation(), atom.span(), Stream.empty(), "define it");
    }
    Draft.checkArity(relation.name(), relation.arity(), atom.arguments().size(), atom.span());
    return relation.modes();
  }
}
